package history

import (
	"fmt"
	"slices"

	"golang.org/x/mod/sumdb/tlog"
)

// findLoss returns the signed loss that explains why the final log lacks the tree that source shows.
// It returns nil if the log has that tree, or if the admins have not signed for its loss.
func (c *checker) findLoss(source *observation, tree tlog.Tree) *observation {
	if tree.N <= int64(len(c.Log)) && c.logHashes.getTree(tree.N) == tree {
		return nil
	}
	for _, loss := range c.losses {
		coversTree := func(r *signedRecovery) bool {
			return r.keptSize == loss.KeptSize && r.keptSize < tree.N && tree.N <= r.lostSize
		}
		if c.overlaps(source, loss) && slices.ContainsFunc(c.chain.recoveries, coversTree) {
			return loss
		}
	}
	return nil
}

// checkRecoveryLinks requires that each recovery in the chain has the sizes of one that the admins have signed.
func (c *checker) checkRecoveryLinks() {
	if len(c.recoveries) == 0 {
		return // The chain may have a recovery from before the records.
	}
	for _, r := range c.chain.recoveries {
		if !slices.ContainsFunc(c.recoveries, func(signed *Event) bool { return r.keptSize == signed.KeptSize && r.lostSize == signed.LostSize }) {
			c.recordResult(KeyChanges, nil, fmt.Errorf("recovery %d has kept_size %d and lost_size %d, which no signed recovery has", r.generation, r.keptSize, r.lostSize))
		}
	}
}

// findSigners returns the members that cosign the tree that source shows. A dropped tree belongs to the
// epoch in which the log was recovered.
func (c *checker) findSigners(source *observation, tree tlog.Tree) *membership {
	if source.loss != nil {
		tree.N = source.loss.KeptSize + 1
	}
	return c.chain.memberships[c.chain.findEpoch(tree.N)]
}

// overlapsLoss reports whether the client of o may have held a dropped head.
func (c *checker) overlapsLoss(o *observation) bool {
	return slices.ContainsFunc(c.losses, func(loss *observation) bool { return c.overlaps(o, loss) })
}
