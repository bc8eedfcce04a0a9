package names

import (
	"slices"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/lomafreight/septet/schema"
)

// A merkleTree holds every level of an RFC 6962 tree, from the leaf hashes to the root.
type merkleTree [][]tlog.Hash

func buildMerkleTree(leaves []schema.Hash) merkleTree {
	level := make([]tlog.Hash, len(leaves))
	for index := range leaves {
		level[index] = tlog.RecordHash(leaves[index][:])
	}
	tree := merkleTree{level}
	for len(level) > 1 {
		parents := make([]tlog.Hash, 0, (len(level)+1)/2)
		for pair := range slices.Chunk(level, 2) {
			if len(pair) == 2 {
				parents = append(parents, tlog.NodeHash(pair[0], pair[1]))
			} else {
				parents = append(parents, pair[0])
			}
		}
		tree, level = append(tree, parents), parents
	}
	return tree
}

func (t merkleTree) getRoot() tlog.Hash { return t[len(t)-1][0] }

func (t merkleTree) getTree() schema.Tree {
	return schema.Tree{Size: int64(len(t[0])), Root: t.getRoot()}
}

func (t merkleTree) proveLeaf(index int) schema.Proof {
	proof := make(schema.Proof, 0, len(t))
	for _, level := range t {
		if sibling := index ^ 1; sibling < len(level) {
			proof = append(proof, level[sibling])
		}
		index /= 2
	}
	return proof
}
