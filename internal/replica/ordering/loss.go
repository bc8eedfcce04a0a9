package ordering

import (
	"fmt"
	"slices"

	"github.com/lomafreight/septet/schema"
)

// Until the state has executed the RecordLoss of a recovery, an entry would take an index of the dropped branch. So the leader
// proposes no other request, and the backups neither watch nor prepare one. From then on the state refuses them itself.

func isRecordLoss(r *Request) bool {
	_, isRecord := r.Verified.Operation.(*schema.RecordLoss)
	return isRecord
}

func (c *Consensus) getAwaitedLoss() *schema.Recovery {
	if c.FindAwaitedLoss == nil {
		return nil
	}
	return c.FindAwaitedLoss()
}

// takeRecordLoss returns a batch with one pooled RecordLoss that is executable, or an empty batch.
func (p *Proposer) takeRecordLoss() [][]byte {
	request := p.pool.TakeFirst(func(sender schema.MemberID, digest schema.Hash) bool {
		r := p.Executor.findVerified(digest)
		return r != nil && isRecordLoss(r) && p.isExecutable(sender, r, proposalExpiryMargin)
	})
	if request == nil {
		return nil
	}
	return [][]byte{request}
}

// checkLossComesFirst takes a batch that this member has not executed. If the recovery truncates no log, another member
// may have executed it before, and would prepare no other.
func (c *Consensus) checkLossComesFirst(batch *Batch) error {
	awaited := c.getAwaitedLoss()
	if awaited == nil || !slices.ContainsFunc(batch.requests, func(r *Request) bool { return !isRecordLoss(r) }) {
		return nil
	}
	if awaited.Terms.Head == nil && batch.time <= awaited.Terms.Time && c.mayBeExecutedElsewhere(batch) {
		return nil
	}
	return fmt.Errorf("batch holds a request that precedes the RecordLoss of the recovery to size %d", awaited.Tree.Size)
}

// IsViewActive reports whether this member is in a view that has started, and hears a quorum and the survivors that it needs to vote.
func (c *Consensus) IsViewActive() bool {
	return c.core != nil && c.core.IsActive() && !c.core.IsIsolated() && !c.core.NeedsSilentSurvivor()
}
