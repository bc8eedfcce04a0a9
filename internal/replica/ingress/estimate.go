package ingress

import (
	"time"
)

// Until it has been measured, the drain rate is assumed low: a client hedges when an estimate is
// missed, and a needless hedge costs a threshold signature.
const (
	initialDrainRate = 250.0 // requests per second
	minDrainRate     = 10.0
	estimateMargin   = 1.5
)

// minBusyWait is the estimate, beyond what distance explains, from which background work yields to requests.
const minBusyWait = 500 * time.Millisecond

// minBacklogLoad is the window of an idle replica, and half of what a relay with a backlog keeps at each replica.
const minBacklogLoad = 256

// A waitEstimator predicts how long a request that arrives now will wait.
type waitEstimator struct {
	// latency is the smoothed time from forwarding to the answer.
	latency time.Duration
	// drainRate is the smoothed rate of answers while a backlog waits. Zero means unmeasured.
	drainRate    float64
	lastProgress time.Duration

	periodStart time.Duration
	answerCount int
}

// resume notes that a request has arrived at an idle replica.
func (e *waitEstimator) resume(now time.Duration) { e.lastProgress = now }

func (e *waitEstimator) observeAnswer(now, forwardedAt time.Duration) {
	e.latency += (now - forwardedAt - e.latency) / 16
	e.lastProgress = now
	e.answerCount++
}

func (e *waitEstimator) sampleDrainRate(now time.Duration, hasBacklog bool) {
	if hasBacklog && now > e.periodStart {
		if e.drainRate == 0 {
			e.drainRate = initialDrainRate
		}
		rate := float64(e.answerCount) / (now - e.periodStart).Seconds()
		e.drainRate = max(e.drainRate+(rate-e.drainRate)/16, minDrainRate)
	}
	e.periodStart, e.answerCount = now, 0
}

// estimateWait takes the number of unanswered requests, and of those that delay no further one.
func (e *waitEstimator) estimateWait(now time.Duration, load, concurrentCount int) time.Duration {
	if load == 0 {
		return time.Duration(estimateMargin * float64(min(e.latency, 100*time.Millisecond)))
	}
	rate := e.drainRate
	if rate == 0 {
		rate = initialDrainRate
	}
	wait := max(e.latency, now-e.lastProgress) + time.Duration(float64(max(0, load-concurrentCount))/rate*float64(time.Second))
	return time.Duration(estimateMargin * float64(wait))
}

// CountLoad returns the number of unanswered requests. Like hasBacklog, it omits those that wait behind
// their own account's limit, since they delay nobody else. Nor does the RSA backlog.
func (f *Frontend) CountLoad() int {
	refusedCount := len(f.unconfirmed) + len(f.confirming)
	return max(0, len(f.submissions)-refusedCount-f.rsaBacklog.total.GetTotal()-f.arrivals.CountThrottled()-f.controlQueue.CountThrottled()-f.queue.CountThrottled())
}

func (f *Frontend) hasBacklog() bool { return f.queue.Len() > f.queue.CountThrottled() }

// IsBusy reports whether background work would delay requests: here, or at the peers for which this
// replica signs. A backlog ends with a full window, about two seconds after its queue is empty.
// It can be true for ever, so no work may wait for it without a bound.
func (f *Frontend) IsBusy() bool {
	return f.hasBacklog() || f.EstimateWait() >= minBusyWait+time.Duration(estimateMargin*float64(f.getNetworkTime()))
}

// HasClusterBacklog is IsBusy, except that it needs minBacklogLoad unanswered requests, here or at over f peers. Fewer do not
// wait for each other, so their latency is that of the network or the disks.
func (f *Frontend) HasClusterBacklog() bool {
	loadedCount := 0
	for _, other := range f.Peers.ListResponsiveMembers() {
		if other.Announced.Load >= minBacklogLoad {
			loadedCount++
		}
	}
	return (f.CountLoad() >= minBacklogLoad || loadedCount > f.GetChain().Latest().MaxFaulty()) && f.IsBusy()
}

// EstimateWait also considers the peers. All replicas share the signing, so in a busy cluster one
// with a short queue has no capacity to spare.
func (f *Frontend) EstimateWait() time.Duration {
	return max(f.EstimateOwnWait(), f.Peers.GetCommonWait())
}

// EstimateOwnWait considers this replica's backlog alone.
func (f *Frontend) EstimateOwnWait() time.Duration {
	concurrentCount := f.windowRequests
	if f.hasBacklog() { // A further request then waits for the window too.
		concurrentCount = 0
	}
	return f.estimator.estimateWait(f.Scheduler.Now(), f.CountLoad(), concurrentCount)
}
