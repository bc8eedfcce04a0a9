package sched

import (
	"sync/atomic"
	"time"
)

// A throttled job sleeps pauseFactor times as long as its last step took, and at most maxPause.
const pauseFactor, maxPause = 9, 200 * time.Millisecond

// A Throttle slows a long job off the loop, so that one which has started at an idle moment yields to a backlog that
// arrives later. It never stops the job, which may hold a lock. The zero value is off. See journal/overload.md.
type Throttle struct{ isOn atomic.Bool }

// Set is safe for concurrent use.
func (t *Throttle) Set(isOn bool) { t.isOn.Store(isOn) }

// StartJob returns the function that the job calls after each of its steps.
func (t *Throttle) StartJob() (pause func()) {
	stepStart := time.Now()
	return func() {
		if t.isOn.Load() {
			time.Sleep(min(pauseFactor*time.Since(stepStart), maxPause))
		}
		stepStart = time.Now()
	}
}
