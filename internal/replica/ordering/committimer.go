package ordering

import (
	"time"

	"github.com/lomafreight/septet/internal/base/histogram"
)

// A commitTimer holds the arrival times of the proposals above the committed head, by slot.
type commitTimer [2 * pipelineDepth]struct {
	slot      uint64
	arrivedAt time.Duration
}

func (t *commitTimer) start(slot uint64, now time.Duration) {
	timer := &t[slot%uint64(len(t))]
	timer.slot, timer.arrivedAt = slot, now
}

// stop adds the proposals up to committedSlot to durations.
func (t *commitTimer) stop(committedSlot uint64, now time.Duration, durations *histogram.Histogram) {
	for index := range t {
		if timer := &t[index]; timer.slot != 0 && timer.slot <= committedSlot {
			durations.Observe(now - timer.arrivedAt)
			timer.slot = 0
		}
	}
}
