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
		if tree.N > loss.KeptSize && c.overlaps(source, loss) {
			return loss
		}
	}
	return nil
}

// isIndexDropped reports whether the admins have signed a recovery that gives up index, and the cluster has resumed under it.
func (c *checker) isIndexDropped(index int64) bool {
	return slices.ContainsFunc(c.recoveries, func(signed *Event) bool { return signed.Applied && signed.KeptSize <= index && index < signed.LostSize })
}

// checkLoggedLosses requires that each RecordLoss of the final log has the values of a recovery that the admins have signed.
func (c *checker) checkLoggedLosses() {
	if len(c.recoveries) == 0 {
		return // The log may have a recovery from before the records.
	}
	for s := range decodeSlots(c.Log) { // checkLog reports an error.
		for _, r := range s.requests {
			if r.tag == tagRecordLoss && !slices.ContainsFunc(c.recoveries, func(signed *Event) bool {
				return r.dropped == indexRange{signed.KeptSize, signed.LostSize} && r.isTruncating == signed.Truncating
			}) {
				c.recordResult(Revocation, nil, fmt.Errorf("entry %d is a RecordLoss with kept_size %d, lost_size %d and truncating %t, which no signed recovery has",
					r.index, r.dropped.start, r.dropped.end, r.isTruncating))
			}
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
