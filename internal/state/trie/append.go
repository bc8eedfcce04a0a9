package trie

import "fmt"

// Append returns the union of t and the Tries in higher, whose keys must each be above all those before.
// It copies one path on each side of a boundary.
func (t Trie) Append(higher ...Trie) Trie {
	var b builder
	root := t.root
	for _, high := range higher {
		root = b.appendSubtree(root, high.root)
	}
	union := b.finish(root)
	t.pin.KeepAlive()
	for _, high := range higher {
		high.pin.KeepAlive()
	}
	return union
}

func (b *builder) appendSubtree(low, high node) node {
	if low.isNil() {
		return high
	} else if high.isNil() {
		return low
	}
	highKey := high.getKey()
	if depth := low.countCommonBits(&highKey); depth < int(min(low.depth, high.depth)) {
		return b.newParent(NewPrefix(highKey, depth), low, high)
	}
	// The prefix of one root contains that of the other, in its child that is nearer to the other's keys.
	if low.depth < high.depth {
		return b.newParent(low.getPrefix(), low.getChild(0), b.appendSubtree(low.getChild(1), high))
	}
	return b.newParent(high.getPrefix(), b.appendSubtree(low, high.getChild(0)), high.getChild(1))
}

// CheckStructure returns an error unless the inner nodes of t are those that its leaves determine.
// CheckProof shows that only if the signer of the root is correct.
func (t Trie) CheckStructure() error {
	defer t.pin.KeepAlive()
	return t.root.checkStructure()
}

func (n node) checkStructure() error {
	if n.isNil() || n.kind == kindLeaf {
		return nil
	}
	prefix, children := n.getPrefix(), n.getChildren()
	isValid := prefix == NewPrefix(prefix.key, prefix.Len()) && n.leafCount == children[0].leafCount+children[1].leafCount
	for side, child := range children {
		if !isValid || child.depth <= n.depth || !child.overlaps(&prefix) || child.getBit(prefix.Len()) != side {
			return fmt.Errorf("trie node at prefix %v does not match its children", n.getPrefix())
		}
		if err := child.checkStructure(); err != nil {
			return err
		}
	}
	return nil
}
