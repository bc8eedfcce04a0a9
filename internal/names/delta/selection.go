// Package delta moves verified copies of the name trie from one version to another.
//
// A Partial holds the parts that a Selection names, and a delta changes both its version and its Selection.
// A Mirror holds every leaf. It fills in pages, and follows the changes of each batch.
//
// Invariants: both are immutable, and hold only what a root has proven. A delta that a Partial accepts is complete:
// it proves every selector of the Selection. See journal/names-partial-trie.md and journal/sync-roofline.md.
package delta

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/state/trie"
)

// A Selector names the leaves in a prefix: all of them, or those that a Sample chooses.
type Selector struct {
	Prefix  trie.Prefix
	Sampled bool
}

// Wire implements the canonical encoding.
func (s *Selector) Wire(c *wire.Codec) {
	s.Prefix.Wire(c)
	c.Bool(&s.Sampled)
}

func compareSelectors(a, b Selector) int {
	switch order := a.Prefix.Compare(b.Prefix); {
	case order != 0 || a.Sampled == b.Sampled:
		return order
	case a.Sampled:
		return 1
	default:
		return -1
	}
}

// The encoding of a Sample has MaxLeaves in its lowest bits, then MaxOffset, and byRankFlag.
const byRankFlag = 1 << 15

const maxSampleSize = 1<<windowLengthBits - 1

// A Sample chooses from a prefix that has more than MaxLeaves leaves. It takes two thirds of MaxLeaves consecutive ones,
// from the rank that Path gives as a fraction of their number. Every leaf is then equally likely, whoever has chosen
// the keys, and the committed leaf counts prove that they are the right ones.
//
// That rank moves with every change in the prefix. So a delta may shift the window by up to MaxOffset ranks, and
// a correct server uses that to keep the leaves which the resolver holds. See journal/stable-samples.md.
type Sample struct {
	Path trie.Key
	// Both are at most maxSampleSize.
	MaxLeaves, MaxOffset uint16
}

// Wire implements the canonical encoding.
func (s *Sample) Wire(c *wire.Codec) {
	c.Fixed(s.Path[:])
	encoded := s.MaxLeaves | s.MaxOffset<<windowLengthBits | byRankFlag
	if wire.Uint16(c, &encoded); (encoded^byRankFlag)>>windowLengthBits > maxSampleSize || s.MaxLeaves > maxSampleSize {
		c.Fail(fmt.Errorf("sample is not by rank, or has over %d leaves or ranks of offset", maxSampleSize))
	} else if c.Decoding() {
		s.MaxLeaves, s.MaxOffset = encoded&maxSampleSize, encoded>>windowLengthBits&maxSampleSize
	}
}

// takesAll reports whether the sample of leafCount leaves has all of them.
func (s *Sample) takesAll(leafCount int) bool { return leafCount <= max(1, int(s.MaxLeaves)) }

// hasOffset reports whether a delta states the offset of the sample of leafCount leaves.
func (s *Sample) hasOffset(leafCount int) bool { return s.MaxOffset > 0 && !s.takesAll(leafCount) }

// chooseWindow returns the sample of leafCount leaves.
func (s *Sample) chooseWindow(leafCount, offset int) window {
	if s.takesAll(leafCount) {
		return window{0, int32(leafCount)}
	}
	start := int(uint64(binary.BigEndian.Uint32(s.Path[:]))*uint64(leafCount)>>32) + offset
	if start < 0 || start >= leafCount {
		start = (start%leafCount + leafCount) % leafCount
	}
	return window{int32(start), max(1, 2*int32(s.MaxLeaves)/3)}
}

// findOffset returns the offset whose window of leafCount leaves starts nearest to rank.
func (s *Sample) findOffset(leafCount, rank int) int {
	offset := (rank-int(s.chooseWindow(leafCount, 0).start)+leafCount+leafCount/2)%leafCount - leafCount/2
	return max(-int(s.MaxOffset), min(offset, int(s.MaxOffset)))
}

