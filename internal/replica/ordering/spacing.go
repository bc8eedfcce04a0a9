package ordering

import "time"

const (
	minProposalSpacing, maxProposalSpacing = 2 * time.Millisecond, 60 * time.Millisecond
	// A slot's votes and fsyncs cost more than a few requests do. So only targetDepth slots are in flight,
	// and a cluster that slows down gets fewer of them. See journal/latency-by-stage.md.
	targetDepth = 6
	// maxNetworkSpacing bounds what distance adds, which is no sign of load, while the pipeline has room.
	maxNetworkSpacing = 8 * time.Millisecond
	// A slot costs each member as much as a few hundred requests. So a batch holds back the next one by holdPerRequest for each
	// of its requests, and from 10,000 a second on batches grow until they are maxProposalSpacing apart. See journal/storm-batches.md.
	holdPerRequest = 100 * time.Microsecond
	// holdDivisor leaves most of the members' deadline to consensus.
	holdDivisor = 3
	// A new leader proposes the requests of the stall at once, in batches of a targetDepth-th of them and at least
	// minStallBatch. The oldest are then signed while the others execute. See journal/view-change-latency.md.
	minStallBatch = 200
	// The first of those batches commits after about stallRoundTripCount round trips.
	stallRoundTripCount = 3
)

// computeSpacing returns the time between two proposals that are in flight together.
func computeSpacing(commitLatency, roundTrip time.Duration) time.Duration {
	networkTime := min(2*roundTrip, commitLatency)
	networkSpacing := max(min(networkTime/targetDepth, maxNetworkSpacing), networkTime/(pipelineDepth-2))
	return min(max(networkSpacing+(commitLatency-networkTime)/targetDepth, minProposalSpacing), maxProposalSpacing)
}

// computeHold returns the time after a batch of requestCount requests in which only a watched request causes a proposal.
func computeHold(requestCount int, deadline time.Duration) time.Duration {
	return min(time.Duration(requestCount)*holdPerRequest, maxProposalSpacing, deadline/holdDivisor)
}

// isDrainingStall reports whether this leader has replaced another, and none of its slots has committed.
func (p *Proposer) isDrainingStall() bool {
	return p.term.view > 0 && p.countOwnSlotsInFlight() == p.termSlotCount && !p.expectsEndpointUpdates()
}

// computeBatchLimit returns the largest number of requests in the next batch.
func (p *Proposer) computeBatchLimit() int {
	if p.isDrainingStall() {
		return min(max(minStallBatch, p.pool.Len()/targetDepth), maxBatchRequests)
	}
	return maxBatchRequests
}

// delayNextProposal follows a proposal of requestCount requests. Those of a stall indicate no rate, so they cause no hold.
func (p *Proposer) delayNextProposal(requestCount int) {
	now := p.Scheduler.Now()
	p.nextProposal, p.holdEnd = now+computeSpacing(p.commitLatency, p.Consensus.GetQuorumRoundTrip()), now
	switch {
	case requestCount >= minUnheldRequests && p.pool.Len() >= requestCount: // The next batch is full, so no delay enlarges it.
		p.nextProposal = now
	case !p.isDrainingStall():
		p.holdEnd += computeHold(requestCount, p.monitor.GetDeadline())
	case requestCount >= minStallBatch:
		p.nextProposal = now
	case p.termSlotCount >= targetDepth: // The remaining slots must last until the first has committed.
		p.nextProposal = max(p.nextProposal, now+stallRoundTripCount*p.Consensus.GetMinQuorumRoundTrip()/(pipelineDepth-targetDepth))
	}
}

// getProposalTime returns the earliest time for the next proposal.
func (p *Proposer) getProposalTime(isSlotUndecided bool) (earliest time.Duration) {
	if isSlotUndecided {
		earliest = p.nextProposal
	}
	if p.holdEnd > max(earliest, p.Scheduler.Now()) && !p.pool.HasUrgent() {
		return p.holdEnd
	}
	return earliest
}
