package issuer

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/lomafreight/septet/schema"
)

const (
	// latencyHalfLife is how fast a latency estimate decays without samples. The decay rotates signer
	// sets among equal members and gives a slow member another trial, later the slower it was.
	latencyHalfLife = 2 * time.Second
	// refusalLatency is the latency sample that a refusal counts as.
	refusalLatency = 500 * time.Millisecond
	// targetLatency is the delay expected for each target that a member has yet to answer.
	targetLatency = 100 * time.Microsecond
	// distrustDuration is how long a member that provably lied is the last choice.
	distrustDuration = 10 * time.Minute
	// lastChoiceCost exceeds every latency estimate.
	lastChoiceCost = 2 * maxSessionTimeout
)

// A peer is what a coordinator knows about one member, itself included. It outlives sharings.
type peer struct {
	id              schema.MemberID
	disconnected    bool
	distrustedUntil time.Duration
	minRoundTrip    time.Duration // zero if unknown
}

// A peerLane is a coordinator's state for one lane to one member of the active sharing.
type peerLane struct {
	*peer
	pool commitmentPool

	latency   time.Duration // estimate at sampledAt
	sampledAt time.Duration

	unanswered        []*session // oldest first
	unansweredTargets int
}

func (p *peer) recordRoundTrip(sample time.Duration) {
	if p.minRoundTrip == 0 || sample < p.minRoundTrip {
		p.minRoundTrip = max(sample, 1)
	}
}

// estimateLatency decays the estimate in integer arithmetic, linearly within each half-life.
func (p *peerLane) estimateLatency(now time.Duration) time.Duration {
	age := now - p.sampledAt
	latency := min(p.latency, maxSessionTimeout) >> (age / latencyHalfLife)
	return latency - latency*(age%latencyHalfLife)/(2*latencyHalfLife)
}

// recordLatency moves the estimate toward sample, faster upward than downward.
func (p *peerLane) recordLatency(now, sample time.Duration) {
	latency := max(p.estimateLatency(now), p.minRoundTrip)
	if sample > latency {
		latency += (sample - latency) / 2
	} else {
		latency -= (latency - sample) / 4
	}
	p.latency, p.sampledAt = latency, now
}

// estimateCost returns the expected delay of a session with targetCount targets at this member.
func (p *peerLane) estimateCost(now time.Duration, targetCount int) time.Duration {
	cost := p.estimateLatency(now)
	if len(p.unanswered) > 0 {
		cost = max(cost, now-p.unanswered[0].startedAt)
	}
	cost += time.Duration(p.unansweredTargets)*targetLatency + p.pool.measureShortage(now, targetCount)
	if p.disconnected || now < p.distrustedUntil {
		cost += lastChoiceCost
	}
	return cost
}

// selectSigners returns the cheapest threshold of members for targetCount targets, in ascending
// order and without those that isExcluded reports. It returns nil if there are too few, or if one
// of them lacks commitments: the members with commitments to spare are those that were avoided.
func (l *coordinatorLane) selectSigners(now time.Duration, targetCount int, isExcluded func(*peerLane) bool) []*peerLane {
	type candidate struct {
		*peerLane
		cost time.Duration
	}
	candidates := make([]candidate, 0, len(l.members))
	for _, member := range l.members {
		switch {
		case member.id == l.config.Self:
			// The coordinator computes the group commitment anyway, so its own share is almost free.
			candidates = append(candidates, candidate{member, math.MinInt64})
		case !isExcluded(member):
			candidates = append(candidates, candidate{member, member.estimateCost(now, targetCount)})
		}
	}
	threshold := int(l.sharing.group.Threshold)
	if len(candidates) < threshold {
		return nil
	}
	slices.SortStableFunc(candidates, func(a, b candidate) int { return cmp.Compare(a.cost, b.cost) })
	signers := make([]*peerLane, threshold)
	for i := range signers {
		if signers[i] = candidates[i].peerLane; len(signers[i].pool.commitments) < targetCount {
			return nil
		}
	}
	slices.SortFunc(signers, func(a, b *peerLane) int { return cmp.Compare(a.id, b.id) })
	return signers
}

// computeHedgeTimeout derives the timeout from the slowest member of the fastest signer set. The
// correct members form a set, so faulty members cannot raise it, whereas overload does.
func (l *coordinatorLane) computeHedgeTimeout(now time.Duration) time.Duration {
	latencies := make([]time.Duration, len(l.members))
	for i, member := range l.members {
		switch {
		case member.id == l.config.Self:
		case member.minRoundTrip == 0:
			latencies[i] = maxHedgeTimeout
		default:
			latencies[i] = max(member.estimateLatency(now), member.minRoundTrip)
		}
	}
	slices.Sort(latencies)
	expected := latencies[min(int(l.sharing.group.Threshold), len(latencies))-1]
	return min(2*expected+hedgeMargin, maxHedgeTimeout)
}

// SetPeerConnected is a hint that the channel to member has come up or gone down. Members are
// presumed connected at first.
func (i *Issuer) SetPeerConnected(member schema.MemberID, connected bool) {
	peer := i.coordinator.getPeer(member)
	reconnected := connected && peer.disconnected
	peer.disconnected = !connected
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
			state.latency = 0
		case connected: // a request may have preceded the first connection
			state.pool.requestedCount = 0
		default:
			for len(state.unanswered) > 0 {
				lane.failSigner(state.unanswered[0], state)
			}
		}
		lane.scheduleDispatch()
	}
}
