package trie

import (
	"slices"
	"sort"

	"github.com/lomafreight/septet/internal/base/wire"
)

// A Selector names the leaves in a prefix: all of them, or those that a Sample chooses.
type Selector struct {
	Prefix  Prefix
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

// A Selection is an immutable set of selectors that share one Sample.
type Selection struct {
	sample    Sample
	selectors []Selector // sorted and distinct
}

// NewSelection returns the empty Selection whose sampled selectors will use sample.
func NewSelection(sample Sample) Selection { return Selection{sample: sample} }

// Sample returns the Selection's Sample.
func (s Selection) Sample() Sample { return s.sample }

// Selectors returns the selectors in order. The caller must not modify them.
func (s Selection) Selectors() []Selector { return s.selectors }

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
	return Selection{s.sample, slices.Compact(append(merged, add...))}
}

// A cursor is what remains of a Selection on arrival at a node. A Partial holds the node in full
// if its cursor is active, and otherwise only its hash.
type cursor struct {
	selectors []Selector
	all       bool // every leaf below is selected; the other fields are then zero
	sampled   bool // the node is on the path of a Sample that is not by rank
	window    window
}

func (c cursor) isActive() bool {
	return c.all || c.sampled || len(c.selectors) > 0 || c.window.length > 0
}

func (c cursor) equals(other cursor) bool {
	a, b := c.selectors, other.selectors
	return c.all == other.all && c.sampled == other.sampled && c.window == other.window && len(a) == len(b) &&
		(len(a) == 0 || &a[0] == &b[0] || slices.Equal(a, b))
}

// enter applies the selectors that contain the inner node n, and keeps those strictly inside it. A
// selector that diverges from n stops here, since n proves that its prefix is empty.
func (c cursor) enter(n node, sample *Sample) cursor {
	// In sorted order, the selectors strictly inside n are contiguous, and follow those that contain n.
	for ; len(c.selectors) > 0; c.selectors = c.selectors[1:] {
		if first := &c.selectors[0]; n.overlaps(&first.Prefix) {
			if first.Prefix.length > n.depth {
				break
			}
			c.all, c.sampled = c.all || !first.Sampled, c.sampled || first.Sampled
		}
	}
	// A cursor has one window, so a sample inside another's window selects everything.
	if c.all || c.sampled && (sample.accepts(n) || c.window.length > 0) {
		return cursor{all: true}
	}
	if c.sampled && sample.ByRank {
		c.sampled, c.window = false, sample.chooseWindow(n)
	}
	for len(c.selectors) > 1 && !n.overlaps(&c.selectors[len(c.selectors)-1].Prefix) {
		c.selectors = c.selectors[:len(c.selectors)-1]
	}
	return c
}

// split returns the cursors of the children of n, which c has entered. Only a window needs leftCount,
// the number of leaves of the left child.
func (c cursor) split(n node, sample *Sample, leftCount int) (children [2]cursor) {
	if c.all {
		return [2]cursor{c, c}
	}
	middle := sort.Search(len(c.selectors), func(i int) bool { return getBit(&c.selectors[i].Prefix.key, int(n.depth)) == 1 })
	children[0].selectors, children[1].selectors = c.selectors[:middle], c.selectors[middle:]
	children[getBit(&sample.Path, int(n.depth))].sampled = c.sampled
	if c.window.length == 0 {
		return children
	}
	leafCounts := [2]int{leftCount, int(n.leafCount) - leftCount}
	for side, part := range c.window.split(leftCount, int(n.leafCount)) {
		children[side].window = part
		if part.length == leafCounts[side] {
			children[side] = cursor{all: true}
		}
	}
	return children
}

// descend returns the cursors of the children of the inner node n, whose own children are set.
func (c cursor) descend(n node, sample *Sample) (children [2]cursor, hasWindow bool) {
	c = c.enter(n, sample)
	if c.window.length == 0 {
		return c.split(n, sample, 0), false
	}
	return c.split(n, sample, n.countLeftLeaves(n.getChildren())), true
}
