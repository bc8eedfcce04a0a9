package sched

import "time"

// Virtual is a single-threaded Scheduler in virtual time. Events run in order of their deadline,
// then in the order of their creation.
type Virtual struct {
	// Origin is the wall time at which Now is zero.
	Origin time.Time

	now    time.Duration
	timers timerQueue
}

// Now implements Scheduler.
func (v *Virtual) Now() time.Duration { return v.now }

// WallTime implements Scheduler.
func (v *Virtual) WallTime() time.Time { return v.Origin.Add(v.now) }

// After implements Scheduler.
func (v *Virtual) After(delay time.Duration, callback func()) {
	v.timers.push(v.now+max(delay, 0), callback)
}

// Go implements Scheduler. Work takes no virtual time.
func (v *Virtual) Go(_ Class, work, done func()) {
	v.After(0, func() {
		work()
		if done != nil {
			v.After(0, done)
		}
	})
}

// RunUntil runs events until condition holds, which it reports, or until timeout has passed.
func (v *Virtual) RunUntil(timeout time.Duration, condition func() bool) bool {
	deadline := v.now + timeout
	for !condition() {
		if !v.timers.hasDue(deadline) {
			v.now = deadline
			return false
		}
		next := v.timers.pop()
		v.now = next.deadline
		next.callback()
	}
	return true
}

// RunFor runs the events of the next duration.
func (v *Virtual) RunFor(duration time.Duration) {
	v.RunUntil(duration, func() bool { return false })
}
