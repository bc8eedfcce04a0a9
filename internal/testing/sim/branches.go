package sim

import (
	"slices"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/lomafreight/septet/schema"
)

// A branch is the one log of a generation. It starts with the entries that its recovery keeps.
type branch struct {
	// plan is nil in generation 0.
	plan    *schema.RecoveryPlan
	entries [][]byte
	hashes  []tlog.Hash
	// committedSize is that of the largest head of this generation, or 0.
	committedSize int64
}

// An approvedPlan is a recovery that the admins have signed.
type approvedPlan struct {
	*schema.RecoveryPlan
	approvedAt time.Duration
}

func (b *branch) getGeneration() uint64 {
	if b.plan == nil {
		return 0
	}
	return b.plan.Generation
}

func (b *branch) appendEntry(entry []byte) error {
	hashes, err := tlog.StoredHashes(int64(len(b.entries)), entry, b)
	b.entries, b.hashes = append(b.entries, slices.Clone(entry)), append(b.hashes, hashes...)
	return err
}

// ReadHashes implements tlog.HashReader.
func (b *branch) ReadHashes(indexes []int64) (hashes []tlog.Hash, _ error) {
	for _, index := range indexes {
		hashes = append(hashes, b.hashes[index])
	}
	return hashes, nil
}

func (b *branch) containsTree(tree schema.Tree) bool {
	if tree.Size > int64(len(b.entries)) {
		return false
	}
	root, err := tlog.TreeHash(tree.Size, b)
	return err == nil && root == tree.Root
}

func (b *branch) containsEntry(index int64, entry []byte) bool {
	return index < int64(len(b.entries)) && slices.Equal(b.entries[index], entry)
}

// findBranch returns nil if no replica has been seen with a log of generation.
func (k *checker) findBranch(generation uint64) *branch {
	for _, b := range k.branches {
		if b.getGeneration() == generation {
			return b
		}
	}
	return nil
}

// openBranch returns the branch of generation, in which replica has a log, or nil after a violation.
func (k *checker) openBranch(replica *Replica, generation uint64) *branch {
	if b := k.findBranch(generation); b != nil {
		return b
	}
	for _, recovery := range replica.Node.Chain().ListRecoveries() {
		if plan := &recovery.Plan; plan.Generation == generation {
			return k.addBranch(plan)
		}
	}
	k.cluster.violate("%s has a log of generation %d, and no link for it", replica.Name, generation)
	return nil
}

func (k *checker) addBranch(plan *schema.RecoveryPlan) *branch {
	if k.findApproval(plan) == nil {
		k.cluster.violate("generation %d has a plan that the admins have not signed", plan.Generation)
	}
	index := slices.IndexFunc(k.branches, func(b *branch) bool { return b.containsTree(plan.Kept) })
	if index < 0 {
		k.cluster.violate("generation %d keeps a tree of size %d that no replica had", plan.Generation, plan.Kept.Size)
		return nil
	}
	parent, size := k.branches[index], plan.Kept.Size
	added := &branch{plan: plan, entries: slices.Clone(parent.entries[:size]), hashes: slices.Clone(parent.hashes[:tlog.StoredHashCount(size)])}
	k.branches = append(k.branches, added)
	if plan.Generation > k.getGeneration() {
		k.branch = added
		k.checkControl(plan)
		*k.cluster.invariants = *newInvariantChecker(k.cluster)
	}
	k.checkCommittedBranches()
	return added
}

func (k *checker) findApproval(plan *schema.RecoveryPlan) *approvedPlan {
	for i := range k.approvals {
		if approval := &k.approvals[i]; approval.Generation == plan.Generation && approval.Digest() == plan.Digest() {
			return approval
		}
	}
	return nil
}

// checkCommittedBranches requires that each recovery keeps every head of an earlier generation, or covers it with a signed loss.
func (k *checker) checkCommittedBranches() {
	for _, later := range k.branches[1:] {
		for _, earlier := range k.branches {
			switch plan, size := later.plan, earlier.committedSize; {
			case size == 0 || earlier.getGeneration() >= plan.Generation:
			case earlier.getGeneration() > plan.ParentGeneration:
				k.cluster.violate("generation %d has a head, and generation %d replaces it", earlier.getGeneration(), plan.Generation)
			case size > plan.GetMaxSize():
				k.cluster.violate("generation %d has a head of size %d, and generation %d keeps or gives up only %d entries",
					earlier.getGeneration(), size, plan.Generation, plan.GetMaxSize())
			}
		}
	}
}

// checkControl requires that plan does not return to a control record that a committed one has replaced.
func (k *checker) checkControl(plan *schema.RecoveryPlan) {
	if last := len(k.controls) - 1; slices.ContainsFunc(k.controls, plan.Control.Equal) && !plan.Control.Equal(k.controls[last]) {
		k.cluster.violate("generation %d undoes a committed change of the control record", plan.Generation)
	}
}

// isDroppedBySignedLoss reports whether the admins have signed for the loss of the last entry of a log.
func (k *checker) isDroppedBySignedLoss(generation uint64, size int64) bool {
	return slices.ContainsFunc(k.approvals, func(a approvedPlan) bool { return a.Generation > generation && a.AcceptsLoss() && size > a.Kept.Size })
}

// isReceiptLost reports whether a signed loss has removed the entry of receipt from the canonical log.
func (k *checker) isReceiptLost(receipt *schema.Receipt) bool {
	return !k.containsEntry(receipt.Index, receipt.Entry) && k.isLossSigned(receipt.Index)
}

// isLossSigned reports whether an applied recovery gives up index.
func (k *checker) isLossSigned(index int64) bool {
	return slices.ContainsFunc(k.branches[1:], func(b *branch) bool { return b.plan.IsIndexLost(index) })
}
