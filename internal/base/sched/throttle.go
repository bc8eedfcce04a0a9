package sched

import (
	"sync/atomic"
	"time"
)

// A throttled job sleeps pauseFactor times as long as its last step took, and at most maxPause.
const pauseFactor, maxPause = 9, 200 * time.Millisecond

// throttleTimeout ends a throttle that is not set again. A Loop that has stopped waits for its jobs, and sets nothing.
const throttleTimeout = 2 * time.Second

// A Throttle slows a long job off the loop, so that one which has started at an idle moment yields to a backlog that
// arrives later. It never stops the job, which may hold a lock. The zero value is off. See journal/overload.md.
type Throttle struct{ expiresAt atomic.Pointer[time.Time] }

// Set turns t off, or on for throttleTimeout. It is safe for concurrent use.
func (t *Throttle) Set(isOn bool) {
	var expiresAt *time.Time
	if isOn {
		expiresAt = new(time.Now().Add(throttleTimeout))
	}
	t.expiresAt.Store(expiresAt)
}

// StartJob returns the function that the job calls after each of its steps.
func (t *Throttle) StartJob() (pause func()) {
	stepStart := time.Now()
	return func() {
		if expiresAt := t.expiresAt.Load(); expiresAt != nil && time.Now().Before(*expiresAt) {
			time.Sleep(min(pauseFactor*time.Since(stepStart), maxPause))
		}
		stepStart = time.Now()
	}
}
