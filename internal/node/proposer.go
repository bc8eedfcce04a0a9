package node

import (
	"crypto/sha256"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/admission"
	"github.com/lomafreight/septet/internal/sched"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/internal/transport"
	"github.com/lomafreight/septet/internal/wire"
	"github.com/lomafreight/septet/schema"
)

const (
	maxBatchRequests = 4096
	maxBatchBytes    = state.MaxBatchLength - state.BatchOverhead - maxBatchRequests*state.RequestOverhead
	// maxWatchedPerPeer is each replica's quota of requests that the others time for it. Control
	// operations have one of their own, so that no service request keeps a renewal from being timed.
	maxWatchedPerPeer = 16
	// complaintDuration is how long a complaint stands, so that those of other members can join it.
	complaintDuration = time.Second
	// Proposals in flight are at least minProposalSpacing apart and at most maxProposalSpacing.
	minProposalSpacing = 2 * time.Millisecond
	maxProposalSpacing = 60 * time.Millisecond
	// A slot costs each replica more than its few requests do at a light load. So proposals are also
	// a fifth of the commit latency apart, up to maxBatchingDelay. See journal/latency-under-faults.md.
	maxBatchingDelay = 8 * time.Millisecond
)

// The proposer is both sides of the leader's duty: as the leader it makes batches, and as any
// member it forwards requests and complains if the leader does not propose them.
type proposer struct {
	*Node
	pool    admission.Pool
	monitor admission.Monitor
	waste   admission.WasteMeter
	term    term

	attempt      deferredCall
	timerPending bool
	// nextProposal is the earliest time for a proposal while another is in flight.
	nextProposal time.Duration
	// proposedAt holds when this leader proposed its recent slots, by slot modulo its length.
	proposedAt    [pipelineDepth]time.Duration
	proposals     [pipelineDepth]ownProposal
	commitLatency time.Duration
	// highestSlot is the newest accepted proposal, and lastActivity the time of the last one.
	highestSlot  uint64
	lastActivity time.Duration

	watched []*watchedRequest
	// verifyingCount counts each peer's requests that are on their way into watched.
	verifyingCount map[schema.MemberID]int
	// unsampledCounts rises with each request of a peer, and starts at a random value after each sample.
	unsampledCounts map[schema.MemberID]int
	complaintEnd    time.Duration
}

// A term is a period with one leader. Its leader is zero during a view change.
type term struct {
	epoch, view uint64
	leader      schema.MemberID
}

// A watchedRequest is a control operation or an overdue request, which every member times.
type watchedRequest struct {
	*request
	origin schema.MemberID
	timing
}

// The timing of a request that has been forwarded to the leader.
type timing struct {
	stamp admission.Stamp
	// slot is that of a proposal which holds the request, or zero.
	slot uint64
}

