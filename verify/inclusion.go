package verify

import (
	"crypto/sha256"
	"sync"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/lomafreight/septet/internal/base/invalid"
	"github.com/lomafreight/septet/schema"
)

// A nodeCache holds the last inner node that was hashed at each depth of a tree. The proofs of nearby entries share
// all but their lowest nodes, so a run of receipts takes about three hashes each, and not twenty. It changes no result.
type nodeCache struct {
	nodes [64]struct {
		// input is the byte 1 and the hashes of the children, or zero.
		input [1 + 2*sha256.Size]byte
		hash  tlog.Hash
	}
	leafInput []byte
}

var nodeCaches = sync.Pool{New: func() any { return new(nodeCache) }}

func (c *nodeCache) hashNode(depth int, left, right tlog.Hash) tlog.Hash {
	node, input := &c.nodes[depth%len(c.nodes)], [1 + 2*sha256.Size]byte{1}
	*(*tlog.Hash)(input[1:]), *(*tlog.Hash)(input[1+sha256.Size:]) = left, right
	if node.input != input {
		node.input, node.hash = input, sha256.Sum256(input[:])
	}
	return node.hash
}

// provesInclusion follows RFC 9162, section 2.1.3.2.
func (c *nodeCache) provesInclusion(tree schema.Tree, index int64, entry []byte, proof schema.Proof) bool {
	if tree.Size > maxTreeSize || index < 0 || index >= tree.Size {
		return false
	}
	c.leafInput = append(append(c.leafInput[:0], 0), entry...)
	hash, lastIndex := tlog.Hash(sha256.Sum256(c.leafInput)), tree.Size-1
	for i, sibling := range proof {
		if lastIndex == 0 {
			return false
		}
		for index%2 == 0 && index == lastIndex { // The node has no right sibling.
			index, lastIndex = index/2, lastIndex/2
		}
		if depth := len(proof) - 1 - i; index%2 == 1 {
			hash = c.hashNode(depth, sibling, hash)
		} else {
			hash = c.hashNode(depth, hash, sibling)
		}
		index, lastIndex = index/2, lastIndex/2
	}
	return lastIndex == 0 && hash == tree.Root
}

func checkInclusion(tree schema.Tree, index int64, entry []byte, proof schema.Proof) error {
	cache, _ := nodeCaches.Get().(*nodeCache)
	defer nodeCaches.Put(cache)
	if !cache.provesInclusion(tree, index, entry, proof) {
		return invalid.Errorf("proof does not show the entry at index %d of the tree of size %d", index, tree.Size)
	}
	return nil
}
