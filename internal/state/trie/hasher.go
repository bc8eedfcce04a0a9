package trie

import (
	"github.com/lomafreight/septet/internal/crypto/batchhash"
	"github.com/lomafreight/septet/schema"
)

// A hasher sets the hashes of new nodes level by level, so that each call of batchhash has many independent messages.
type hasher struct {
	// levels[i] has the nodes without a hash whose children have one, or are in lower levels.
	levels       [][]*header
	pendingCount int
	inputs       batchhash.Buffer
	digests      [hashGroupSize]schema.Hash
}

// The inputs of hashGroupSize nodes fit in the first-level cache, and maxPendingNodes with their children in the second.
const hashGroupSize, maxPendingNodes = 64, 4096

// addNode takes the highest result of addNode for a child of n, or 0 if there is none. It returns the height of n.
func (h *hasher) addNode(n *header, childHeight int) int {
	for len(h.levels) <= childHeight {
		h.levels = append(h.levels, nil)
	}
	h.levels[childHeight] = append(h.levels[childHeight], n)
	if h.pendingCount++; h.pendingCount == maxPendingNodes {
		h.flush()
		return 0
	}
	return childHeight + 1
}

// flush hashes the pending nodes.
func (h *hasher) flush() {
	for height := 0; h.pendingCount > 0; height++ {
		level := h.levels[height]
		for start := 0; start < len(level); start += hashGroupSize {
			h.hashGroup(level[start:min(start+hashGroupSize, len(level))])
		}
		clear(level)
		h.levels[height], h.pendingCount = level[:0], h.pendingCount-len(level)
	}
}

func (h *hasher) hashGroup(group []*header) {
	h.inputs.Reset()
	for _, n := range group {
		if n.kind == kindLeaf {
			h.inputs.Bytes = n.appendLeafInput(h.inputs.Bytes)
		} else {
			h.inputs.Bytes = n.appendInnerInput(h.inputs.Bytes, &n.getChild(0).hash, &n.getChild(1).hash)
		}
		h.inputs.EndMessage()
	}
	batchhash.Sum256(h.digests[:], h.inputs.ListMessages())
	for i, n := range group {
		n.hash = h.digests[i]
	}
}
