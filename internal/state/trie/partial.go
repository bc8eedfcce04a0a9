package trie

import "github.com/lomafreight/septet/schema"

// A Partial is the part of one version of a Trie that a Selection names, with the hashes that
// connect it to the root. It is immutable. CheckDelta is the only source of a non-empty one.
type Partial struct {
	// nodes may be incomplete.
	nodes     Trie
	selection Selection
}

// NewPartial returns the Partial of the empty Trie under the empty Selection with sample.
func NewPartial(sample Sample) Partial { return Partial{selection: NewSelection(sample)} }

// Root returns the Merkle root of the whole Trie.
func (p Partial) Root() schema.Hash { return p.nodes.Root() }

// Selection returns the Selection that p covers.
func (p Partial) Selection() Selection { return p.selection }

// Select returns the leaves that selector names, which retain nothing else of p, and the number of leaves in its whole prefix.
// Proven is false if p lacks the nodes that prove them, which is never so for a selector of its
// Selection.
func (p Partial) Select(selector Selector) (leaves Trie, prefixCount int, proven bool) {
	defer p.nodes.pin.KeepAlive()
	var b builder
	n := p.nodes.root.findSubtree(&selector.Prefix)
	prefixCount = n.countLeaves()
	if selector.Sampled {
		n = p.selection.sample.extract(&b, n)
	}
	switch {
	case !n.isComplete():
		return b.finish(node{}), 0, false
	case n == p.nodes.root:
		return p.nodes, prefixCount, true
	default:
		return b.finish(n), prefixCount, true
	}
}
