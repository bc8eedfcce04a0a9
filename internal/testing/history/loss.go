package history

import (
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

// listDroppedRanges returns the indexes that the admins have given up, by the RecordLoss entries of the final log.
// A truncation must be a recorded loss. Another recovery names the batches that were in flight, even if it keeps them.
func (c *checker) listDroppedRanges() (ranges []indexRange) {
	for s := range decodeSlots(c.Log) { // checkLog reports an error.
		for _, r := range s.requests {
			if r.tag == tagRecordLoss && (!r.isTruncating || slices.ContainsFunc(c.losses, func(loss *observation) bool { return loss.KeptSize == r.dropped.start })) {
				ranges = append(ranges, r.dropped)
			}
		}
	}
	return ranges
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
