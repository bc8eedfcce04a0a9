package issuer

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/lomafreight/septet/schema"
)

const (
	// estimateHalfLife is how fast an estimate decays without samples. The decay rotates signer
	// sets among equal members and gives a slow member another probe, later the slower it was.
	estimateHalfLife = 2 * time.Second
	// latenessHalfLife is longer, because at a light load a probe gains nothing.
	latenessHalfLife = time.Minute
	// toleranceFactor is how many times the delays of a correct member another may cause before it loses its rank.
	toleranceFactor = 2
	// refusalPenalty is the latency that a refusal counts as when signers are ranked.
	refusalPenalty = 500 * time.Millisecond
	// penaltyResetInterval is how often a reconnection, which may be a restart, clears the estimates.
	penaltyResetInterval = time.Minute
	// unknownRoundTrip is assumed for a member that has not responded yet.
	unknownRoundTrip = 50 * time.Millisecond
	// targetLatency is the delay expected for each target that a member has yet to answer. A full window of
	// them must cost less than refusalPenalty.
	targetLatency = 50 * time.Microsecond
	// distrustDuration is how long a member that provably lied is the last choice.
	distrustDuration = 10 * time.Minute
	// lastChoiceCost exceeds every latency estimate.
	lastChoiceCost = 2 * sessionTimeout
)

// A peer is what a coordinator knows about one member, itself included. It outlives sharings.
type peer struct {
	id               schema.MemberID
	disconnected     bool
	distrustedUntil  time.Duration
	nextPenaltyReset time.Duration
	minRoundTrip     time.Duration // zero if unknown
	// usualLag is how long after this replica the member reports an entry. MinLag is the recent minimum of that,
	// and pauses sums the delays beyond it and a margin.
	minLag           time.Duration
	usualLag, pauses peakEstimate
	executedSize     int64 // the largest size of its log that it has reported
}

// A peerLane is a coordinator's state for one lane to one member of the active sharing.
type peerLane struct {
	*peer
	pool commitmentPool

	latency peakEstimate // of responses with shares
	penalty peakEstimate // for refusals and timeouts, which say nothing about how long shares take
	// shareDelay is how long after the member's report of their targets the shares of an early session arrive.
	shareDelay peakEstimate
	// lateness sums the delays beyond the timeout that the member has caused at a light load. A liar is chosen
	// only while its sum is below that of a correct member, which bounds the requests that it can delay.
	lateness peakEstimate

	unanswered        []*session // oldest first
	unansweredTargets int
	// lastAnsweredNumber is the greatest number of a session that the member has answered.
	lastAnsweredNumber uint64
	// These are as of the latest detectStalls. An absent member's log has lagged for a whole hedge timeout.
	isStalled, isAbsent bool
}

func (p *peer) recordRoundTrip(sample time.Duration) {
	if p.minRoundTrip == 0 || sample < p.minRoundTrip {
		p.minRoundTrip = max(sample, 1)
	}
}

// A peakEstimate rises at once to a larger sample, follows smaller ones gradually, and decays.
type peakEstimate struct{ halfLife, value, sampledAt time.Duration }

// get applies the decay in integer arithmetic, linearly within each half-life.
func (e *peakEstimate) get(now time.Duration) time.Duration {
	age := now - e.sampledAt
	value := e.value >> (age / e.halfLife)
	fraction := int64(age % e.halfLife << 16 / e.halfLife) // in 65,536ths
	return value - time.Duration(int64(value)*fraction>>17)
}

func (e *peakEstimate) record(now, sample time.Duration) {
	sample = min(sample, sessionTimeout)
	e.value, e.sampledAt = max(sample, (3*e.get(now)+sample)/4), now
}

// estimateLatency returns the recent response time, or the age of an unanswered session if greater. For an early
// session the member's reports keep that current while it is no signer, so a pause is soon forgotten and a distance is not.
func (p *peerLane) estimateLatency(now time.Duration, isEarly bool) time.Duration {
	latency := p.latency.get(now)
	if isEarly && p.executedSize > 0 {
		latency = p.usualLag.get(now) + p.shareDelay.get(now)
	}
	for _, s := range p.unanswered {
		if !s.awaitsTargets {
			return max(latency, now-s.startedAt)
		}
	}
	return latency
}

// estimateCost ranks the member for a session of targetCount targets. Lower is better.
func (p *peerLane) estimateCost(now, hedgeTimeout time.Duration, targetCount int, isEarly bool) time.Duration {
	shortage := p.pool.measureShortage(now, targetCount)
	cost := max(p.estimateLatency(now, isEarly), p.penalty.get(now)) + time.Duration(p.unansweredTargets)*targetLatency + shortage
	if p.isStalled {
		cost += stallCost
	}
	if shortage > hedgeTimeout || p.isAbsent {
		cost += lastChoiceCost
	}
	if p.disconnected || now < p.distrustedUntil {
		cost += 2 * lastChoiceCost
	}
	return cost
}

