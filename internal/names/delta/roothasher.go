package delta

import (
	"bytes"
	"slices"

	"github.com/lomafreight/septet/internal/state/trie"
	"github.com/lomafreight/septet/schema"
)

// A rootHasher computes the root that a trie has after changes in ascending key order, and builds no node.
// It holds at most one subtree of the base and one of the result for each depth.
type rootHasher struct {
	// unvisited holds the subtrees of the base that follow the last change, with the lowest keys last.
	unvisited []trie.Node
	// spine holds the subtrees of the result that await their right sibling, from the root down, and then the latest one.
	spine      []hashedSubtree
	leafHasher trie.LeafHasher
}

type hashedSubtree struct {
	// key has the prefix of the subtree. joinDepth is that of the lowest ancestor that it shares with the previous subtree.
	key       trie.Key
	joinDepth int
	leafCount int
	hash      schema.Hash
}

func newRootHasher(base trie.Trie) *rootHasher {
	h := new(rootHasher)
	if root := base.RootNode(); !root.IsZero() {
		h.unvisited = append(h.unvisited, root)
	}
	return h
}

// addChange sets key to value, or deletes it if value is nil.
func (h *rootHasher) addChange(key trie.Key, value []byte) {
	for len(h.unvisited) > 0 {
		lastIndex := len(h.unvisited) - 1
		n := h.unvisited[lastIndex]
		nodeKey := n.Key()
		if !n.IsLeaf() && countCommonBits(&nodeKey, &key) >= n.Depth() {
			h.unvisited = append(h.unvisited[:lastIndex], n.Child(1), n.Child(0))
			continue
		}
		order := bytes.Compare(nodeKey[:], key[:])
		if order > 0 {
			break
		}
		h.unvisited = h.unvisited[:lastIndex]
		if order < 0 {
			h.addSubtree(nodeKey, n.LeafCount(), n.Hash())
		}
	}
	if value != nil {
		h.addSubtree(key, 1, h.leafHasher.HashLeaf(&key, value))
	}
}

func (h *rootHasher) addSubtree(key trie.Key, leafCount int, hash schema.Hash) {
	next := hashedSubtree{key: key, leafCount: leafCount, hash: hash}
	if len(h.spine) > 0 {
		next.joinDepth = countCommonBits(&h.spine[len(h.spine)-1].key, &key)
	}
	h.joinBelow(next.joinDepth)
	h.spine = append(h.spine, next)
}

// joinBelow hashes the inner nodes of the spine whose depth exceeds depth.
func (h *rootHasher) joinBelow(depth int) {
	for count := len(h.spine); count > 1 && h.spine[count-1].joinDepth > depth; count-- {
		left, right := &h.spine[count-2], &h.spine[count-1]
		left.leafCount += right.leafCount
		prefix := trie.NewPrefix(left.key, right.joinDepth).First()
		left.hash = trie.HashInner(&prefix, right.joinDepth, left.leafCount, &left.hash, &right.hash)
		h.spine = h.spine[:count-1]
	}
}

// computeRoot ends the changes. It returns the root of the trie that has the resulting leaves, followed by rest.
func (h *rootHasher) computeRoot(rest []restSubtree) schema.Hash {
	for index, n := range slices.Backward(h.unvisited) {
		for ; index == 0 && len(rest) > 0 && !n.IsLeaf(); n = n.Child(1) { // rest joins the path to the last leaf
			left := n.Child(0)
			h.addSubtree(left.Key(), left.LeafCount(), left.Hash())
		}
		h.addSubtree(n.Key(), n.LeafCount(), n.Hash())
	}
	if len(h.spine) == 0 {
		return trie.Trie{}.Root()
	}
	for _, subtree := range slices.Backward(rest) {
		h.joinBelow(int(subtree.depth))
		key := h.spine[len(h.spine)-1].key
		h.spine = append(h.spine, hashedSubtree{key, int(subtree.depth), int(subtree.leafCount), subtree.hash})
	}
	h.joinBelow(-1)
	return h.spine[0].hash
}
