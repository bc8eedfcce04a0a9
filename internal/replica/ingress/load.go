package ingress

import (
	"time"

	"github.com/lomafreight/septet/internal/consensus/admission"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
)

// A load is light while it leaves processor time for hedges and early signatures. Distance alone keeps requests in progress
// for three round trips, so the limit is a count plus a rate over that time. See journal/distant-regions.md.
const (
	// minLightLoad is what one replica collects in a stall of 400 ms at 270 requests a second.
	minLightLoad           = 64
	lightRequestsPerSecond = 4000
	roundTripsPerRequest   = 3
	// The endpoints of maxLightWithdrawal hosts that go down together, as in a region's loss, need that time. See journal/region-loss.md.
	maxLightWithdrawal = 256
	// A backlog takes more round trips, for its bundles and for the second round of its signatures.
	roundTripsToExecution, roundTripsToAnswer = 4, 6
	// It moves in batches, each of which waits for the slowest member of a quorum. So a window holds transitHeadroom
	// times what is in transit, or that member idles between them.
	transitHeadroom = 3
	// That applies from fullHeadroomRate answers a second. A replica that stays far below it lacks processor time,
	// and a larger window would only hold requests where none is overtaken or dropped.
	fullHeadroomRate = 2000
	// Beside many accounts with few requests, those with backlogs share this fraction of that rate.
	bulkTransitDivisor = 2
	// maxCountedLoad bounds what a backlog adds to the deadline of the leader monitor.
	maxCountedLoad      = 512
	maxCountedRoundTrip = 150 * time.Millisecond
	// The requests of a stall are answered within stallDrainTime and the network's time.
	stallDrainTime = 100 * time.Millisecond
)

// countInTransit returns how many requests distance keeps in progress at lightRequestsPerSecond.
func (f *Frontend) countInTransit() int {
	return int(f.getNetworkTime() * lightRequestsPerSecond / time.Second)
}

// countUnexecutedInTransit returns how many unexecuted requests distance calls for, at the rate of this replica's answers.
// See journal/burst-windows.md.
func (f *Frontend) countUnexecutedInTransit() int {
	return max(f.countInTransit(), int(f.windowLimit.GetAnswerRate()*f.computeBacklogTime(roundTripsToExecution).Seconds()))
}

// computeBacklogTime returns what a window allows for roundTripCount round trips. An overload lengthens the measured
// ones, and must not enlarge the window that causes it.
func (f *Frontend) computeBacklogTime(roundTripCount int) time.Duration {
	headroom := min(max(transitHeadroom*f.windowLimit.GetAnswerRate()/fullHeadroomRate, 1), transitHeadroom)
	return time.Duration(headroom * float64(roundTripCount) * float64(min(f.GetMinRoundTrip(), maxCountedRoundTrip)))
}

// getNetworkTime returns the part of a request's latency that is due to distance.
func (f *Frontend) getNetworkTime() time.Duration {
	return roundTripsPerRequest * min(f.GetRoundTrip(), maxCountedRoundTrip)
}

// isLoadLight reports whether this replica takes hedges and signs early. Distance explains no request outside the window.
func (f *Frontend) isLoadLight() bool {
	return f.CountLoad()-min(f.windowRequests, f.countInTransit())-f.countStalled() < minLightLoad &&
		f.Executor.CountWithdrawingHosts() < maxLightWithdrawal
}

// countStalled returns how many requests a recent pause of the answers explains.
func (f *Frontend) countStalled() int {
	if now := f.Scheduler.Now(); f.CountLoad() > 0 {
		f.stall.Update(now, now-f.estimator.lastProgress, stallDrainTime+f.getNetworkTime(), f.windowLimit.GetAnswerRate())
	}
	return f.stall.GetCount()
}

// CountQueued returns the number of requests that lengthen the deadline of the leader monitor. Beyond minLightLoad,
// half of countInTransit waits for no processor.
func (f *Frontend) CountQueued() int {
	load := f.CountLoad()
	return min(max(load-min(f.windowRequests, f.countInTransit()/2), min(load, minLightLoad)), maxCountedLoad)
}

// CountUnqueued returns the number of requests in progress that CountQueued omits.
func (f *Frontend) CountUnqueued() int { return f.CountLoad() - f.CountQueued() }

// checkHedge declines an optional request, except at a light load. The load is that of this replica's own
// queue, which no other member controls. See journal/calling-policy.md. It omits throttled accounts, so the
// caller's own queue counts too, unless a refusal would make a relay hold back the hedges of its other hosts.
func (f *Frontend) checkHedge(payer admission.Payer) *schema.Refusal {
	if !f.isLoadLight() || payer.Relay == "" && f.queue.CountQueued(payer.Account) >= minLightLoad {
		return protocol.RefuseFor(f.EstimateOwnWait()/4, schema.Overloaded, "%s takes no hedge with %d requests in progress", f.Name, f.CountLoad())
	}
	return nil
}
