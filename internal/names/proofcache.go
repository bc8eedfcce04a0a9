package names

import (
	"fmt"
	"maps"
	"math/bits"
	"slices"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// A proofCache derives consistency proofs without the log. The proof from size m to size n consists
// of the perfect subtrees that make up m and of the siblings to the right of their path. If m is one of a
// sequence of sizes that ends at n, each of these is in the proof between two consecutive sizes, or is
// computed in verifying it.
type proofCache map[leafRange]cachedHash

// A leafRange is the RFC 6962 subtree of the entries from start to before end.
type leafRange struct{ start, end int64 }

type cachedHash struct {
	hash    tlog.Hash
	addedAt time.Duration
}

// split returns the child that holds the last entry of a tree of oldSize, and its sibling. The range
// must have at least two entries.
func (r leafRange) split(oldSize int64) (child, sibling leafRange) {
	middle := r.start + 1<<(bits.Len64(uint64(r.end-r.start-1))-1)
	if oldSize <= middle {
		return leafRange{r.start, middle}, leafRange{middle, r.end}
	}
	return leafRange{middle, r.end}, leafRange{r.start, middle}
}

// listProofRanges returns the subtrees whose hashes are the proof, where 0 < oldSize < newSize, from the
// root down. The last one ends at oldSize. If it is the whole old tree, a proof omits it.
func listProofRanges(oldSize, newSize int64) (ranges []leafRange) {
	node := leafRange{0, newSize}
	for node.end != oldSize {
		var sibling leafRange
		node, sibling = node.split(oldSize)
		ranges = append(ranges, sibling)
	}
	return append(ranges, node)
}

// dropExpired drops the hashes that no proof has held for retention.
func (c proofCache) dropExpired(now time.Duration) {
	maps.DeleteFunc(c, func(_ leafRange, cached cachedHash) bool { return now-cached.addedAt > retention })
}

func (c proofCache) addHashes(other proofCache, now time.Duration) {
	for subtree, cached := range other {
		c[subtree] = cachedHash{cached.hash, now}
	}
}

// addUntrustedProof returns the tree of newSize that extends older by proof. The hashes that it adds are as authentic as that tree.
func (c proofCache) addUntrustedProof(older schema.Tree, newSize int64, proof schema.Proof) (schema.Tree, error) {
	if newSize <= older.Size || len(proof) != len(listProofSubtrees(older.Size, newSize)) {
		return schema.Tree{}, fmt.Errorf("%d hashes are no proof between the sizes %d and %d", len(proof), older.Size, newSize)
	}
	c.addProof(older, newSize, proof, 0)
	newer := schema.Tree{Size: newSize, Root: c[leafRange{0, newSize}].hash}
	return newer, verify.CheckConsistency(older, newer, proof)
}

// addProof takes a verified proof.
func (c proofCache) addProof(older schema.Tree, newSize int64, proof schema.Proof, now time.Duration) {
	ranges := listProofRanges(older.Size, newSize)
	node, hash := ranges[len(ranges)-1], older.Root
	if node.start > 0 {
		hash, proof = proof[0], proof[1:]
	}
	c[node] = cachedHash{hash, now}
	for index, siblingHash := range proof {
		sibling := ranges[len(ranges)-2-index]
		if sibling.start < node.start {
			node.start, hash = sibling.start, tlog.NodeHash(siblingHash, hash)
		} else {
			node.end, hash = sibling.end, tlog.NodeHash(hash, siblingHash)
		}
		c[sibling], c[node] = cachedHash{siblingHash, now}, cachedHash{hash, now}
	}
}

// deriveProof returns nil if a hash is missing. It requires 0 < oldSize < newSize.
func (c proofCache) deriveProof(oldSize, newSize int64) schema.Proof {
	subtrees := listProofSubtrees(oldSize, newSize)
	proof := make(schema.Proof, len(subtrees))
	for index, subtree := range subtrees {
		cached, found := c[subtree]
		if !found {
			return nil
		}
		proof[index] = cached.hash
	}
	return proof
}

// listProofSubtrees returns the subtree of each hash of the proof, where 0 < oldSize < newSize.
func listProofSubtrees(oldSize, newSize int64) []leafRange {
	ranges := listProofRanges(oldSize, newSize)
	slices.Reverse(ranges)
	if ranges[0].start == 0 {
		return ranges[1:]
	}
	return ranges
}
