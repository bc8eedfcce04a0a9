package trie

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/lomafreight/septet/internal/crypto/batchhash"
	"github.com/lomafreight/septet/schema"
)

// HashLeaf returns the hash of the leaf that maps key to value.
func HashLeaf(key *Key, value []byte) schema.Hash {
	return sha256.Sum256(appendLeafInput(make([]byte, 0, 256), key, value))
}

// A LeafHasher computes HashLeaf in a buffer that it reuses, whatever the length of the value.
type LeafHasher struct{ input []byte }

// HashLeaf is the function of that name.
func (h *LeafHasher) HashLeaf(key *Key, value []byte) schema.Hash {
	h.input = appendLeafInput(h.input[:0], key, value)
	return sha256.Sum256(h.input)
}

// HashInner returns the hash of an inner node, whose key must be zero after depth bits.
func HashInner(key *Key, depth, leafCount int, left, right *schema.Hash) schema.Hash {
	return sha256.Sum256(appendInnerInput(make([]byte, 0, innerInputLength), key, depth, leafCount, left, right))
}

func appendLeafInput(output []byte, key *Key, value []byte) []byte {
	return append(append(append(output, byte(kindLeaf)), key[:]...), value...)
}

// innerInputLength is that of the kind, the key, the depth, the leaf count and the hashes of the children.
const innerInputLength = 1 + KeyBits/8 + 1 + 4 + 2*sha256.Size

func appendInnerInput(output []byte, key *Key, depth, leafCount int, left, right *schema.Hash) []byte {
	output = slices.Grow(output, innerInputLength)
	input := (*[innerInputLength]byte)(output[len(output):cap(output)])
	input[0], input[33] = byte(kindInner), byte(depth)
	binary.BigEndian.PutUint32(input[34:], uint32(leafCount))
	// Through the temporaries, the compiler copies without a call.
	prefix, leftHash, rightHash := *key, *left, *right
	*(*Key)(input[1:]), *(*schema.Hash)(input[38:]), *(*schema.Hash)(input[70:]) = prefix, leftHash, rightHash
	return output[:len(output)+innerInputLength]
}

// A hasher sets the hashes of new nodes level by level, so that each call of batchhash has many independent messages.
type hasher struct {
	// levels[i] has the nodes without a hash whose children have one, or are in lower levels.
	levels       [][]*header
	pendingCount int
	inputs       batchhash.Buffer
	digests      [hashGroupSize]schema.Hash
}

// The inputs of hashGroupSize nodes fit in the first-level cache, and maxPendingNodes with their children in the second.
const hashGroupSize, maxPendingNodes = 64, 768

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
			h.inputs.Bytes = appendLeafInput(h.inputs.Bytes, n.getLongKey(), n.getValue())
		} else {
			key := n.getKey()
			h.inputs.Bytes = appendInnerInput(h.inputs.Bytes, &key, int(n.depth), int(n.leafCount), &n.getChild(0).hash, &n.getChild(1).hash)
		}
		h.inputs.EndMessage()
	}
	batchhash.Sum256(h.digests[:], h.inputs.ListMessages())
	for i, n := range group {
		n.hash = h.digests[i]
	}
}
