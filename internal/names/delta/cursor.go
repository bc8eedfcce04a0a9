package delta

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/lomafreight/septet/internal/state/trie"
)

const wordBits = 64

// A header is what a node commits to beside its children or its value.
type header struct {
	// key is zero after depth bits.
	key              trie.Key
	depth, leafCount int
}

func (h *header) isLeaf() bool { return h.depth == trie.KeyBits }

// overlaps reports whether the prefix of h contains the first length bits of key, or is contained in them.
func (h *header) overlaps(key *trie.Key, length int) bool {
	return countCommonBits(&h.key, key) >= min(h.depth, length)
}

func (h *header) overlapsPrefix(prefix trie.Prefix) bool {
	key := prefix.First()
	return h.overlaps(&key, prefix.Len())
}

// getBit returns the bit of key at index, where index 0 is the most significant.
func getBit(key *trie.Key, index int) int { return int(key[uint(index)/8]>>(7-uint(index)%8)) & 1 }

func countCommonBits(a, b *trie.Key) int {
	for offset := 0; offset < len(a); offset += 8 {
		if difference := binary.BigEndian.Uint64(a[offset:]) ^ binary.BigEndian.Uint64(b[offset:]); difference != 0 {
			return 8*offset + bits.LeadingZeros64(difference)
		}
	}
	return trie.KeyBits
}

// A cursor is what remains of a Selection on arrival at a node. A Partial holds the node in full if its cursor
// is active, and otherwise only its hash. The inactive cursor is the zero value.
type cursor struct {
	// The selectors from first to before end remain. Both are 0 if none does.
	first, end int32
	window     window
}

// allLeaves is the cursor of a node whose every leaf is selected.
var allLeaves = cursor{window: window{length: -1}}

func (c cursor) isActive() bool { return c.end|c.window.length != 0 }
func (c cursor) isAll() bool    { return c.window.length < 0 }

func makeCursor(first, end int32, w window, leafCount int) cursor {
	switch {
	case w.length > 0 && int(w.length) == leafCount:
		return allLeaves
	case first == end:
		return cursor{window: w}
	default:
		return cursor{first, end, w}
	}
}

func (s *Selection) getRootCursor() cursor { return cursor{end: int32(len(s.selectors))} }

// enter applies the selectors that contain the inner node h, and keeps those strictly inside it. A
// selector that diverges from h stops here, since h proves that its prefix is empty.
func (s *Selection) enter(c cursor, h *header) cursor {
	if c.end == 0 {
		return c
	}
	if h.depth < wordBits && s.words != nil {
		low := binary.BigEndian.Uint64(h.key[:])
		for c.first < c.end && s.words[c.first] < low {
			c.first++
		}
		for c.first < c.end && s.words[c.end-1] > low|^uint64(0)>>h.depth {
			c.end--
		}
		return c
	}
	// In sorted order, the selectors strictly inside h are contiguous, and follow those that contain h.
	isSampled := false
	for ; c.first < c.end; c.first++ {
		if selector := &s.selectors[c.first]; h.overlapsPrefix(selector.Prefix) {
			if selector.Prefix.Len() > h.depth {
				break
			}
			if isSampled = true; !selector.Sampled || c.window.length > 0 { // A cursor has one window.
				return allLeaves
			}
		}
	}
	for c.first < c.end && !h.overlapsPrefix(s.selectors[c.end-1].Prefix) {
		c.end--
	}
	if isSampled {
		c.window = s.sample.chooseWindow(h.leafCount)
	}
	return makeCursor(c.first, c.end, c.window, h.leafCount)
}

// split returns the cursors of the children of h, which c has entered. Only a window needs leftCount,
// the number of leaves of the left child.
func (s *Selection) split(c cursor, h *header, leftCount int) (left, right cursor) {
	if c.isAll() {
		return c, c
	}
	middle := c.first
	for end := c.end; middle < end; {
		if index := (middle + end) / 2; s.getSelectorBit(index, h.depth) == 0 {
			middle = index + 1
		} else {
			end = index
		}
	}
	var leftWindow, rightWindow window
	if c.window.length > 0 {
		leftWindow, rightWindow = c.window.split(leftCount, h.leafCount)
	}
	return makeCursor(c.first, middle, leftWindow, leftCount), makeCursor(middle, c.end, rightWindow, h.leafCount-leftCount)
}

func (s *Selection) getSelectorBit(index int32, depth int) int {
	if depth < wordBits && s.words != nil {
		return int(s.words[index] >> (wordBits - 1 - uint(depth)) & 1)
	}
	key := s.selectors[index].Prefix.First()
	return getBit(&key, depth)
}

// A selectionPair is the Selection that a Partial holds, and the one that a delta gives it.
type selectionPair struct {
	held, next *Selection
	isShared   bool
}

func makeSelectionPair(held, next *Selection) selectionPair {
	a, b := held.selectors, next.selectors
	return selectionPair{held, next, len(a) == len(b) && (len(a) == 0 || &a[0] == &b[0] || slices.Equal(a, b))}
}

// covers reports whether a base node with the cursor held has what next needs, provided that the hashes are equal.
func (p *selectionPair) covers(held, next cursor) bool {
	if p.isShared || !next.isActive() {
		return held == next || !next.isActive()
	}
	return held.window == next.window && slices.Equal(p.held.selectors[held.first:held.end], p.next.selectors[next.first:next.end])
}

// A baseNode is the node of the base that is aligned with a node of the new version, or a zero node. Encoder and
// decoder align identically, because alignment reads only the nodes that a Partial holds in full.
type baseNode[N any] struct {
	node   N
	cursor cursor
}

// A baseReader reads the nodes of a base that have an active cursor.
type baseReader[N any] interface {
	readHeader(node N, h *header)
	splitBase(base baseNode[N], h *header) (left, right baseNode[N])
}

// alignChildren returns the base nodes for the children of the inner node h, which is aligned with base.
func alignChildren[N any](reader baseReader[N], base baseNode[N], h header) (left, right baseNode[N]) {
	for base.cursor.isActive() {
		var baseHeader header
		switch reader.readHeader(base.node, &baseHeader); {
		case !baseHeader.overlaps(&h.key, h.depth):
			return baseNode[N]{}, baseNode[N]{}
		case baseHeader.depth > h.depth && getBit(&baseHeader.key, h.depth) == 0: // h was inserted above base
			return base, baseNode[N]{}
		case baseHeader.depth > h.depth:
			return baseNode[N]{}, base
		}
		if left, right = reader.splitBase(base, &baseHeader); baseHeader.depth == h.depth {
			return left, right
		}
		if base = left; getBit(&h.key, baseHeader.depth) == 1 { // base was deleted above h
			base = right
		}
	}
	return base, base
}

// startsBitGroup reports whether a changed node with the cursor next starts a new group of bits, unless an ancestor has.
func startsBitGroup(held, next cursor) bool {
	return next.isAll() && (held.isAll() || !held.isActive())
}