// isOverdue reports whether the leader has neglected a request. One in a proposal that has not
// been executed yet is the concern of consensus.
func (p *proposer) isOverdue(t timing) bool {
	return p.term.leader != 0 && t.slot <= p.executor.getSlot() && p.monitor.IsOverdue(t.stamp)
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
	p.term, p.highestSlot, p.complaintEnd, p.lastActivity = current, 0, 0, p.scheduler.Now()
	if current.leader == 0 {
		return
	}
	if current.view > 0 {
		p.counters.ViewChanges++
		p.monitor.ObserveLeaderChange()
		p.logger.Info("entered view", "epoch", current.epoch, "view", current.view, "leader", p.getLeaderName())
	}
	p.waste.ObserveLeaderChange()
	if p.pool.ForgetProposed(); current.leader != p.peers.self {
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
func (p *proposer) forward(requests [][]byte, urgent bool) {
	message := &Forward{Urgent: urgent, Requests: requests}
	switch {
	case p.term.leader == 0 || len(requests) == 0:
	case p.term.leader == p.peers.self:
		p.receiveForward(p.peers.self, message)
	case urgent:
		p.peers.send(p.term.leader, message)
	default:
		p.peers.sendOn(transport.LaneBulk, p.term.leader, message)
	}
}

// receiveForward pools requests even if this replica does not lead yet: the sender may be ahead.
func (p *proposer) receiveForward(from schema.MemberID, forward *Forward) {
	for _, encoded := range forward.Requests {
		// Every member forwards an urgent request, and some copies arrive after it has executed.
		if (!forward.Urgent || !p.isLogged(encoded)) && p.waste.Admit(p.scheduler.Now(), from, len(encoded)) {
			p.pool.Add(from, encoded, forward.Urgent)
			p.sampleRequest(from, encoded)
		}
	}
	p.requestProposal()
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
	if core == nil || !core.CanPropose() || view.Membership().Epoch != p.consensus.epoch {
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
	batch := p.pool.TakeBatch(maxBatchRequests, maxBatchBytes)
	payload := wire.Marshal(&state.Batch{Proposer: p.peers.self, Time: schema.TimestampOf(p.scheduler.WallTime()), Requests: batch.Requests})
	slot, err := core.Propose(payload)
	if p.succeeded(err) {
		p.proposals[slot%pipelineDepth] = ownProposal{term: p.term, slot: slot, senders: batch.Senders}
		p.proposedAt[slot%pipelineDepth], p.lastActivity = now, now
		spacing := max(p.commitLatency/(pipelineDepth-2), min(p.commitLatency/5, maxBatchingDelay))
		p.nextProposal = now + min(max(spacing, minProposalSpacing), maxProposalSpacing)
		p.consensus.handleReady()
	}
}

// observeCommit measures how long this leader's slots take to commit.
func (p *proposer) observeCommit(seal *schema.Seal) {
	if proposedAt := &p.proposedAt[seal.Slot%pipelineDepth]; *proposedAt != 0 && seal.Proposer == p.peers.self {
		p.commitLatency += (min(p.scheduler.Now()-*proposedAt, time.Second) - p.commitLatency) / 8
		*proposedAt = 0
	}
}

func (p *proposer) observeProposal(batch *preparedBatch) {
	p.highestSlot, p.lastActivity = max(p.highestSlot, batch.slot), p.scheduler.Now()
	p.monitor.ObserveProposal()
	for _, watched := range p.watched {
		if slices.Contains(batch.digests, watched.digest) {
			watched.slot = batch.slot
		}
	}
}

// observeExecution stops timing the requests of a batch, whatever their outcome.
func (p *proposer) observeExecution(digests []schema.Hash) {
	for _, digest := range digests {
		p.pool.Forget(digest)
	}
	p.watched = slices.DeleteFunc(p.watched, func(w *watchedRequest) bool { return slices.Contains(digests, w.digest) })
}

// broadcastWatch has every member, this one included, forward and time requests.
func (p *proposer) broadcastWatch(requests ...*request) {
	message := new(Watch)
	for _, watched := range requests {
		message.Requests = append(message.Requests, watched.encoded)
		p.watch(p.peers.self, watched)
	}
	p.peers.broadcast(message)
}

// receiveWatch times only valid requests, which the state machine's quotas bound.
func (p *proposer) receiveWatch(from schema.MemberID, message *Watch) {
	count := len(message.Requests)
	if p.consensus.core == nil || p.verifyingCount[from]+count > 2*maxWatchedPerPeer {
		return
	}
	if p.verifyingCount == nil {
		p.verifyingCount = map[schema.MemberID]int{}
	}
	p.verifyingCount[from] += count
	genesis := p.chain.GenesisHash()
	var verified []state.VerifiedRequest
	p.scheduler.Go(sched.Urgent, func() { verified = state.VerifyRequests(genesis, message.Requests) }, func() {
		p.verifyingCount[from] -= count
		for i, encoded := range message.Requests {
			p.watch(from, &request{encoded: encoded, digest: sha256.Sum256(encoded), verified: verified[i]})
		}
	})
}

func (p *proposer) watch(origin schema.MemberID, added *request) {
	if added.verified.Refusal != nil {
		return
	}
	originCount := 0
	for _, watched := range p.watched {
		if watched.digest == added.digest {
			return
		}
		if watched.origin == origin && watched.isControl() == added.isControl() {
			originCount++
		}
	}
	if p.consensus.core != nil && originCount < maxWatchedPerPeer && p.isExecutable(added) {
		watched := &watchedRequest{request: added, origin: origin}
		p.watched = append(p.watched, watched)
		p.forwardWatched(watched)
	}
}

// isExecutable reports whether the request would add an entry to the log now.
func (p *proposer) isExecutable(r *request) bool {
	view := p.executor.getView()
	if view.Check(&r.verified) != nil {
		return false
	}
	_, logged := view.FindRequest(&r.verified)
	return !logged
}

func (p *proposer) forwardWatched(watched *watchedRequest) {
	watched.timing = timing{stamp: p.monitor.Stamp()}
	p.forward([][]byte{watched.encoded}, true)
}

func (p *proposer) tick() {
	core, now := p.consensus.core, p.scheduler.Now()
	if p.term.leader == 0 {
		return
	}
	// One slot of slack covers a leader whose committed head is behind this replica's.
	view := p.executor.getView()
	hasRoom := p.highestSlot+1 < p.committer.view.Seal().Slot+pipelineDepth && view.Membership().Epoch == p.term.epoch
	p.monitor.Tick(now, p.consensus.getRoundTrip(), hasRoom)

	p.watched = slices.DeleteFunc(p.watched, func(w *watchedRequest) bool { return p.isOverdue(w.timing) && !p.isExecutable(w.request) })
	for _, watched := range p.watched {
		if p.isOverdue(watched.timing) {
			p.complain("a watched request is overdue")
			p.forwardWatched(watched)
		}
	}
	switch {
	case p.monitor.IsLeaderSlow():
		p.complain("its turnaround is far above the round trip")
	case now > p.lastActivity+2*view.Parameters().HeartbeatInterval()+core.Timeout():
		p.complain("it proposes no heartbeat")
	case p.complaintEnd != 0 && now > p.complaintEnd:
		p.complaintEnd = 0
		core.WithdrawComplaint()
	}
	p.propose()
}

func (p *proposer) complain(reason string) {
	if p.term.leader == p.peers.self {
		return
	}
	if p.complaintEnd == 0 {
		p.logger.Info("complaining about the leader", "leader", p.getLeaderName(), "reason", reason)
	}
	p.complaintEnd = p.scheduler.Now() + complaintDuration
	p.consensus.core.Complain()
}
