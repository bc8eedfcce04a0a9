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
	// maxUnansweredRequests lets as many await their signatures as await execution.
	maxUnansweredRequests = 2 * MaxWindowCost
)

// A WindowLimit sizes an entry replica's window by the rate of its answers. More would only wait where priorities no
// longer apply, and where no request is dropped when its callers have gone. See journal/overload.md. Times are those of a
// sched.Scheduler, and the zero value is ready to use.
type WindowLimit struct {
	// baseReduction is in half requests.
	baseReduction int
	// recentCount is that of the answers up to countedAt. It decays with the time constant period.
	recentCount       float64
	countedAt, period time.Duration
}

// Get returns how many requests the window may hold.
func (w *WindowLimit) Get(now time.Duration) int {
	return min(maxBaseRequests-w.baseReduction/2+int(w.getRecentCount(now)), maxUnansweredRequests)
}

func (w *WindowLimit) getRecentCount(now time.Duration) float64 {
	period := max(w.period, queueingTime)
	return w.recentCount * float64(period) / float64(period+now-w.countedAt)
}

// ObserveAnswer takes one request's time in the window, of which networkTime is due to distance.
func (w *WindowLimit) ObserveAnswer(now, latency, networkTime time.Duration) {
	// A late answer counts less. Otherwise a window whose answers all come at once would replace itself at any size.
	period := queueingTime + networkTime
	w.recentCount, w.countedAt, w.period = w.getRecentCount(now)+float64(period)/float64(max(latency, period)), now, period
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
