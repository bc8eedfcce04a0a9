package admission

import "time"

const (
	minWindowRequests     = 16
	initialWindowRequests = 256
	// maxUnansweredRequests lets as many await their signatures as await execution.
	maxUnansweredRequests = 2 * WindowRequests
	// targetLatency is the time in the window above which it shrinks, and severeLatency that above
	// which signing sessions time out. The latency can overshoot to twice the target.
	targetLatency = 1800 * time.Millisecond
	severeLatency = 4 * time.Second
)

// A WindowLimit sizes an entry replica's window to about two seconds of the cluster's work, up to
// maxUnansweredRequests. More would only wait where priorities no longer apply, and on slow machines it
// would time out there after its signatures have been paid for (journal/adaptive-window.md).
// The zero value is ready to use.
type WindowLimit struct {
	// adjustment is the difference from the initial limit, in half requests.
	adjustment int
}

// Get returns how many requests the window may hold.
func (w *WindowLimit) Get() int { return initialWindowRequests + w.adjustment/2 }

// GetAtDistance is Get with room for the transitCount requests that long round trips alone keep in the window. That
// room shrinks with a limit that late answers have lowered.
func (w *WindowLimit) GetAtDistance(transitCount int) int {
	return min(w.Get()+transitCount*min(w.Get(), initialWindowRequests)/initialWindowRequests, maxUnansweredRequests)
}

// ObserveAnswer adapts the limit to one request's time in the window. A full window of timely
// answers doubles or quadruples it if a backlog waits, and a full window of late ones halves it.
func (w *WindowLimit) ObserveAnswer(latency time.Duration, hasBacklog bool) {
	switch {
	case latency > severeLatency:
		w.adjustment -= 2
	case latency > targetLatency:
		w.adjustment--
	case hasBacklog && latency < targetLatency/4:
		w.adjustment += 6
	case hasBacklog:
		w.adjustment += 2
	}
	w.adjustment = min(max(w.adjustment, 2*(minWindowRequests-initialWindowRequests)), 2*(maxUnansweredRequests-initialWindowRequests))
}
