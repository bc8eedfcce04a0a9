package node

import (
	"math"
	"time"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/consensus/admission"
	"github.com/lomafreight/septet/internal/consensus/leadermonitor"
	"github.com/lomafreight/septet/internal/net/transport"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

const (
	maxBatchRequests = 4096
	maxBatchBytes    = state.MaxBatchLength - state.BatchOverhead - maxBatchRequests*state.RequestOverhead
	// Proposals in flight are at least minProposalSpacing apart and at most maxProposalSpacing.
	minProposalSpacing = 2 * time.Millisecond
	maxProposalSpacing = 60 * time.Millisecond
	// A slot costs each replica more than its few requests do at a light load. So proposals are also
	// a fifth of the commit latency apart, up to maxBatchingDelay. See journal/latency-under-faults.md.
	maxBatchingDelay = 8 * time.Millisecond
)

// The proposer is both sides of the leader's duty: as the leader it makes batches, and as any
// member it forwards requests and complains if the leader does not have them decided (watch.go).
type proposer struct {
	*Node
	pool    admission.Pool
	monitor leadermonitor.Monitor
	waste   admission.WasteMeter
	term    term

	attempt      deferredCall
	timerPending bool
	// nextProposal is the earliest time for a proposal while another is in flight.
	nextProposal time.Duration
	// proposedAt holds when this leader proposed its recent slots, by slot modulo its length.
	proposedAt    [pipelineDepth]time.Duration
	commitLatency time.Duration
	// lastActivity is when the term started, or when this leader last proposed.
	lastActivity time.Duration

	// watched is undecided and sorted by startsAt. decidedWatched awaits execution, in slot order.
	watched, decidedWatched []*watchedRequest
	wastePaidAt             map[schema.MemberID]time.Duration
	isComplaining           bool
}

// A term is a period with one leader. Its leader is zero during a view change.
type term struct {
	epoch, view uint64
	leader      schema.MemberID
}

// observeView starts a new term if the core's has changed. The proposals of the old one may have
// been discarded, so everything outstanding is forwarded and timed again.
func (p *proposer) observeView() {
	var current term
	if core := p.consensus.core; core != nil {
		current = term{epoch: p.consensus.epoch, view: core.View()}
		if core.IsActive() {
			current.leader = core.Leader()
		}
	}
	if current == p.term {
		return
	}
	now := p.scheduler.Now()
	if current.epoch != p.term.epoch || current.view != p.term.view {
		p.monitor.EnterView(now, current.view)
		p.isComplaining = false
	}
	if current.epoch != p.term.epoch {
		p.decidedWatched = nil // slots behind the boundary are void
	}
	p.monitor.RestartTimers(now) // a view change has a deadline of its own
	p.term, p.lastActivity = current, now
	if current.leader == 0 {
		return
	}
	if current.view > 0 {
		p.counters.ViewChanges++
		p.logger.Info("entered view", "epoch", current.epoch, "view", current.view, "leader", p.getLeaderName())
	}
	p.waste.ObserveLeaderChange()
	p.pool.ForgetProposed(math.MaxUint64)
	if current.leader != p.peers.self {
		p.pool = admission.Pool{}
	}
	for _, watched := range p.watched {
		p.forwardWatched(watched)
	}
	p.intake.forwardAgain()
}

func (p *proposer) getLeaderName() string {
	if leader := p.chain.Latest().ByID(p.term.leader); leader != nil {
		return leader.Name
	}
	return ""
}

// forward sends requests to the leader, if there is one.
func (p *proposer) forward(requests []*request, isUrgent bool) {
	switch {
	case p.term.leader == 0 || len(requests) == 0:
	case p.term.leader == p.peers.self:
		for _, r := range requests {
			p.addToPool(p.peers.self, r, isUrgent)
		}
	case isUrgent:
		p.peers.send(p.term.leader, &Forward{Urgent: true, Requests: listEncodings(requests)})
	default:
		p.peers.sendOn(transport.LaneBulk, p.term.leader, &Forward{Requests: listEncodings(requests)})
	}
}

func listEncodings(requests []*request) [][]byte {
	encodings := make([][]byte, len(requests))
	for i, r := range requests {
		encodings[i] = r.encoded
	}
	return encodings
}

// receiveForward pools requests even if this replica does not lead yet: the sender may be ahead.
func (p *proposer) receiveForward(from schema.MemberID, forward *Forward) {
	p.receiveRequests(from, forward.Requests, func(r *request) bool { return p.addToPool(from, r, forward.Urgent) })
}

// addToPool reports whether the pool has taken a verified request.
func (p *proposer) addToPool(sender schema.MemberID, r *request, isUrgent bool) bool {
	// Every member forwards a watched request, and some copies arrive after it has executed.
	isAdded := !p.executor.isLogged(r) && p.pool.Add(sender, r.digest, r.encoded, isUrgent)
	p.requestProposal()
	return isAdded
}

func (p *proposer) isLogged(encoded []byte) bool {
	parsed, err := schema.ParseRequest(encoded)
	if err != nil {
		return false
	}
	_, found := p.executor.getView().FindRequest(&state.VerifiedRequest{Request: parsed, ID: parsed.ID(p.chain.GenesisHash())})
	return found
}

func (p *proposer) requestProposal() {
	if p.term.leader == p.peers.self && p.pool.Len() > 0 {
		p.attempt.request(p.scheduler, p.propose)
	}
}

// propose makes a batch of what is waiting. With nothing in flight it does so at once. Otherwise
// it spreads the pipeline over the time that a slot takes to commit, so batches grow with load.
func (p *proposer) propose() {
	core, view, now := p.consensus.core, p.executor.getView(), p.scheduler.Now()
	if core == nil || !core.CanPropose() || p.reproposeExecuted() || view.Membership().Epoch != p.consensus.epoch {
		return
	}
	if p.pool.Len() == 0 && now < p.lastActivity+view.Parameters().HeartbeatInterval() {
		return
	}
	if core.UndecidedCount() > 0 && now < p.nextProposal {
		if !p.timerPending {
			p.timerPending = true
			p.scheduler.After(p.nextProposal-now, func() {
				p.timerPending = false
				p.propose()
			})
		}
		return
	}
	requests := p.pool.TakeBatch(maxBatchRequests, maxBatchBytes)
	payload := wire.Marshal(&state.Batch{Proposer: p.peers.self, Time: schema.TimestampOf(p.scheduler.WallTime()), Requests: requests})
	slot, err := core.Propose(payload)
	if p.succeeded(err) {
		p.pool.AssignSlot(slot)
		p.proposedAt[slot%pipelineDepth], p.lastActivity = now, now
		spacing := max(p.commitLatency/(pipelineDepth-2), min(p.commitLatency/5, maxBatchingDelay))
		p.nextProposal = now + min(max(spacing, minProposalSpacing), maxProposalSpacing)
		p.consensus.handleReady()
	}
}

// reproposeExecuted reports whether the next slot is reserved for a batch that this leader has executed.
func (p *proposer) reproposeExecuted() bool {
	payload, err := p.buildReproposal(p.consensus.core.NextSlot())
	if payload != nil {
		_, err = p.consensus.core.Propose(payload)
		p.consensus.handleReady()
	}
	return !p.succeeded(err) || payload != nil
}

// observeCommit measures how long this leader's slots take to commit.
func (p *proposer) observeCommit(seal *schema.Seal) {
	if proposedAt := &p.proposedAt[seal.Slot%pipelineDepth]; *proposedAt != 0 && seal.Proposer == p.peers.self {
		p.commitLatency += (min(p.scheduler.Now()-*proposedAt, time.Second) - p.commitLatency) / 8
		*proposedAt = 0
	}
}

func (p *proposer) tick() {
	p.monitorLeader()
	if p.term.leader != 0 {
		p.propose()
	}
}
