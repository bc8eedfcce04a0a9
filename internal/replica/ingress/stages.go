package ingress

import (
	"time"

	"github.com/lomafreight/septet/internal/base/statetimer"
)

// The stages of a request at its entry replica, in order.
const (
	stageQueue = iota
	stageProposal
	stageDecision
	stageExecution
	stageSignature
	stageHead
	stageCount
)

// StageNames says what a request waits for in each stage. The last one also covers the assembly of the reply.
var StageNames = [stageCount]string{"queue", "proposal", "decision", "execution", "signature", "head"}

// StageDurations has an element for each of StageNames.
type StageDurations [stageCount]time.Duration

// addRequest takes the times at which the stages of a request have ended. A stage that it has skipped has the time 0.
func (d *StageDurations) addRequest(arrivedAt time.Duration, stageEnds *StageDurations) {
	start := arrivedAt
	for stage, end := range stageEnds {
		if end > start {
			d[stage], start = d[stage]+end-start, end
		}
	}
}

// These name what keeps queued requests out of the window, unless the queue is empty.
const (
	limitedByUnexecuted = "unexecuted_limit"
	limitedByCost       = "cost_limit"
	limitedByUnanswered = "unanswered_limit"
	limitedByAccounts   = "account_limit"
)

// GetWindowTimes returns for how long each limit has kept queued requests out of the window.
func (f *Frontend) GetWindowTimes() statetimer.Totals {
	return f.windowTimer.GetTotals(f.Scheduler.Now())
}
