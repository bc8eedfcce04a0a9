package ordering

import (
	"slices"
	"time"

	"github.com/lomafreight/septet/schema"
)

// While endpoints are queued, every slot updates a fixed number of them, however few requests it has. No window of an entry
// replica bounds that work, so the leader bounds the slots above the committed head by their latency. A slow member of the
// quorum then gets fewer slots, with more requests in each. See journal/region-loss.md.
const (
	// minSlotWindow keeps consensus and the stages of execution busy together.
	minSlotWindow, initialSlotWindow = 3, 4
	// targetExecutionDelay is the part of a slot's commit latency that is not due to distance.
	targetExecutionDelay = 250 * time.Millisecond
	// slotWindowGain is below 1, since a change shows only a whole window later.
	slotWindowGain = 0.5
	// A mark of minLargeMark incarnations can queue the endpoints of many slots, which the leader proposes before it executes the mark.
	minLargeMark = 64
	// A batch of minUnheldRequests takes as long as its endpoints, and is not held.
	minUnheldRequests = 1024
)

// A slotWindow is the number of slots that may be in flight while endpoints are queued. The zero value is the initial one.
type slotWindow struct{ growth float64 }

func (w *slotWindow) getSize() int { return int(initialSlotWindow + w.growth) }

// observeCommit takes the time from a slot's proposal to its committed head.
func (w *slotWindow) observeCommit(latency, roundTrip time.Duration) {
	target := roundTrip*5/2 + targetExecutionDelay
	w.growth += slotWindowGain * max(1-float64(latency)/float64(target), -1)
	w.growth = min(max(w.growth, minSlotWindow-initialSlotWindow), pipelineDepth-initialSlotWindow)
}

// getSpacing spreads the window over commitLatency, and leaves it to the window to limit the rate.
func (w *slotWindow) getSpacing(commitLatency time.Duration) time.Duration {
	return commitLatency / time.Duration(w.getSize()+1)
}

// containsLargeMark ignores a mark that is not executable, which a faulty member could forward at will.
func (p *Proposer) containsLargeMark(batch *Batch) bool {
	return batch.err == nil && slices.ContainsFunc(batch.requests, func(r *Request) bool {
		if r.Verified.Refusal != nil {
			return false
		}
		mark, isMark := r.Verified.Operation.(*schema.MarkIncarnationsDown)
		return isMark && mark.Poll.Indexes.Len() >= minLargeMark && p.isTimed(r)
	})
}

// expectsEndpointUpdates reports whether the next slot probably uses its whole budget of endpoints.
func (p *Proposer) expectsEndpointUpdates() bool {
	return p.largeMarkSlot > p.Executor.GetSlot() || p.Executor.GetView().HasQueuedEndpoints()
}

// countOwnSlotsInFlight omits the slots before this leader's term. Those of a recovery's padding commit only with its first batch.
func (p *Proposer) countOwnSlotsInFlight() int {
	nextSlot := p.Consensus.core.NextSlot()
	return min(p.termSlotCount, int(nextSlot-min(nextSlot, p.Committer.GetView().Seal().Slot+1)))
}

// isHeldForEndpoints reports whether the slotWindow delays the next proposal. Tick tries again.
func (p *Proposer) isHeldForEndpoints() bool {
	if !p.expectsEndpointUpdates() {
		p.slotWindow = slotWindow{}
		return false
	}
	isFull := p.countOwnSlotsInFlight() >= p.slotWindow.getSize()
	return p.pool.Len() < minUnheldRequests && (isFull || p.Scheduler.Now() < p.lastActivity+p.slotWindow.getSpacing(p.commitLatency))
}
