package delta

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"sort"

	"github.com/lomafreight/septet/internal/state/trie"
)

const wordBits = 64

// A header is what a node commits to beside its children or its value.
type header struct {
	// key is zero after depth bits.
	key              trie.Key
	depth, leafCount int
}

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

// A cursor is what remains of a Selection on arrival at a node: a range of its selectors and a window. A Partial holds
// the node in full if its cursor is active, and otherwise only its hash. It is one word, so that the codec's
// recursion passes all its arguments in registers.
type cursor uint64

const (
	inactive cursor = 0
	// allLeaves is the cursor of a node whose every leaf is selected.
	allLeaves = ^inactive

	// From its lowest bit, any other cursor has the first selector, the end of the selectors, and the window's length and start.
	indexBits, windowLengthBits = 13, 7
	selectorMask                = 1<<(2*indexBits) - 1
)

func (c cursor) getRange() (first, end int) {
	return int(c % (1 << indexBits)), int(c >> indexBits % (1 << indexBits))
}

func (c cursor) getWindow() window {
	return window{int32(c >> (2*indexBits + windowLengthBits)), int32(c >> (2 * indexBits) % (1 << windowLengthBits))}
}

func (c cursor) hasSelectors() bool { return c&selectorMask != 0 && c != allLeaves }
func (c cursor) hasWindow() bool    { return c > selectorMask && c != allLeaves }

func makeRangeCursor(first, end int) cursor {
	if first == end {
		return inactive
	}
	return cursor(first | end<<indexBits)
}

// makeWindowCursor returns the cursor for w, in a node with leafCount leaves.
func makeWindowCursor(w window, leafCount int) cursor {
	if w.length > 0 && int(w.length) == leafCount {
		return allLeaves
	}
	return (cursor(w.start)<<windowLengthBits | cursor(w.length)) << (2 * indexBits)
}

func (s *Selection) getRootCursor() cursor { return makeRangeCursor(0, len(s.selectors)) }

// needsEntry reports whether enter can change c, at a node of depth whose parent determines knownBits of its key.
func (s *Selection) needsEntry(c cursor, knownBits, depth int) bool {
	return c.hasSelectors() && (depth > knownBits || depth >= wordBits || s.words == nil)
}

// noSample is the index of no selector.
const noSample = -1

// enter applies the selectors that contain the inner node h, and keeps those strictly inside it. A
// selector that diverges from h stops here, since h proves that its prefix is empty.
// The caller adds the window of the selector at sampledIndex, unless that is noSample.
func (s *Selection) enter(c cursor, h *header) (entered cursor, sampledIndex int) {
	if sampledIndex = noSample; !c.hasSelectors() {
		return c, noSample
	}
	first, end := c.getRange()
	c &^= selectorMask
	if h.depth < wordBits && s.words != nil {
		return c | makeRangeCursor(trimRange(s.words, first, end, binary.BigEndian.Uint64(h.key[:]), h.depth)), noSample
	}
	// In sorted order, the selectors strictly inside h are contiguous, and follow those that contain h.
	for ; first < end; first++ {
		if selector := &s.selectors[first]; h.overlapsPrefix(selector.Prefix) {
			if selector.Prefix.Len() > h.depth {
				break
			}
			if !selector.Sampled || c != inactive || sampledIndex != noSample && s.sample.MaxOffset > 0 { // A cursor has one window.
				return allLeaves, noSample
			}
			sampledIndex = first
		}
	}
	for first < end && !h.overlapsPrefix(s.selectors[end-1].Prefix) {
		end--
	}
	return c | makeRangeCursor(first, end), sampledIndex
}

// addWindow completes the result of enter, at a node with leafCount leaves.
func (s *Selection) addWindow(entered cursor, leafCount, offset int) cursor {
	return entered | makeWindowCursor(s.sample.chooseWindow(leafCount, offset), leafCount)
}

// enterBase is enter and addWindow for a node of the base.
func (p *selectionPair) enterBase(c cursor, h *header) cursor {
	entered, sampledIndex := p.held.enter(c, h)
	if sampledIndex == noSample {
		return entered
	}
	return p.held.addWindow(entered, h.leafCount, p.heldOffsets.getOffset(sampledIndex))
}

