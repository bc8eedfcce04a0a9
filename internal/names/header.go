package names

import (
	"fmt"
	"math/bits"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/lomafreight/septet/schema"
)

// A resolver's head holds the hashes of its whole log: those of the seal and of the seal's proof. The hashes of
// the entries between two seals therefore replace both the next seal's proof and the consistency proof. The
// resolver rebuilds the two, and verifies them as usual.

// subtreeHashes holds some hashes of one log.
type subtreeHashes map[leafRange]tlog.Hash

// listSubtrees returns the fewest perfect subtrees that cover the entries from start to before end, last first.
func listSubtrees(start, end int64) (subtrees []leafRange) {
	for end > start {
		size := int64(1) << min(bits.TrailingZeros64(uint64(end)), bits.Len64(uint64(end-start))-1)
		subtrees, end = append(subtrees, leafRange{end - size, end}), end-size
	}
	return subtrees
}

func (h subtreeHashes) addHashes(subtrees []leafRange, hashes schema.Proof) {
	for index, subtree := range subtrees {
		h[subtree] = hashes[index]
	}
}

func (h subtreeHashes) addSeal(head *schema.Head) {
	h[leafRange{head.Size - 1, head.Size}] = tlog.RecordHash(schema.MarshalEntry(&head.Seal))
}

// computeHashes requires that each of subtrees is a union of those in h.
func (h subtreeHashes) computeHashes(subtrees []leafRange) schema.Proof {
	hashes := make(schema.Proof, len(subtrees))
	for index, subtree := range subtrees {
		hashes[index] = h.computeHash(subtree)
	}
	return hashes
}

func (h subtreeHashes) computeHash(subtree leafRange) tlog.Hash {
	if hash, found := h[subtree]; found {
		return hash
	}
	left, right := subtree.split(subtree.start + 1)
	return tlog.NodeHash(h.computeHash(left), h.computeHash(right))
}

// compactHeader returns the Head and Consistency of a compact reply, where 0 < oldSize < head.Size. It keeps
// only a quorum of the cosignatures if membership is that of the head's epoch.
func compactHeader(oldSize int64, head *schema.Head, consistency schema.Proof, membership *schema.Membership) (*schema.Head, schema.Proof) {
	hashes := subtreeHashes{}
	hashes.addHashes(listSubtrees(0, head.Size-1), head.SealProof)
	hashes.addHashes(listProofSubtrees(oldSize, head.Size), consistency)
	compact := &schema.Head{Tree: head.Tree, Seal: head.Seal, Cosignatures: head.Cosignatures}
	if membership.Epoch == head.Seal.Epoch {
		compact.Cosignatures = head.Cosignatures[:membership.Quorum()]
	}
	return compact, hashes.computeHashes(listSubtrees(oldSize, head.Size-1))
}

// ExpandHeader restores the proofs of a compact reply to a resolver whose verified head is old.
func (r *SyncReply) ExpandHeader(old *schema.Head) error {
	if r.Head == nil || old == nil {
		return nil
	}
	if r.Head.Size <= old.Size {
		return fmt.Errorf("head has size %d, expected more than the resolver's %d", r.Head.Size, old.Size)
	}
	added := listSubtrees(old.Size, r.Head.Size-1)
	if len(r.Consistency) != len(added) {
		return fmt.Errorf("reply has %d hashes between the sizes %d and %d, expected %d", len(r.Consistency), old.Size, r.Head.Size, len(added))
	}
	hashes := make(subtreeHashes, len(old.SealProof)+len(added)+2)
	hashes.addHashes(listSubtrees(0, old.Size-1), old.SealProof)
	hashes.addSeal(old)
	hashes.addHashes(added, r.Consistency)
	hashes.addSeal(r.Head)
	r.Head.SealProof = hashes.computeHashes(listSubtrees(0, r.Head.Size-1))
	r.Consistency = hashes.computeHashes(listProofSubtrees(old.Size, r.Head.Size))
	return nil
}
