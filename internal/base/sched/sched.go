// Package sched separates protocol logic from goroutines and clocks.
//
// A component is a set of callbacks that run one at a time on an event loop. It reads the time,
// sets timers and moves expensive or blocking work off the loop only through a Scheduler.
// Production uses Loop, and tests and the simulator use Virtual, so both run the same component.
//
// Invariant: a component whose only inputs are its Scheduler, its messages and an injected random
// source, and whose output does not depend on map iteration order, is deterministic under Virtual.
package sched

import "time"

// A Class says how work that leaves the loop competes for processors.
type Class uint8

const (
	// Urgent work starts at once. It is for disk I/O and for computation on the critical path of
	// consensus, control operations and freshness. The caller bounds how much is outstanding.
	Urgent Class = iota
	// Bulk work waits in order for a fixed pool of workers, which leaves room for the loop.
	Bulk
)

// A Scheduler is a component's only access to time and concurrency.
// Now and WallTime are safe for concurrent use; call After and Go from the loop.
type Scheduler interface {
	// Now returns monotonic time since an arbitrary origin. It counts system suspension.
	Now() time.Duration
	// WallTime returns the local clock, which may be wrong and may step.
	WallTime() time.Time
	// After runs callback on the loop once delay has passed.
	After(delay time.Duration, callback func())
	// Go runs work off the loop, then done on the loop. Work must not touch what the loop may
	// modify meanwhile. Done may be nil.
	Go(class Class, work, done func())
}

// Every runs callback on the loop each time interval has passed since its last run.
func Every(scheduler Scheduler, interval time.Duration, callback func()) {
	scheduler.After(interval, func() {
		callback()
		Every(scheduler, interval, callback)
	})
}
