package ordering

import (
	"slices"
	"sort"
	"time"

	"github.com/lomafreight/septet/internal/consensus/admission"
	"github.com/lomafreight/septet/internal/consensus/leadermonitor"
	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

// This file gives the leader monitor its requests. An entry replica times its own window, and asks
// all members to watch a part of it: they forward those requests too, and time them.

const (
	// The leader charges waste to the member that forwards it. So each unit of waste among an origin's
	// watched requests costs it watchWasteInterval, and beyond watchWasteBurst its next ones are deferred.
	watchWasteInterval = 20 * time.Millisecond
	watchWasteBurst    = time.Second
	// firstBatchTimeout replaces the heartbeat's after a recovery, since no member has a request to time until the first head.
	firstBatchTimeout = time.Second
)

// A watchedRequest is another member's request.
type watchedRequest struct {
	*Request
	origin schema.MemberID
	// originSlot is the Slot of the origin's Watch.
	originSlot uint64
	// It is forwarded and timed from startsAt, which may be queuedStart.
	startsAt, sentAt time.Duration
	// isProposed is set once this member has prepared it in the current term.
	isProposed bool
	// slot is set once it is decided.
	slot uint64
}

// A wasteAccount pays for an origin's watched requests that add no entry. The leader allows far fewer costly ones than others.
type wasteAccount struct {
	origin   schema.MemberID
	isCostly bool
}

func (w *watchedRequest) getWasteAccount() wasteAccount {
	return wasteAccount{w.origin, state.MayBeCostly(w.Verified.Request)}
}

// GetDeadline returns the time within which the leader must have a request decided.
func (p *Proposer) GetDeadline() time.Duration { return p.monitor.GetDeadline() }

// IsResendDue reports whether the leader's deadline has passed since sentAt.
func (p *Proposer) IsResendDue(sentAt time.Duration) bool {
	return p.Scheduler.Now()-sentAt > p.monitor.GetDeadline()
}

// ReceiveWatch verifies, forwards and times another member's requests.
func (p *Proposer) ReceiveWatch(from schema.MemberID, message *peermsg.Watch) {
	if p.Consensus.core != nil {
		p.receiveRequests(from, schema.Hash{}, message.Requests, func(r *Request) bool { return p.watchRequest(from, message.Slot, r) })
	}
}

// watchRequest reports whether it has started to time a request. It times only valid requests, which the
// state machine's quotas bound.
func (p *Proposer) watchRequest(origin schema.MemberID, originSlot uint64, added *Request) bool {
	if p.Executor.refusals.mayBeRefusedAfter(added, originSlot) {
		return false
	}
	candidate := &watchedRequest{Request: added, origin: origin, originSlot: originSlot}
	originCount, startsAt := 0, p.computeStart(candidate)
	for _, watched := range p.watched {
		// A deferred origin must not delay another's request by sending it first.
		if watched.Verified.ID == added.Verified.ID && watched.startsAt <= startsAt {
			return false
		}
		if watched.origin == origin && watched.IsControl() == added.IsControl() {
			originCount++
		}
	}
	if originCount >= peermsg.MaxWatchedPerPeer || !p.isExecutable(origin, added, timingExpiryMargin) {
		return false
	}
	// A Watch is deferred, so near the leader the proposal can overtake it.
	candidate.startsAt, candidate.isProposed = startsAt, p.Executor.isPreparedIn(p.term, added.Digest)
	index := sort.Search(len(p.watched), func(i int) bool { return p.watched[i].startsAt > startsAt })
	p.watched = slices.Insert(p.watched, index, candidate)
	p.forwardWatched(candidate) // the origin may have left out the leader
	return true
}

// computeStart returns the time from which this member may forward w.
func (p *Proposer) computeStart(w *watchedRequest) time.Duration {
	if p.mustQueue(w) {
		return queuedStart
	}
	return max(p.Scheduler.Now(), p.wastePaidAt[w.getWasteAccount()]-watchWasteBurst)
}

// chargeOriginOfWaste takes a watched request that is executed or no longer executable.
func (p *Proposer) chargeOriginOfWaste(ended *watchedRequest) {
	if ended.startsAt == queuedStart || p.Executor.IsLogged(ended.Request) {
		return
	}
	if p.wastePaidAt == nil {
		p.wastePaidAt = map[wasteAccount]time.Duration{}
	}
	account, cost := ended.getWasteAccount(), time.Duration(admission.MeasureCost(len(ended.Encoded)))*watchWasteInterval
	if account.isCostly {
		cost = admission.WatchedCostlyInterval
	}
	p.wastePaidAt[account] = max(p.wastePaidAt[account], p.Scheduler.Now()) + cost
}

// ObserveExecution forgets the requests of the slots up to lastSlot.
func (p *Proposer) ObserveExecution(lastSlot uint64) {
	p.executedAt = p.Scheduler.Now()
	p.pool.ForgetProposed(lastSlot)
	// An origin that still waits for one of these sends another Watch.
	p.watched = slices.DeleteFunc(p.watched, func(w *watchedRequest) bool { return p.Executor.refusals.mayBeRefusedAfter(w.Request, w.originSlot) })
	p.RequestProposal() // a held request may have become executable
	for len(p.decidedWatched) > 0 && p.decidedWatched[0].slot <= lastSlot {
		p.chargeOriginOfWaste(p.decidedWatched[0])
		p.decidedWatched = slices.Delete(p.decidedWatched, 0, 1)
	}
	p.startQueued()
}

// forwardWatched defers its message, which is a duplicate unless the origin is faulty or cut off.
func (p *Proposer) forwardWatched(watched *watchedRequest) {
	now := p.Scheduler.Now()
	if now < watched.startsAt {
		return
	}
	watched.sentAt = now
	switch p.term.leader {
	case 0:
	case p.Peers.GetSelf():
		p.addToPool(p.term.leader, watched.Request, true)
	default:
		slot := p.Executor.refusals.advanceSlot(watched.Request, watched.originSlot)
		p.Peers.SendDeferred(p.term.leader, &peermsg.Forward{Urgent: true, Slot: slot, Requests: [][]byte{watched.Encoded}})
	}
}

// ObserveProposal takes a batch that this member has prepared.
func (p *Proposer) ObserveProposal(batch *Batch) {
	batch.preparedIn = p.term
	p.excludeFromPool(batch)
	if p.term.leader == p.Peers.GetSelf() && p.containsLargeMark(batch) {
		p.largeMarkSlot = batch.Slot
	}
	for _, watched := range p.watched {
		watched.isProposed = watched.isProposed || slices.Contains(batch.Digests, watched.Digest)
	}
}

// excludeFromPool keeps a new leader from repeating the requests of its predecessor's batch. Duplicates would
// spoil the indexes that signers predict.
func (p *Proposer) excludeFromPool(batch *Batch) {
	if self := p.Peers.GetSelf(); p.term.leader == self && batch.proposer != self {
		p.pool.MarkProposed(batch.Slot, batch.Digests)
		p.pool.ForgetProposed(p.Executor.GetSlot()) // A new view may carry over a slot that has executed, and refused some.
	}
}

// measureUnproposed returns how long the oldest watched request without a proposal has waited, or zero.
func (p *Proposer) measureUnproposed() time.Duration {
	for _, watched := range p.watched {
		if !watched.isProposed && p.isTimed(watched.Request) {
			return max(0, p.Scheduler.Now()-watched.startsAt)
		}
	}
	return 0
}

// ObserveDecision stops timing the requests of a batch. A leader that has arranged a refusal gets a complaint at its execution.
func (p *Proposer) ObserveDecision(batch *Batch) {
	p.monitor.ObserveDecision(p.Scheduler.Now(), batch.Slot)
	p.excludeFromPool(batch)
	for _, watched := range p.watched {
		if slices.Contains(batch.Digests, watched.Digest) {
			watched.slot, p.decidedWatched = batch.Slot, append(p.decidedWatched, watched)
		}
	}
	p.watched = slices.DeleteFunc(p.watched, func(w *watchedRequest) bool { return w.slot != 0 })
}

// findOldestArrival returns when the oldest watched request arrived, or the current time. Requests
// whose decision this member has missed are recognized in the state.
func (p *Proposer) findOldestArrival() time.Duration {
	oldest := p.Scheduler.Now()
	for len(p.watched) > 0 && !p.isTimed(p.watched[0].Request) {
		p.chargeOriginOfWaste(p.watched[0])
		p.watched = slices.Delete(p.watched, 0, 1)
	}
	if len(p.watched) > 0 {
		oldest = min(oldest, p.watched[0].startsAt)
	}
	return oldest
}

// monitorLeader ticks the monitor, and passes its verdict to the core.
func (p *Proposer) monitorLeader() {
	core, now := p.Consensus.core, p.Scheduler.Now()
	ownUndecided, ownUnproposed := p.Frontend.FindOldestWaiting(p.getGracePeriod)
	conditions := leadermonitor.Conditions{
		Now:                   now,
		WaitingSince:          min(p.findOldestArrival(), ownUndecided),
		OwnUnproposedDuration: now - ownUnproposed,
		IsLeaderSilent:        core != nil && core.IsLeaderUnusuallySilent(),
		UnproposedDuration:    p.measureUnproposed(),
		RoundTrip:             p.Consensus.GetQuorumRoundTrip(),
		WriteDuration:         p.Consensus.getWriteDuration(),
		VerificationDuration:  p.Executor.measureVerification(),
		CommittedSlot:         p.Committer.GetView().Seal().Slot,
		QueueLength:           p.Frontend.CountQueued(),
		IsLoadLight:           p.Frontend.IsLoadLight(),
		TransitCount:          p.Frontend.CountUnqueued(),
		MaySendBundles:        now < p.bundleDelayEnd,
		MaxIdleDuration:       2 * p.Executor.GetView().Parameters().HeartbeatInterval(),
		MaxFaulty:             p.GetChain().Latest().MaxFaulty(),
		IsCatchingUp:          p.Executor.GetSize() < p.Committer.GetTargetSize() && !p.Executor.IsNextSlotDecided(),
	}
	if p.Committer.GetView().Seal().Generation < p.GetChain().Generation() {
		conditions.MaxIdleDuration = firstBatchTimeout
	}
	if core == nil || core.IsIsolated() {
		p.monitor.RestartTimers(now)
	} else {
		p.monitor.ObserveEntryDelay(core.EstimateEntryDelay())
	}
	p.monitor.Tick(conditions)
	p.broadcastStalled(conditions.OwnUnproposedDuration)
	p.startQueued()
	for _, watched := range p.watched {
		if p.IsResendDue(watched.sentAt) {
			p.forwardWatched(watched)
		}
	}
	p.updateComplaint()
}

func (p *Proposer) updateComplaint() {
	core := p.Consensus.core
	if core == nil || core.View() != p.term.view || core.Leader() == p.Peers.GetSelf() {
		return
	}
	reason, isComplaining := p.monitor.GetComplaint()
	switch {
	case isComplaining && !p.isComplaining:
		p.Logger.Info("complaining about the leader", "leader", p.GetLeaderName(), "reason", reason, "timing", p.monitor.LogValue())
		core.Complain()
		p.Scheduler.After(0, p.Consensus.Tick) // which sends the complaint
	case !isComplaining && p.isComplaining:
		core.WithdrawComplaint()
	}
	p.isComplaining = isComplaining
}

// UndoBackoff follows pbft.Ready.HasUndoneBackoff.
func (p *Proposer) UndoBackoff() { p.monitor.UndoBackoff(p.Scheduler.Now()) }

// ReportLeaderFault complains about member if it leads. Reason is something that no correct member does.
func (p *Proposer) ReportLeaderFault(member schema.MemberID, reason string) {
	if member != 0 && member == p.term.leader {
		p.monitor.ReportFault(p.Scheduler.Now(), reason)
		p.updateComplaint()
	}
}
