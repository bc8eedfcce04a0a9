package trie

import "fmt"

// Append returns the union of t and high, whose keys must all be above those of t. It copies one
// path of each.
func (t Trie) Append(high Trie) Trie {
	low := t.root
	if low == nil || high.root == nil || countCommonBits(&low.key, &high.root.key) < int(min(low.depth, high.root.depth)) {
		return Join(t, high)
	}
	// The prefix of one root contains that of the other, in its child that is nearer to the other's keys.
	if low.depth < high.root.depth {
		return Join(Trie{low.children[0]}, Trie{low.children[1]}.Append(high))
	}
	return Join(t.Append(Trie{high.root.children[0]}), Trie{high.root.children[1]})
}

// CheckStructure returns an error unless the inner nodes of t are those that its leaves determine.
// CheckDelta shows that only if the signer of the root is correct.
func (t Trie) CheckStructure() error {
	n := t.root
	if n == nil || n.kind == kindLeaf {
		return nil
	}
	prefix := n.getPrefix()
	isValid := prefix == NewPrefix(n.key, int(n.depth)) && n.leafCount == n.children[0].leafCount+n.children[1].leafCount
	for side, child := range n.children {
		if !isValid || child.depth <= n.depth || !child.overlaps(&prefix) || getBit(&child.key, int(n.depth)) != side {
			return fmt.Errorf("trie node at prefix %v does not match its children", n.getPrefix())
		}
		if err := (Trie{child}).CheckStructure(); err != nil {
			return err
		}
	}
	return nil
}
