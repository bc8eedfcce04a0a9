package trie

import "sort"

// mergeGroupLength updates have their paths loaded together, and their new nodes fit in cache.
const mergeGroupLength = 48

// A merger applies sorted updates to a trie in one pass.
type merger struct {
	// unhashed gets each new node, children first.
	unhashed *Backlog
	// hashEarly hashes each group's nodes while they are in the processor's cache.
	hashEarly bool
	isInGroup bool
}

// merge returns the subtree n, which may be nil, with updates applied, and its gain in leaves. It
// reads no hash, since a Backlog may be writing them, and loads no node off the updates' paths.
func (m *merger) merge(n *node, updates []update) (merged *node, gain int) {
	if len(updates) == 0 {
		return n, 0
	}
	if !m.isInGroup && len(updates) <= mergeGroupLength {
		return m.mergeGroup(n, updates)
	}
	first := updates[0].leaf
	depth := KeyBits
	if len(updates) > 1 {
		depth = countCommonBits(&first.key, &updates[len(updates)-1].leaf.key)
	}
	if n != nil {
		depth = min(depth, int(n.depth), countCommonBits(&n.key, &first.key))
	}
	if depth == KeyBits {
		if first.leafCount == 0 {
			return nil, -n.countLeaves()
		}
		m.unhashed.nodes = append(m.unhashed.nodes, first)
		return first, 1 - n.countLeaves()
	}

	var children [2]*node
	isReplacement := n != nil && depth == int(n.depth)
	if isReplacement {
		children = n.children
	} else if n != nil {
		children[getBit(&n.key, depth)] = n
	}
	middle := 1 - getBit(&first.key, depth)
	if len(updates) > 1 {
		middle = sort.Search(len(updates), func(i int) bool { return getBit(&updates[i].leaf.key, depth) == 1 })
	}
	left, leftGain := m.merge(children[0], updates[:middle])
	right, rightGain := m.merge(children[1], updates[middle:])
	switch gain = leftGain + rightGain; {
	case left == nil:
		return right, gain
	case right == nil:
		return left, gain
	case left == children[0] && right == children[1]: // only absent keys were deleted
		return n, 0
	}
	merged = &node{kind: kindInner, children: [2]*node{left, right}, depth: uint16(depth), leafCount: uint32(n.countLeaves() + gain)}
	if isReplacement {
		merged.key = n.key
	} else {
		merged.key = NewPrefix(first.key, depth).key
	}
	m.unhashed.nodes = append(m.unhashed.nodes, merged)
	return merged, gain
}

func (m *merger) mergeGroup(n *node, updates []update) (merged *node, gain int) {
	if len(updates) > 2 {
		var walks [mergeGroupLength]walk
		for i, u := range updates {
			walks[i] = walk{n, &u.leaf.key}
		}
		advanceWalks(walks[:len(updates)])
	}
	m.isInGroup = true
	merged, gain = m.merge(n, updates)
	if m.isInGroup = false; m.hashEarly {
		m.unhashed.Hash()
	}
	return merged, gain
}