// selectSigners returns the cheapest threshold of members for targetCount targets, in ascending
// order and without those that isExcluded reports. It returns nil if there are too few, or if one
// of them lacks commitments: the members with commitments to spare are those that were avoided.
func (l *coordinatorLane) selectSigners(now time.Duration, targetCount int, isEarly bool, isExcluded func(*peerLane) bool) []*peerLane {
	type candidate struct {
		*peerLane
		cost time.Duration
	}
	toleratedLateness := l.computeTolerance(func(member *peerLane) time.Duration { return member.lateness.get(now) })
	toleratedPauses := l.computeTolerance(func(member *peerLane) time.Duration { return member.pauses.get(now) })
	// A few pauses fall between a report and the shares.
	toleratedLateness = max(toleratedLateness, toleratedPauses/4)
	candidates := make([]candidate, 0, len(l.members))
	for i := range l.members {
		// Each coordinator breaks ties in its own order, or all would load the same members first.
		switch member := l.members[(i+int(l.config.Self))%len(l.members)]; {
		case member.id == l.config.Self:
			// The coordinator computes the group commitment anyway, so its own share is almost free.
			candidates = append(candidates, candidate{member, math.MinInt64})
		case !isExcluded(member):
			cost := member.estimateCost(now, l.hedgeTimeout, targetCount, isEarly)
			if !l.isBusy() { // a backlog needs every member's processors
				cost += max(member.lateness.get(now)-toleratedLateness, 0) + max(member.pauses.get(now)-toleratedPauses, 0)
			}
			candidates = append(candidates, candidate{member, cost})
		}
	}
	threshold := int(l.sharing.group.Threshold)
	if len(candidates) < threshold {
		return nil
	}
	slices.SortStableFunc(candidates, func(a, b candidate) int { return cmp.Compare(a.cost, b.cost) })
	signers := make([]*peerLane, threshold)
	for i := range signers {
		signers[i] = candidates[i].peerLane
		if signers[i].pool.count < targetCount {
			return nil
		}
	}
	slices.SortFunc(signers, func(a, b *peerLane) int { return cmp.Compare(a.id, b.id) })
	return signers
}

// computeTolerance returns how much of a sum of delays does not count against a member: a multiple of the most in the best
// signer set, which faulty members cannot raise. On noisy machines all have some, and its differences would outweigh any distance.
func (l *coordinatorLane) computeTolerance(getSum func(*peerLane) time.Duration) time.Duration {
	sums := make([]time.Duration, len(l.members))
	for i, member := range l.members {
		sums[i] = getSum(member)
	}
	slices.Sort(sums)
	return toleranceFactor * sums[min(int(l.sharing.group.Threshold), len(sums))-1]
}

// computeHedgeTimeouts derives the timeouts from the slowest member of the fastest signer set. The
// correct members form a set, so faulty members cannot raise them. Overload raises timeout. An early
// session takes half a round trip, or a whole one if its coordinator executes a message delay before the signers.
func (l *coordinatorLane) computeHedgeTimeouts(now time.Duration) (timeout, earlyHedgeTimeout, roundTrip time.Duration) {
	var ownLatency time.Duration
	latencies, roundTrips := make([]time.Duration, len(l.members)), make([]time.Duration, len(l.members))
	for i, member := range l.members {
		if member.id == l.config.Self {
			ownLatency = member.latency.get(now)
			continue
		}
		roundTrips[i] = cmp.Or(member.minRoundTrip, unknownRoundTrip)
		latencies[i] = max(member.latency.get(now), roundTrips[i])
		// Silence suggests overload if the member has a backlog, and otherwise a lost message.
		if member.unansweredTargets >= smallBatchSize {
			latencies[i] = max(latencies[i], member.estimateLatency(now, false))
		}
	}
	slices.Sort(latencies)
	slices.Sort(roundTrips)
	slowestIndex := min(int(l.sharing.group.Threshold), len(latencies)) - 1
	expected := max(ownLatency, latencies[slowestIndex])
	if l.isBusy() {
		expected *= busyHedgeFactor
	}
	roundTrip = roundTrips[slowestIndex]
	return 2*expected + hedgeMargin, max(min(expected+roundTrip/4, 2*roundTrip), hedgeMargin), roundTrip
}

// AvoidSigner keeps a member that has failed in another role out of the interactive sessions for a few seconds.
func (i *Issuer) AvoidSigner(member schema.MemberID) {
	lane := i.coordinator.lanes[InteractiveLane]
	if state := lane.findMember(member); state != nil {
		state.penalty.record(i.config.Scheduler.Now(), lane.hedgeTimeout)
	}
}

// SetPeerConnected is a hint that the channel to member has come up or gone down. Members are
// presumed connected at first.
func (i *Issuer) SetPeerConnected(member schema.MemberID, connected bool) {
	peer := i.coordinator.getPeer(member)
	reconnected := connected && peer.disconnected
	peer.disconnected = !connected
	// If every reconnection cleared the estimates, a liar could stay the first choice by reconnecting.
	now := i.config.Scheduler.Now()
	clearsPenalty := reconnected && now >= peer.nextPenaltyReset
	if clearsPenalty {
		peer.nextPenaltyReset = now + penaltyResetInterval
		peer.executedSize = 0 // an admin recovery may have shortened its log
	}
	if reconnected {
		peer.minRoundTrip = 0
	}
	for _, lane := range i.coordinator.lanes {
		state := lane.findMember(member)
		switch {
		case state == nil:
			continue
		case reconnected: // it may have restarted
			state.pool.reset()
			if clearsPenalty {
				state.latency.value, state.penalty.value = 0, 0
			}
		case connected: // a request may have preceded the first connection
			state.pool.requestedCount = 0
		default:
			for len(state.unanswered) > 0 {
				state.penalty.record(now, refusalPenalty)
				lane.failSigner(state.unanswered[0], state)
			}
		}
		lane.scheduleDispatch()
	}
}
