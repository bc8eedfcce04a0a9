package trie

import (
	"bytes"
	"slices"
	"sort"
)

// A Selection is an immutable set of prefixes.
type Selection struct{ prefixes []Prefix }

// NewSelection returns the Selection of the keys in any of prefixes.
func NewSelection(prefixes ...Prefix) Selection {
	return Selection{slices.Compact(slices.SortedFunc(slices.Values(prefixes), Prefix.Compare))}
}

// Prefixes returns the prefixes in order. The caller must not modify them.
func (s Selection) Prefixes() []Prefix { return s.prefixes }

// SplitRange returns, in key order, the at most 510 prefixes that partition the keys from first to last.
func SplitRange(first, last Key) (prefixes []Prefix) {
	var cover func(low, high Key, length int)
	cover = func(low, high Key, length int) {
		switch {
		case bytes.Compare(high[:], first[:]) < 0 || bytes.Compare(low[:], last[:]) > 0:
		case bytes.Compare(low[:], first[:]) >= 0 && bytes.Compare(high[:], last[:]) <= 0:
			prefixes = append(prefixes, NewPrefix(low, length))
		default:
			leftHigh, rightLow := high, low
			leftHigh[length/8] &^= 0x80 >> (length % 8)
			rightLow[length/8] |= 0x80 >> (length % 8)
			cover(low, leftHigh, length+1)
			cover(rightLow, high, length+1)
		}
	}
	cover(Key{}, Key(bytes.Repeat([]byte{0xff}, len(Key{}))), 0)
	return prefixes
}

// GetNextKey returns the successor of key, if it has one.
func GetNextKey(key Key) (next Key, exists bool) {
	for i := len(key) - 1; i >= 0; i-- {
		if key[i]++; key[i] != 0 {
			return key, true
		}
	}
	return key, false
}

// A cursor is what remains of a Selection on arrival at a node. A proof has the node in full
// if its cursor is active, and otherwise only its hash.
type cursor struct {
	prefixes []Prefix
	// isAll is set if every leaf below is selected.
	isAll bool
}

func (c cursor) isActive() bool { return c.isAll || len(c.prefixes) > 0 }

// descend returns the cursors of the children of the inner node n. A prefix that diverges from n stops here,
// since n proves that it is empty.
func (c cursor) descend(n node) (left, right cursor) {
	// In sorted order, the prefixes strictly inside n are contiguous, and follow those that contain n.
	inside := c.prefixes
	for len(inside) > 0 && !n.overlaps(&inside[0]) {
		inside = inside[1:]
	}
	if c.isAll || len(inside) > 0 && inside[0].length <= n.depth {
		return cursor{isAll: true}, cursor{isAll: true}
	}
	for len(inside) > 1 && !n.overlaps(&inside[len(inside)-1]) {
		inside = inside[:len(inside)-1]
	}
	middle := sort.Search(len(inside), func(i int) bool { return getBit(&inside[i].key, int(n.depth)) == 1 })
	return cursor{prefixes: inside[:middle]}, cursor{prefixes: inside[middle:]}
}
