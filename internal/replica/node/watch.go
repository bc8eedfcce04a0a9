package node

import (
	"slices"
	"sort"
	"time"

	"github.com/lomafreight/septet/internal/consensus/admission"
	"github.com/lomafreight/septet/internal/consensus/leadermonitor"
	"github.com/lomafreight/septet/schema"
)

// This file gives the leader monitor its requests. An entry replica times its own window, and asks
// all members to watch a part of it: they forward those requests too, and time them.

const (
	// maxWatchedPerPeer is each replica's quota of requests that the others time for it. Control
	// operations have one of their own, so that no service request keeps a renewal from being timed.
	maxWatchedPerPeer = 16
	// maxWatchedOwn is how much of that quota a replica uses. The rest is for members that decide later.
	maxWatchedOwn = maxWatchedPerPeer / 2
	// The leader charges waste to the member that forwards it. So each unit of waste among an origin's
	// watched requests costs it watchWasteInterval, and beyond watchWasteBurst its next ones are deferred.
	watchWasteInterval = 20 * time.Millisecond
	watchWasteBurst    = time.Second
)

// A watchedRequest is another member's request.
type watchedRequest struct {
	*request
	origin schema.MemberID
	// It is forwarded and timed from startsAt.
	startsAt, sentAt time.Duration
	// slot is set once it is decided.
	slot uint64
}

// The timing of a submission in the current term.
type timing struct {
	sentAt time.Duration
	// slot is that of a proposal which holds the request, or zero.
	slot      uint64
	isDecided bool
}

// send forwards submissions that have entered the window. All members watch them while the window is
// short. Under load they go to the leader alone, and are watched only once they are late.
func (i *intake) send(submissions []*submission) {
	i.transmit(submissions, len(i.forwarded) <= maxWatchedOwn)
}

func (i *intake) transmit(submissions []*submission, isWatched bool) {
	requests := make([]*request, len(submissions))
	for j, s := range submissions {
		requests[j], s.sentAt = &s.request, i.scheduler.Now()
	}
	i.proposer.forward(requests, isWatched)
	if isWatched {
		for chunk := range slices.Chunk(requests, maxWatchedPerPeer) {
			i.peers.broadcast(&Watch{Requests: listEncodings(chunk)})
		}
	}
}

// forwardAgain gives the window to a new leader.
func (i *intake) forwardAgain() {
	for _, s := range slices.Concat(i.control, i.forwarded) {
		s.timing = timing{}
	}
	i.transmit(i.control, true)
	i.sendOldestWatched(i.forwarded)
}

func (i *intake) sendOldestWatched(submissions []*submission) {
	count := min(len(submissions), maxWatchedOwn)
	i.transmit(submissions[:count], true)
	i.transmit(submissions[count:], false)
}

// retryOverdue sends the requests again that have been unproposed for a deadline.
func (i *intake) retryOverdue() {
	i.transmit(i.listOverdue(i.control), true)
	i.sendOldestWatched(i.listOverdue(i.forwarded))
}

func (i *intake) listOverdue(submissions []*submission) (overdue []*submission) {
	for _, s := range submissions {
		if s.slot <= i.executor.getSlot() && i.proposer.isResendDue(s.sentAt) {
			overdue = append(overdue, s)
		}
	}
	i.counters.OverdueRequests += uint64(len(overdue))
	return overdue
}

func (p *proposer) isResendDue(sentAt time.Duration) bool {
	return p.scheduler.Now()-sentAt > p.monitor.GetDeadline()
}

func (p *proposer) receiveWatch(from schema.MemberID, message *Watch) {
	if p.consensus.core != nil {
		p.receiveRequests(from, message.Requests, func(r *request) bool { return p.watch(from, r) })
	}
}

// watch reports whether it has started to time a request. It times only valid requests, which the
// state machine's quotas bound.
func (p *proposer) watch(origin schema.MemberID, added *request) bool {
	originCount, startsAt := 0, max(p.scheduler.Now(), p.wastePaidAt[origin]-watchWasteBurst)
	for _, watched := range p.watched {
		// A deferred origin must not delay another's request by sending it first.
		if watched.verified.ID == added.verified.ID && watched.startsAt <= startsAt {
			return false
		}
		if watched.origin == origin && watched.isControl() == added.isControl() {
			originCount++
		}
	}
	if originCount >= maxWatchedPerPeer || !p.isExecutable(added) {
		return false
	}
	watched := &watchedRequest{request: added, origin: origin, startsAt: startsAt}
	index := sort.Search(len(p.watched), func(i int) bool { return p.watched[i].startsAt > startsAt })
	p.watched = slices.Insert(p.watched, index, watched)
	p.forwardWatched(watched) // the origin may have left out the leader
	return true
}