// split returns the cursors of the children of the node of depth that c has entered. Only a window needs the numbers
// of leaves of the node and of its left child.
func (s *Selection) split(c cursor, depth, leafCount, leftCount int) (left, right cursor) {
	if c == allLeaves {
		return c, c
	}
	if c.hasSelectors() {
		first, end := c.getRange()
		middle := s.findFirstOnRight(first, end, depth)
		left, right = makeRangeCursor(first, middle), makeRangeCursor(middle, end)
	}
	if c.hasWindow() {
		leftWindow, rightWindow := c.getWindow().split(leftCount, leafCount)
		left, right = left|makeWindowCursor(leftWindow, leftCount), right|makeWindowCursor(rightWindow, leafCount-leftCount)
	}
	return left, right
}

// findFirstOnRight returns the first of the selectors from first to before end whose bit at depth is set, or end.
func (s *Selection) findFirstOnRight(first, end, depth int) int {
	if depth >= wordBits || s.words == nil {
		return first + sort.Search(end-first, func(offset int) bool {
			key := s.selectors[first+offset].Prefix.First()
			return getBit(&key, depth) == 1
		})
	}
	return end - countOnRight(s.words[first:end], depth)
}

// countOnRight counts the words whose bit at depth is set. Most lists are short, and a binary search would mispredict more.
func countOnRight(words []uint64, depth int) (count int) {
	for _, word := range words {
		count += int(word << (uint(depth) % wordBits) >> (wordBits - 1))
	}
	return count
}

// trimRange returns the part of the range of sorted words that starts with depth bits of prefix.
func trimRange(words []uint64, first, end int, prefix uint64, depth int) (newFirst, newEnd int) {
	for first < end && words[first] < prefix {
		first++
	}
	for first < end && words[end-1] > prefix|^uint64(0)>>depth {
		end--
	}
	return first, end
}

// A selectionPair is the Selection that a Partial holds, and the one that a delta gives it.
type selectionPair struct {
	held, next  *Selection
	heldOffsets Offsets
	isShared    bool
}

func makeSelectionPair(held, next *Selection, heldOffsets Offsets) selectionPair {
	a, b := held.selectors, next.selectors
	return selectionPair{held, next, heldOffsets, len(a) == len(b) && (len(a) == 0 || &a[0] == &b[0] || slices.Equal(a, b))}
}

// covers reports whether a base node with the cursor held has what next needs, provided that the hashes are equal.
func (p *selectionPair) covers(held, next cursor) bool {
	return next == inactive || p.isShared && held == next || !p.isShared && p.haveEqualSelectors(held, next)
}

func (p *selectionPair) haveEqualSelectors(held, next cursor) bool {
	if held&^selectorMask != next&^selectorMask || !held.hasSelectors() || !next.hasSelectors() {
		return held == next
	}
	heldFirst, heldEnd := held.getRange()
	first, end := next.getRange()
	return slices.Equal(p.held.selectors[heldFirst:heldEnd], p.next.selectors[first:end])
}

// splitsAlike reports whether the cursors held and next, at nodes with one prefix of depth, give the same cursors to their children.
func (p *selectionPair) splitsAlike(held, next cursor, depth int) bool {
	return held == next && (next == allLeaves || p.isShared && depth < wordBits && p.next.words != nil)
}

// A baseNode is the node of the base that is aligned with a node of the new version, or a zero node. Encoder and
// decoder align identically, because alignment reads only the nodes that a Partial holds in full.
type baseNode[N any] struct {
	node   N
	cursor cursor
}

// A baseReader reads the nodes of a base that have an active cursor.
type baseReader[N any] interface {
	readHeader(node N) header
	// splitBase takes an inner node. It always applies enter, since the node's parent in the new version may be deeper than that in the base.
	splitBase(base baseNode[N]) (left, right baseNode[N])
}

// alignChildren returns the base nodes for the children of the inner node h, which is aligned with base.
func alignChildren[N any](reader baseReader[N], base baseNode[N], h header) (left, right baseNode[N]) {
	for base.cursor != inactive {
		baseHeader := reader.readHeader(base.node)
		switch {
		case !baseHeader.overlaps(&h.key, h.depth):
			return baseNode[N]{}, baseNode[N]{}
		case baseHeader.depth > h.depth && getBit(&baseHeader.key, h.depth) == 0: // h was inserted above base
			return base, baseNode[N]{}
		case baseHeader.depth > h.depth:
			return baseNode[N]{}, base
		}
		if left, right = reader.splitBase(base); baseHeader.depth == h.depth {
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
	return next == allLeaves && (held == allLeaves || held == inactive)
}
