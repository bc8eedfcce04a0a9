package trie

import (
	"iter"
	"runtime"
)

// Differences yields, in key order, the leaf of old and the leaf of t for each key that they do not map to the same
// value. The leaf of a Trie that lacks the key is zero. It skips the subtrees that the two have in common.
func (t Trie) Differences(old Trie) iter.Seq2[Node, Node] {
	return func(yield func(oldLeaf, leaf Node) bool) {
		defer t.pin.KeepAlive()
		defer old.pin.KeepAlive()
		visitDifferences([]nodePair{{old: old.root.header, next: t.root.header}}, true, func(pair nodePair) bool {
			return yield(Node{pair.old, old.pin}, Node{pair.next, t.pin})
		})
	}
}

// ChangedSince yields the keys that old lacks or maps to another value, and copies of their values in t, in
// key order. It skips the subtrees that the two have in common, and those that only old has.
func (t Trie) ChangedSince(old Trie) iter.Seq2[Key, []byte] {
	return func(yield func(Key, []byte) bool) {
		defer t.pin.KeepAlive()
		defer old.pin.KeepAlive()
		var values valueCopier
		visitDifferences([]nodePair{{old: old.root.header, next: t.root.header}}, false, func(pair nodePair) bool {
			return yield(*pair.next.getLongKey(), values.copyValue(node{header: pair.next}))
		})
	}
}

// A nodePair holds the keys of two versions within one prefix. Either node may be nil.
type nodePair struct {
	old, next *header
	// isLeaf is set once the pair is known to be a difference in one key.
	isLeaf bool
}

// visitDifferences calls visit for each leaf pair below pairs, which are at most walkCount and in key order. It descends from
// all pairs one level at a time, so that their cache misses overlap. It returns false if visit does.
func visitDifferences(pairs []nodePair, includesDeleted bool, visit func(nodePair) bool) bool {
	if len(pairs) > walkCount/2 {
		middle := len(pairs) / 2
		return visitDifferences(pairs[:middle], includesDeleted, visit) && visitDifferences(pairs[middle:], includesDeleted, visit)
	}
	prefetchPairs(pairs)
	children, hasInnerPair := make([]nodePair, 0, walkCount), false
	for _, pair := range pairs {
		switch {
		case pair.isLeaf:
			children = append(children, pair)
		case pair.next == nil && !includesDeleted || pair.old.getHash() == pair.next.getHash():
		default:
			children, hasInnerPair = pair.appendChildren(children), true
		}
	}
	if hasInnerPair {
		return visitDifferences(children, includesDeleted, visit)
	}
	for _, pair := range children {
		if !visit(pair) {
			return false
		}
	}
	return true
}

func prefetchPairs(pairs []nodePair) {
	var loaded byte
	for _, pair := range pairs {
		if pair.old != nil {
			loaded |= pair.old.loadHeader()
		}
		if pair.next != nil {
			loaded |= pair.next.loadHeader()
		}
		if pair.next != nil && pair.isLeaf {
			loaded |= loadValue(pair.next.getValue())
		}
	}
	runtime.KeepAlive(loaded)
}

// appendChildren splits p at the first bit at which one of its nodes branches, or at which they differ. It omits a half
// that both versions share, and appends p as a leaf pair if there is no such bit.
func (p nodePair) appendChildren(children []nodePair) []nodePair {
	var depth int
	switch {
	case p.old == nil:
		depth = int(p.next.depth)
	case p.next == nil:
		depth = int(p.old.depth)
	default:
		key := p.next.getKey()
		depth = min(int(p.next.depth), p.old.countCommonBits(&key))
	}
	if depth == KeyBits {
		return append(children, nodePair{p.old, p.next, true})
	}
	for side := range 2 {
		if half := (nodePair{old: p.old.getHalf(depth, side), next: p.next.getHalf(depth, side)}); half.old != half.next {
			children = append(children, half)
		}
	}
	return children
}

// getHalf returns the part of n, which may be nil, whose keys have side as their bit at depth. N does not branch above depth.
func (n *header) getHalf(depth, side int) *header {
	switch {
	case n == nil:
		return nil
	case int(n.depth) == depth:
		return n.getChild(side).header
	case n.getBit(depth) == side:
		return n
	default:
		return nil
	}
}