// Offsets has a signed byte for each selector of a Selection: the offset of its window. Those that it lacks are 0.
type Offsets string

// Wire implements the canonical encoding.
func (o *Offsets) Wire(c *wire.Codec) { c.String((*string)(o), MaxSelectors) }

func (o Offsets) getOffset(selectorIndex int) int {
	if selectorIndex >= len(o) {
		return 0
	}
	return int(int8(o[selectorIndex]))
}

// reindexOffsets takes the offsets of the selectors of held, and returns a byte for each of next.
func reindexOffsets(offsets Offsets, held, next *Selection) []byte {
	result, heldIndex := make([]byte, len(next.selectors)), 0
	for index, selector := range next.selectors {
		for heldIndex < len(offsets) && held.selectors[heldIndex] != selector && compareSelectors(held.selectors[heldIndex], selector) < 0 {
			heldIndex++
		}
		if heldIndex < len(offsets) && held.selectors[heldIndex] == selector {
			result[index] = offsets[heldIndex]
			heldIndex++
		}
	}
	return result
}

// A window is length consecutive leaves of a node from the rank start, continuing at the first leaf
// after the last. The empty window is the zero value.
type window struct{ start, length int32 }

// split returns the windows of the children of a node with leafCount leaves, leftCount on its left.
func (w window) split(leftCount, leafCount int) (left, right window) {
	return w.intersect(0, leftCount, leafCount), w.intersect(leftCount, leafCount, leafCount)
}

// intersect returns the part of w in the ranks from first to before end, relative to first.
func (w window) intersect(first, end, leafCount int) window {
	windowEnd := int(w.start) + int(w.length)
	direct := max(0, min(windowEnd, end)-max(int(w.start), first))
	wrapped := max(0, min(windowEnd-leafCount, end)-first)
	if direct == 0 {
		return window{0, int32(wrapped)}
	}
	return window{max(0, w.start-int32(first)), int32(direct + wrapped)}
}

// MaxSelectors bounds a Selection.
const MaxSelectors = 4096

// A Selection is an immutable set of at most MaxSelectors selectors that share one Sample.
type Selection struct {
	sample    Sample
	selectors []Selector // sorted and distinct
	// words holds the first word of each selector, or is nil if one is no longer than that.
	words []uint64
}

// NewSelection returns the empty Selection whose sampled selectors will use sample.
func NewSelection(sample Sample) Selection { return Selection{sample: sample} }

// Sample returns the Selection's Sample.
func (s Selection) Sample() Sample { return s.sample }

// Selectors returns the selectors in order. The caller must not modify them.
func (s Selection) Selectors() []Selector { return s.selectors }

// Contains reports whether selector is one of the Selection.
func (s Selection) Contains(selector Selector) bool {
	_, found := slices.BinarySearchFunc(s.selectors, selector, compareSelectors)
	return found
}

// Update returns the Selection without the selectors in remove and then with those in add.
func (s Selection) Update(add, remove []Selector) Selection {
	if len(add)+len(remove) == 0 {
		return s
	}
	add, remove = slices.Clone(add), slices.Clone(remove)
	slices.SortFunc(add, compareSelectors)
	slices.SortFunc(remove, compareSelectors)
	merged := make([]Selector, 0, len(s.selectors)+len(add))
	for _, selector := range s.selectors {
		for len(add) > 0 && compareSelectors(add[0], selector) <= 0 {
			merged, add = append(merged, add[0]), add[1:]
		}
		for len(remove) > 0 && compareSelectors(remove[0], selector) < 0 {
			remove = remove[1:]
		}
		if len(remove) == 0 || remove[0] != selector {
			merged = append(merged, selector)
		}
	}
	merged = slices.Compact(append(merged, add...))
	words := make([]uint64, len(merged))
	for index, selector := range merged {
		if selector.Prefix.Len() <= wordBits {
			return Selection{sample: s.sample, selectors: merged}
		}
		key := selector.Prefix.First()
		words[index] = binary.BigEndian.Uint64(key[:])
	}
	return Selection{s.sample, merged, words}
}
