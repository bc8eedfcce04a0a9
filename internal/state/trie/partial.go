package trie

import "github.com/lomafreight/septet/schema"

// A Partial is the part of one version of a Trie that a Selection names, with the hashes that
// connect it to the root. It is immutable. CheckDelta is the only source of a non-empty one.
type Partial struct {
	root      *node
	selection Selection
}

// NewPartial returns the Partial of the empty Trie under the empty Selection with sample.
func NewPartial(sample Sample) Partial { return Partial{selection: NewSelection(sample)} }

// Root returns the Merkle root of the whole Trie.
func (p Partial) Root() schema.Hash { return p.root.getHash() }

// Selection returns the Selection that p covers.
func (p Partial) Selection() Selection { return p.selection }

// Select returns the leaves that selector names and the number of leaves in its whole prefix.
// Proven is false if p lacks the nodes that prove them, which is never so for a selector of its
// Selection.
func (p Partial) Select(selector Selector) (leaves Trie, prefixCount int, proven bool) {
	n := p.root.findSubtree(selector.Prefix)
	prefixCount = n.countLeaves()
	if selector.Sampled {
		n = p.selection.sample.extract(n)
	}
	if !n.isComplete() {
		return Trie{}, 0, false
	}
	return Trie{n}, prefixCount, true
}
