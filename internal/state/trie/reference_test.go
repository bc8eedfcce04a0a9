package trie

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sort"

	"github.com/lomafreight/septet/schema"
)

// A referenceNode is a node of the same trie on Go's heap, as state versions 1 to 3 were released with it.
type referenceNode struct {
	children  [2]*referenceNode
	leafCount int
	depth     int
	key       Key
	hash      schema.Hash
	value     []byte
}

func (n *referenceNode) apply(updates []Update) *referenceNode {
	return n.mergeUpdates(slices.SortedFunc(slices.Values(updates), func(a, b Update) int { return compareKeys(a.Key, b.Key) }))
}

func (n *referenceNode) mergeUpdates(updates []Update) *referenceNode {
	if len(updates) == 0 {
		return n
	}
	first := &updates[0]
	depth := countCommonBits(&first.Key, &updates[len(updates)-1].Key)
	if n != nil {
		depth = min(depth, n.depth, countCommonBits(&n.key, &first.Key))
	}
	if depth == KeyBits {
		if first.Value == nil {
			return nil
		}
		hash := sha256.Sum256(slices.Concat([]byte{0}, first.Key[:], first.Value))
		return &referenceNode{leafCount: 1, depth: KeyBits, key: first.Key, hash: hash, value: first.Value}
	}
	var children [2]*referenceNode
	if n != nil && depth == n.depth {
		children = n.children
	} else if n != nil {
		children[getBit(&n.key, depth)] = n
	}
	middle := sort.Search(len(updates), func(i int) bool { return getBit(&updates[i].Key, depth) == 1 })
	left, right := children[0].mergeUpdates(updates[:middle]), children[1].mergeUpdates(updates[middle:])
	if left == nil {
		return right
	} else if right == nil {
		return left
	}
	merged := &referenceNode{children: [2]*referenceNode{left, right}, leafCount: left.leafCount + right.leafCount, depth: depth, key: NewPrefix(first.Key, depth).key}
	counts := binary.BigEndian.AppendUint32([]byte{byte(depth)}, uint32(merged.leafCount))
	merged.hash = sha256.Sum256(slices.Concat([]byte{1}, merged.key[:], counts, left.hash[:], right.hash[:]))
	return merged
}

func (n *referenceNode) appendLeaves(leaves []Update) []Update {
	switch {
	case n == nil:
		return leaves
	case n.depth == KeyBits:
		return append(leaves, Update{n.key, n.value})
	default:
		return n.children[1].appendLeaves(n.children[0].appendLeaves(leaves))
	}
}

func (n *referenceNode) findSubtree(prefix Prefix) *referenceNode {
	for n != nil && n.depth < prefix.Len() {
		n = n.children[getBit(&prefix.key, n.depth)]
	}
	if n == nil || countCommonBits(&n.key, &prefix.key) < prefix.Len() {
		return nil
	}
	return n
}
