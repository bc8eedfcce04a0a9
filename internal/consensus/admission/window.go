package admission

import "time"

const (
	// The base of a window is all that an idle replica may forward. It shrinks on a cluster that needs longer than
	// targetLatency for that, and faster above severeLatency, where signing sessions time out.
	minBaseRequests, maxBaseRequests = 16, 256
	targetLatency                    = 1500 * time.Millisecond
	severeLatency                    = 4 * time.Second
	// queueingTime is how much of the cluster's work the rest of a window holds, beyond the network's delay.
	queueingTime = 500 * time.Millisecond
	// An answer counts twice if it takes at most growthFactor/(growthFactor+1) of the time that the window allows.
	growthFactor = 3
	// maxUnansweredRequests lets as many await their signatures as await execution.
	maxUnansweredRequests = 2 * MaxWindowCost
)

// A WindowLimit sizes an entry replica's window by the rate of its answers. More would only wait where priorities no
// longer apply, and where no request is dropped when its callers have gone. See journal/overload.md. Times are those of a
// sched.Scheduler, and the zero value is ready to use.
type WindowLimit struct {
	// baseReduction is in half requests.
	baseReduction int
	// recentCount is that of the answers up to countedAt, and growth what the early ones add. Both decay with the time constant period.
	recentCount, growth float64
	countedAt, period   time.Duration
}

// Get returns how many requests the window may hold.
func (w *WindowLimit) Get(now time.Duration) int {
	return min(maxBaseRequests-w.baseReduction/2+int((w.recentCount+w.growth)*w.getDecay(now)), maxUnansweredRequests)
}

func (w *WindowLimit) getDecay(now time.Duration) float64 {
	period := max(w.period, queueingTime)
	return float64(period) / float64(period+now-w.countedAt)
}

// ObserveAnswer takes one request's time in the window, of which networkTime is due to distance.
func (w *WindowLimit) ObserveAnswer(now, latency, networkTime time.Duration) {
	// A late answer counts less. Otherwise a window whose answers all come at once would replace itself at any size.
	// An early one counts more, or the window would grow ever more slowly as distance brings the latency near period.
	period, decay := queueingTime+networkTime, w.getDecay(now)
	earliness := float64(period) / float64(max(latency, 1))
	w.recentCount, w.countedAt, w.period = w.recentCount*decay+min(earliness, 1), now, period
	w.growth = min(w.growth*decay+min(max(growthFactor*(earliness-1), 0), 1), max(maxUnansweredRequests-w.recentCount, 0))
	switch {
	case latency > severeLatency:
		w.baseReduction += 2
	case latency > targetLatency+networkTime:
		w.baseReduction++
	default:
		w.baseReduction--
	}
	w.baseReduction = min(max(w.baseReduction, 0), 2*(maxBaseRequests-minBaseRequests))
}

// GetAnswerRate returns the number of answers in a second, as of the last one.
func (w *WindowLimit) GetAnswerRate() float64 {
	return w.recentCount / max(w.period, queueingTime).Seconds()
}
