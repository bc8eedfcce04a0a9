package ordering

import (
	"math"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/base/statetimer"
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/consensus/admission"
	"github.com/lomafreight/septet/internal/consensus/leadermonitor"
	"github.com/lomafreight/septet/internal/net/transport"
	"github.com/lomafreight/septet/internal/replica/bundle"
	"github.com/lomafreight/septet/internal/replica/env"
	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

const (
	maxBatchRequests = 4096
	maxBatchBytes    = state.MaxBatchLength - state.BatchOverhead - state.MaxAgeOverhead - maxBatchRequests*state.RequestOverhead
)

// ProposerConfig holds the inputs of a Proposer.
type ProposerConfig struct {
	env.Env
	Peers interface {
		GetSelf() schema.MemberID
		ListClockOffsets() []time.Duration
		ReportFault(id schema.MemberID, err error)
		Send(to schema.MemberID, message peermsg.Message)
		SendDeferred(to schema.MemberID, message peermsg.Message)
		SendOn(lane transport.Lane, to schema.MemberID, message peermsg.Message)
	}
	Frontend interface {
		CountQueued() int
		CountUnqueued() int
		FindOldestWaiting(getGracePeriod func(*Request) time.Duration) (undecided, unproposed time.Duration)
		ForwardAgain()
		IsLoadLight() bool
		ListUnproposed() []*Request
	}
	Bundles   *bundle.Exchange
	Consensus *Consensus
	Executor  *Executor
	Committer interface {
		GetTargetSize() int64
		GetView() *state.View
	}
	// OnLeaderReplaced takes the leader of each view that complaints have ended.
	OnLeaderReplaced func(schema.MemberID)
}

// The Proposer is both sides of leadership: as the leader it makes batches, and as any
// member it forwards requests and complains if the leader does not have them decided (watch.go).
type Proposer struct {
	ProposerConfig
	pool    admission.Pool
	monitor leadermonitor.Monitor
	waste   admission.WasteMeter
	seals   admission.SealMeter
	term    term
	// isTermActive is set once the view change has ended.
	isTermActive bool

	attempt sched.DeferredCall
	// timerDueAt is the time of the earliest timer for a proposal, or 0.
	timerDueAt time.Duration
	// nextProposal is the earliest time for a proposal while another is in flight, and holdEnd for one without a watched request.
	nextProposal, holdEnd time.Duration
	// proposedAt holds when this leader proposed its recent slots, by slot modulo its length.
	proposedAt    [pipelineDepth]time.Duration
	commitLatency time.Duration
	slotWindow    slotWindow
	// largeMarkSlot is that of the last proposal for which containsLargeMark holds.
	largeMarkSlot uint64
	// termSlotCount slots have been proposed by this member in the current term.
	termSlotCount int
	// lastActivity is when the term started, or when this leader last proposed.
	lastActivity time.Duration

	// watched is undecided and sorted by startsAt. decidedWatched awaits execution, in slot order.
	watched, decidedWatched []*watchedRequest
	wastePaidAt             map[wasteAccount]time.Duration
	isComplaining           bool
	// Until bundleDelayEnd, the leader's deadline covers its wait for the acknowledgements of this member's last bundle.
	bundleDelayEnd      time.Duration
	nextStalledBundleAt time.Duration

	// recentSlots is in slot order. executedAt is when the log last grew.
	recentSlots []executedSlot
	executedAt  time.Duration

	viewChangeCount, wastedCount uint64
	// timer measures what the next proposal waits for.
	timer statetimer.Timer
}

// Init must precede all other calls.
func (p *Proposer) Init(config ProposerConfig) { p.ProposerConfig = config }

// GetViewNumber returns the view of the current term.
func (p *Proposer) GetViewNumber() uint64 { return p.term.view }

// CountViewChanges returns the number of views entered after an epoch's first.
func (p *Proposer) CountViewChanges() uint64 { return p.viewChangeCount }

// CountWastedRequests returns the number of executed requests that added no entry.
func (p *Proposer) CountWastedRequests() uint64 { return p.wastedCount }

// A term is a period with one leader, from the start of the view change. It is zero while the replica does not vote.
type term struct {
	epoch, view uint64
	leader      schema.MemberID
}

// ObserveView follows the view of the core.
func (p *Proposer) ObserveView() {
	var current term
	core := p.Consensus.core
	if core != nil {
		current = term{p.Consensus.epoch, core.View(), core.Leader()}
	}
	if current != p.term {
		p.startTerm(current)
	}
	if core == nil || !core.IsActive() || p.isTermActive {
		return
	}
	p.isTermActive, p.lastActivity = true, p.Scheduler.Now()
	if current.leader != p.Peers.GetSelf() {
		p.pool = admission.Pool{}
	}
	if current.view > 0 {
		p.viewChangeCount++
		p.Logger.Info("entered view", "epoch", current.epoch, "view", current.view, "leader", p.GetLeaderName())
	}
}

// startTerm forwards and times everything outstanding again, since the old term's proposals may have been
// discarded. It does not wait for the view change, so that the leader's first proposal follows its NewView.
func (p *Proposer) startTerm(next term) {
	endedCount := 1
	if next.epoch != p.term.epoch {
		p.decidedWatched = nil // slots behind the boundary are void
	} else if p.term.leader != 0 && next.leader != 0 {
		p.Logger.Info("complaints have ended the view", "view", p.term.view, "leader", p.GetViewLeaderName(), "timing", p.monitor.LogValue())
		p.OnLeaderReplaced(p.term.leader)
		if next.view == p.term.view+2 { // the successor was passed over
			endedCount++
			p.OnLeaderReplaced(p.Consensus.getLeader(next.view - 1))
		}
	}
	p.term, p.isTermActive, p.isComplaining, p.termSlotCount = next, false, false, 0
	for range endedCount {
		p.monitor.EnterView(p.Scheduler.Now(), next.view)
	}
	// A leader without a measurement would otherwise fill the pipeline long before its first slot commits.
	p.commitLatency = max(p.commitLatency, 2*p.Consensus.GetMinQuorumRoundTrip())
	if next.leader == 0 {
		return
	}
	p.waste.ObserveLeaderChange()
	p.seals.ObserveLeaderChange()
	p.pool.ForgetProposed(math.MaxUint64)
	for _, watched := range p.watched {
		watched.isProposed = false
		p.forwardWatched(watched)
	}
	p.Frontend.ForwardAgain()
}

// GetLeaderName returns "" while there is no leader, or its view has not started.
func (p *Proposer) GetLeaderName() string {
	if !p.isTermActive {
		return ""
	}
	return p.GetViewLeaderName()
}

// GetViewLeaderName is GetLeaderName for a view that need not have started.
func (p *Proposer) GetViewLeaderName() string {
	if leader := p.GetChain().Latest().ByID(p.term.leader); leader != nil {
		return leader.Name
	}
	return ""
}

// ForwardRequests sends requests to the leader, if there is one. A bundle relieves the leader's link, and costs up to a round trip.
func (p *Proposer) ForwardRequests(requests []*Request, isUrgent, mayBundle bool) {
	switch {
	case p.term.leader == 0 || len(requests) == 0:
	case mayBundle && !isUrgent && len(requests) >= bundle.MinRequests && !p.Executor.refusals.hasRefusedAny(requests):
		if requests[len(requests)-1].forwardedIn != p.term { // A repetition must not extend the leader's deadline.
			p.bundleDelayEnd = p.Scheduler.Now() + 2*p.monitor.GetDeadline()
		}
		p.Bundles.BroadcastRequests(p.term.leader, ListEncodings(requests))
	case p.term.leader == p.Peers.GetSelf():
		for _, r := range requests {
			p.addToPool(p.Peers.GetSelf(), r, isUrgent)
		}
	case isUrgent:
		p.Peers.Send(p.term.leader, &peermsg.Forward{Urgent: true, Slot: p.Executor.GetSlot(), Requests: ListEncodings(requests)})
	default:
		p.Peers.SendOn(transport.LaneBulk, p.term.leader, &peermsg.Forward{Slot: p.Executor.GetSlot(), Requests: ListEncodings(requests)})
	}
	for _, r := range requests {
		r.forwardedIn = p.term
	}
}

// ReceiveForward pools requests even if this replica does not lead yet: the sender may be ahead.
func (p *Proposer) ReceiveForward(from schema.MemberID, forward *peermsg.Forward) {
	p.receiveRequests(from, schema.Hash{}, forward.Requests, func(r *Request) bool {
		return !p.Executor.refusals.mayBeRefusedAfter(r, forward.Slot) && p.addToPool(from, r, forward.Urgent)
	})
}

// ReceiveBundle is ReceiveForward for the requests of the bundle with digest. A bundle names no slot, so a
// request that has been refused before needs a Forward.
func (p *Proposer) ReceiveBundle(from schema.MemberID, digest schema.Hash, requests [][]byte) {
	p.receiveRequests(from, digest, requests, func(r *Request) bool {
		return !p.Executor.refusals.isRefusedAfter(r, 0) && p.addToPool(from, r, false)
	})
}

// addToPool reports whether the pool has taken a verified request.
func (p *Proposer) addToPool(sender schema.MemberID, r *Request, isUrgent bool) bool {
	if p.Executor.GetView().IsCostly(&r.Verified) && !p.waste.AdmitCostly(p.Scheduler.Now(), sender) {
		return false
	}
	// Every member forwards a watched request, and some copies arrive after it has executed.
	isAdded := !p.Executor.IsLogged(r) && p.pool.Add(sender, r.Digest, r.Encoded, r.getLimited(), isUrgent)
	if isAdded && p.Executor.isValidRenewal(r) {
		p.nextProposal = 0
	}
	p.RequestProposal()
	return isAdded
}

// RequestProposal schedules a proposal if this replica leads and has pooled requests or queued endpoints.
func (p *Proposer) RequestProposal() {
	if p.term.leader == p.Peers.GetSelf() && (p.pool.Len() > 0 || p.isEndpointUpdateDue()) {
		p.attempt.Request(p.Scheduler, p.proposeBatch)
	}
}

// isEndpointUpdateDue reports whether the state has queued endpoints. The batches in flight may finish them, so a
// paced leader waits for those.
func (p *Proposer) isEndpointUpdateDue() bool {
	core := p.Consensus.core
	return core != nil && p.Executor.GetView().HasQueuedEndpoints() && (!p.seals.IsPaced(p.Scheduler.Now()) || core.NextSlot() == p.Executor.GetSlot()+1)
}

// proposeBatch makes a batch of what is waiting. With nothing in flight it does so at once. Otherwise
// it spreads the pipeline over the time that a slot takes to commit, so batches grow with load.
func (p *Proposer) proposeBatch() {
	core, view, now := p.Consensus.core, p.Executor.GetView(), p.Scheduler.Now()
	// Until the core is drained, the pool may hold the requests that a new view has carried over. The drain asks again.
	isDrained := core != nil && p.isTermActive && p.term.view == core.View()
	if !isDrained || p.term.leader != p.Peers.GetSelf() || view.Membership().Epoch != p.Consensus.epoch {
		p.timer.Set(now, statetimer.Idle)
		return
	}
	if !core.CanPropose() {
		p.timer.Set(now, "pipeline_limit")
		return
	}
	// The first batch after a recovery commits the kept entries, and the members admit no request until then.
	recovery := p.GetChain().GetLastRecovery()
	isFirstBatch := recovery != nil && core.NextSlot() == uint64(recovery.Plan.GetStartSize())+1
	if p.pool.Len() == 0 && !p.isEndpointUpdateDue() && now < p.lastActivity+view.Parameters().HeartbeatInterval() && !isFirstBatch {
		p.timer.Set(now, statetimer.Idle)
		return
	}
	if p.isHeldForEndpoints() {
		p.timer.Set(now, "endpoint_limit")
		return
	}
	p.timer.Set(now, "spacing")
	if dueAt := p.getProposalTime(core.UndecidedCount() > 0); now < dueAt {
		if p.timerDueAt == 0 || dueAt < p.timerDueAt {
			p.timerDueAt = dueAt
			p.Scheduler.After(dueAt-now, func() {
				if p.timerDueAt == dueAt {
					p.timerDueAt = 0
					p.proposeBatch()
				}
			})
		}
		return
	}
	if requests, isDue := p.takeBatch(); isDue {
		p.ProposeRequests(requests)
	}
}

// ProposeRequests proposes requests at once if this replica can, and reports whether it did.
func (p *Proposer) ProposeRequests(requests [][]byte) bool {
	core, now := p.Consensus.core, p.Scheduler.Now()
	if core == nil || !core.CanPropose() {
		return false
	}
	date := p.Executor.computeBatchDate(p.Peers.ListClockOffsets())
	maxAge := p.Consensus.chooseMaxAge(core.NextSlot(), date, p.termSlotCount == 0)
	slot, err := core.Propose(wire.Marshal(&state.Batch{Proposer: p.Peers.GetSelf(), Time: date, MaxAge: maxAge, Requests: requests}))
	if !p.StopOnError(err) {
		p.pool.AssignSlot(slot)
		p.termSlotCount++
		p.proposedAt[slot%pipelineDepth], p.lastActivity = now, now
		p.delayNextProposal(len(requests))
		p.Consensus.handleReady()
	}
	return err == nil
}

// ObserveCommit measures how long this leader's slots take to commit.
func (p *Proposer) ObserveCommit(seal *schema.Seal) {
	if proposedAt := &p.proposedAt[seal.Slot%pipelineDepth]; *proposedAt != 0 && seal.Proposer == p.Peers.GetSelf() {
		p.commitLatency += (min(p.Scheduler.Now()-*proposedAt, time.Second) - p.commitLatency) / 8
		p.slotWindow.observeCommit(p.Scheduler.Now()-*proposedAt, p.Consensus.GetQuorumRoundTrip())
		*proposedAt = 0
	}
}

// Tick monitors the leader, and proposes a batch or a heartbeat that is due.
func (p *Proposer) Tick() {
	p.monitorLeader()
	if p.term.leader != 0 {
		p.proposeBatch()
	}
}
