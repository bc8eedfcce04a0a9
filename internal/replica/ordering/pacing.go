package ordering

import (
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/consensus/admission"
	"github.com/lomafreight/septet/internal/log/ledger"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

// This file bounds the batches that add only a seal. A paced leader proposes at once only if a pooled request is
// executable, and puts that request first, where backups can check it. No member times the other requests
// before the leader's next proposal is due.

// A request must outlive the log age of the next batch by these margins. The leader's is the lower one, so it
// holds no request that another member times.
const proposalExpiryMargin, timingExpiryMargin = time.Second, 2 * time.Second

// An executedSlot is one of the last pipelineDepth+1, so its view can be the one on which a leader has judged a request.
type executedSlot struct {
	view *state.View
	// digests omits the requests that a limit of the batch has refused, so that members time those under the next leader.
	digests []schema.Hash
	// refusedDigests is the part of digests that was refused. The others are in the log.
	refusedDigests []schema.Hash
}

// isExecutable reports whether this member expects a proposal of the request to add an entry. Sender is charged
// for a costly check that fails, once for each request, and gets none beyond its allowance. It is zero if no peer has caused the check.
func (p *Proposer) isExecutable(sender schema.MemberID, r *Request, expiryMargin time.Duration) bool {
	view, now := p.Executor.GetView(), p.Scheduler.Now()
	if r.Verified.Expiry < view.Seal().Age+min(now-p.executedAt, view.Parameters().MaxAgeStep())+expiryMargin {
		return false
	}
	if nextSlot := view.Seal().Slot + 1; r.checkedForSlot != nextSlot {
		isCostly := sender != 0 && sender != p.Peers.GetSelf() && view.IsCostly(&r.Verified)
		if isCostly && !p.waste.AdmitCostly(now, sender) {
			return false
		}
		refusal := view.Check(&r.Verified)
		if isCostly && refusal != nil && !r.isCharged {
			p.waste.ChargeCostlySender(now, sender)
		}
		r.checkedForSlot, r.isExecutable = nextSlot, refusal == nil && !p.Executor.IsLogged(r) && !p.isRecentlyRefused(r.Digest)
	}
	return r.isExecutable
}

// isTimed reports whether a correct leader proposes the request without delay.
func (p *Proposer) isTimed(r *Request) bool { return p.isExecutable(0, r, timingExpiryMargin) }

// getGracePeriod returns how long a correct leader may hold the request.
func (p *Proposer) getGracePeriod(r *Request) time.Duration {
	switch {
	case r.getLimited() != nil:
		return limitedGracePeriod
	case p.isTimed(r):
		return 0
	default:
		return 2 * admission.MaxHoldDuration
	}
}

func (p *Proposer) isRecentlyExecuted(digest schema.Hash) bool {
	return slices.ContainsFunc(p.recentSlots, func(slot executedSlot) bool { return slices.Contains(slot.digests, digest) })
}

func (p *Proposer) isRecentlyRefused(digest schema.Hash) bool {
	return slices.ContainsFunc(p.recentSlots, func(slot executedSlot) bool { return slices.Contains(slot.refusedDigests, digest) })
}

// takeBatch returns false if this leader must hold its pool, since it is paced.
func (p *Proposer) takeBatch() (requests [][]byte, isDue bool) {
	now, budget := p.Scheduler.Now(), new(state.BatchBudget)
	if !p.seals.IsPaced(now) || now >= p.lastActivity+admission.MaxHoldDuration {
		return p.pool.TakeBatch(p.computeBatchLimit(), maxBatchBytes, p.newSelector(budget)), true
	}
	first, limited := p.pool.TakeFirst(p.examinePooled)
	if first == nil {
		return nil, p.isEndpointUpdateDue()
	}
	if limited != nil {
		budget.Reserve(limited) // An empty batch has room for any request.
	}
	return append([][]byte{first}, p.pool.TakeBatch(maxBatchRequests-1, maxBatchBytes-len(first), p.newSelector(budget))...), true
}

// examinePooled reports whether the request with digest is executable. Otherwise it charges sender now, so that
// holding delays no throttle, unless the request's author has seen a later log.
func (p *Proposer) examinePooled(sender schema.MemberID, digest schema.Hash) bool {
	r := p.Executor.findVerified(digest)
	if r == nil || schema.SequenceLogSize(r.Verified.Sequence) > p.Executor.GetSize() {
		return false
	}
	if p.isExecutable(sender, r, proposalExpiryMargin) {
		return true
	}
	if !r.isCharged && sender != p.Peers.GetSelf() {
		r.isCharged = true
		p.waste.ChargeSender(p.Scheduler.Now(), sender, len(r.Encoded))
	}
	return false
}

// chargeEmptySeal takes an executed batch whose requests added no entry.
func (p *Proposer) chargeEmptySeal(batch *Batch, outcomes []state.Outcome) {
	if count := len(p.recentSlots); count > 0 && p.recentSlots[count-1].view.HasQueuedEndpoints() {
		return // the batch has updated them
	}
	now := p.Scheduler.Now()
	p.seals.ObserveEmptySeal(now)
	if batch.proposer == p.term.leader && p.seals.ChargeLeader(now, func() bool { return p.startsWithExecutable(batch, outcomes) }) {
		p.ReportLeaderFault(batch.proposer, "it proposes too many batches that add only a seal")
	}
}

// startsWithExecutable reports whether the leader may have expected the first request of batch to add an entry.
// Only a recent entry can have changed that, so a faulty member cannot repeat it at will.
func (p *Proposer) startsWithExecutable(batch *Batch, outcomes []state.Outcome) bool {
	if len(outcomes) == 0 || outcomes[0].Refusal != nil && outcomes[0].Refusal.Code == schema.Expired || p.isRecentlyExecuted(batch.Digests[0]) {
		return false
	}
	first := &batch.requests[0].Verified
	return slices.ContainsFunc(p.recentSlots, func(slot executedSlot) bool {
		_, isLogged := slot.view.FindRequest(first)
		return !isLogged && slot.view.Check(first) == nil
	})
}

func (p *Proposer) recordExecutedSlot(batch *Batch, executed *ledger.Batch) {
	digests := batch.Digests
	if slices.ContainsFunc(executed.Outcomes, exceedsBatchLimit) {
		digests = nil
		for index, outcome := range executed.Outcomes {
			if !outcome.ExceedsBatchLimit {
				digests = append(digests, batch.Digests[index])
			}
		}
	}
	var refusedDigests []schema.Hash
	for index, outcome := range executed.Outcomes {
		if outcome.Refusal != nil && !outcome.ExceedsBatchLimit {
			refusedDigests = append(refusedDigests, batch.Digests[index])
		}
	}
	p.recentSlots = append(slices.Delete(p.recentSlots, 0, max(0, len(p.recentSlots)-pipelineDepth)), executedSlot{executed.View, digests, refusedDigests})
}