// chargeOriginOfWaste takes a watched request that is executed or no longer executable.
func (p *proposer) chargeOriginOfWaste(ended *watchedRequest) {
	if !p.executor.isLogged(ended.request) {
		if p.wastePaidAt == nil {
			p.wastePaidAt = map[schema.MemberID]time.Duration{}
		}
		cost := time.Duration(admission.MeasureCost(len(ended.encoded))) * watchWasteInterval
		p.wastePaidAt[ended.origin] = max(p.wastePaidAt[ended.origin], p.scheduler.Now()) + cost
	}
}

// observeExecution forgets the requests of the slots up to lastSlot.
func (p *proposer) observeExecution(lastSlot uint64) {
	p.pool.ForgetProposed(lastSlot)
	for len(p.decidedWatched) > 0 && p.decidedWatched[0].slot <= lastSlot {
		p.chargeOriginOfWaste(p.decidedWatched[0])
		p.decidedWatched = slices.Delete(p.decidedWatched, 0, 1)
	}
}

// isExecutable reports whether the request would add an entry to the log now.
func (p *proposer) isExecutable(r *request) bool {
	return p.executor.getView().Check(&r.verified) == nil && !p.executor.isLogged(r)
}

func (p *proposer) forwardWatched(watched *watchedRequest) {
	if now := p.scheduler.Now(); now >= watched.startsAt {
		watched.sentAt = now
		p.forward([]*request{watched.request}, true)
	}
}

// observeDecision stops timing the requests of a batch, whatever their outcome.
func (p *proposer) observeDecision(batch *preparedBatch) {
	p.monitor.ObserveDecision(p.scheduler.Now(), batch.slot)
	for _, digest := range batch.digests {
		if own := p.intake.submissions[digest]; own != nil && own.inWindow {
			own.isDecided, own.slot = true, batch.slot
		}
	}
	for _, watched := range p.watched {
		if slices.Contains(batch.digests, watched.digest) {
			watched.slot, p.decidedWatched = batch.slot, append(p.decidedWatched, watched)
		}
	}
	p.watched = slices.DeleteFunc(p.watched, func(w *watchedRequest) bool { return w.slot != 0 })
}

// findOldestArrival returns when the oldest undecided request arrived, or the current time. Requests
// whose decision this member has missed are recognized in the state.
func (p *proposer) findOldestArrival() time.Duration {
	oldest := p.scheduler.Now()
	for len(p.watched) > 0 && !p.isExecutable(p.watched[0].request) {
		p.chargeOriginOfWaste(p.watched[0])
		p.watched = slices.Delete(p.watched, 0, 1)
	}
	if len(p.watched) > 0 {
		oldest = min(oldest, p.watched[0].startsAt)
	}
	for _, window := range [][]*submission{p.intake.control, p.intake.forwarded} {
		index := slices.IndexFunc(window, func(s *submission) bool { return !s.isDecided && !p.executor.isLogged(&s.request) })
		if index >= 0 {
			oldest = min(oldest, window[index].forwardedAt)
		}
	}
	return oldest
}

// monitorLeader ticks the monitor, and passes its verdict to the core.
func (p *proposer) monitorLeader() {
	core, now := p.consensus.core, p.scheduler.Now()
	conditions := leadermonitor.Conditions{
		Now:             now,
		WaitingSince:    p.findOldestArrival(),
		WriteDuration:   p.consensus.getWriteDuration(),
		CommittedSlot:   p.committer.view.Seal().Slot,
		QueueLength:     min(p.intake.countLoad(), maxUnexecuted),
		MaxIdleDuration: 2 * p.executor.getView().Parameters().HeartbeatInterval(),
		MaxFaulty:       p.chain.Latest().MaxFaulty(),
		IsCatchingUp:    p.executor.tree.Size < p.committer.getTargetSize() && p.executor.findDecided(p.executor.getSlot()+1) == nil,
	}
	if core != nil {
		conditions.RoundTrip = core.QuorumRoundTripTime()
	}
	if core == nil || core.IsIsolated() {
		p.monitor.RestartTimers(now)
	}
	p.monitor.Tick(conditions)
	for _, watched := range p.watched {
		if p.isResendDue(watched.sentAt) {
			p.forwardWatched(watched)
		}
	}
	if core != nil && core.Leader() != p.peers.self {
		p.updateComplaint()
	}
}

func (p *proposer) updateComplaint() {
	core := p.consensus.core
	reason, isComplaining := p.monitor.GetComplaint()
	switch {
	case isComplaining && !p.isComplaining:
		p.logger.Info("complaining about the leader", "leader", p.getLeaderName(), "reason", reason, "deadline", p.monitor.GetDeadline())
		core.Complain()
	case !isComplaining && p.isComplaining:
		core.WithdrawComplaint()
	}
	p.isComplaining = isComplaining
}

// reportFault complains about member if it leads. Reason is something that no correct member does.
func (p *proposer) reportFault(member schema.MemberID, reason string) {
	if member != 0 && member == p.term.leader {
		p.monitor.ReportFault(p.scheduler.Now(), reason)
	}
}
