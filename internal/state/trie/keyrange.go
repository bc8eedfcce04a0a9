package trie

import "bytes"

// SelectRange returns, in key order, the at most 510 selectors that partition the keys from first to last.
func SelectRange(first, last Key) (selectors []Selector) {
	var cover func(low, high Key, length int)
	cover = func(low, high Key, length int) {
		switch {
		case bytes.Compare(high[:], first[:]) < 0 || bytes.Compare(low[:], last[:]) > 0:
		case bytes.Compare(low[:], first[:]) >= 0 && bytes.Compare(high[:], last[:]) <= 0:
			selectors = append(selectors, Selector{Prefix: NewPrefix(low, length)})
		default:
			leftHigh, rightLow := high, low
			leftHigh[length/8] &^= 0x80 >> (length % 8)
			rightLow[length/8] |= 0x80 >> (length % 8)
			cover(low, leftHigh, length+1)
			cover(rightLow, high, length+1)
		}
	}
	cover(Key{}, Key(bytes.Repeat([]byte{0xff}, len(Key{}))), 0)
	return selectors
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
