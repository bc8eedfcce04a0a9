package sched

import (
	"context"
	"time"
)

// A Scope is the loop's context.Context: it cancels an operation and all that the operation has started.
// Use it only on the loop. A parent retains a child until either is cancelled, so close each child.
type Scope struct {
	scheduler Scheduler
	cause     error
	// deadline is a time of Scheduler.Now, if hasDeadline is set.
	deadline    time.Duration
	hasDeadline bool
	// isDeadlineFinal is set if deadline is that of a WithExpectedTimeout.
	isDeadlineFinal bool
	cancellation    Event[error]
	// link is the element of the parent's cancellation.
	link subscription[error]
}

// NewScope returns a root, which ends only when it is cancelled.
func NewScope(scheduler Scheduler) *Scope { return &Scope{scheduler: scheduler} }

// NewChild returns a Scope that is cancelled with s, and with the same cause.
func (s *Scope) NewChild() *Scope {
	child := &Scope{scheduler: s.scheduler, cause: s.cause, deadline: s.deadline, hasDeadline: s.hasDeadline, isDeadlineFinal: s.isDeadlineFinal}
	if s.cause == nil {
		s.cancellation.add(&child.link, child)
	}
	return child
}

// WithTimeout returns a child that is cancelled with context.DeadlineExceeded after timeout.
func (s *Scope) WithTimeout(timeout time.Duration) *Scope {
	child := s.withDeadline(timeout, false)
	child.After(timeout, func() { child.Cancel(context.DeadlineExceeded) })
	return child
}

// WithIdleTimeout is WithTimeout, but the child lasts while getLastProgress returns a time within timeout. Its deadline stays the first.
func (s *Scope) WithIdleTimeout(timeout time.Duration, getLastProgress func() time.Duration) *Scope {
	child := s.withDeadline(timeout, false)
	var cancelIfIdle func()
	cancelIfIdle = func() {
		if remaining := getLastProgress() + timeout - s.scheduler.Now(); remaining > 0 {
			child.After(remaining, cancelIfIdle)
		} else {
			child.Cancel(context.DeadlineExceeded)
		}
	}
	child.After(timeout, cancelIfIdle)
	return child
}

// WithExpectedTimeout returns a child that has a deadline and no timer, because the caller cancels it then.
func (s *Scope) WithExpectedTimeout(timeout time.Duration) *Scope {
	return s.withDeadline(timeout, true)
}

// IsDeadlineFinal reports whether the earliest deadline is that of a WithExpectedTimeout, and so of a caller outside the loop.
// The timeouts of the loop's own components are followed by retries.
func (s *Scope) IsDeadlineFinal() bool { return s.isDeadlineFinal }

func (s *Scope) withDeadline(timeout time.Duration, isFinal bool) *Scope {
	child := s.NewChild()
	if deadline := s.scheduler.Now() + timeout; !s.hasDeadline || deadline < s.deadline {
		child.deadline, child.hasDeadline, child.isDeadlineFinal = deadline, true, isFinal
	}
	return child
}

// GetRemainingTime returns the time until the earliest deadline of s and its ancestors, if there is one.
func (s *Scope) GetRemainingTime() (remaining time.Duration, hasDeadline bool) {
	return s.deadline - s.scheduler.Now(), s.hasDeadline
}

// Err returns the cause of the cancellation, or nil before it.
func (s *Scope) Err() error { return s.cause }

// Cancel sets cause, which is not nil, and then cancels the children and runs the callbacks of OnCancel,
// in the order of their creation. Only the first call has an effect.
func (s *Scope) Cancel(cause error) {
	if s.cause != nil {
		return
	}
	s.cause = cause
	s.link.remove()
	for s.cancellation.first != nil {
		pending := s.cancellation.first.subscriber
		s.cancellation.first.remove()
		pending.notify(cause)
	}
}

func (s *Scope) notify(cause error) { s.Cancel(cause) }

// Close cancels s with context.Canceled.
func (s *Scope) Close() { s.Cancel(context.Canceled) }

// OnCancel calls callback when s is cancelled, unless remove has been called. If s is already cancelled,
// callback runs on the loop after OnCancel has returned.
func (s *Scope) OnCancel(callback func()) (remove func()) {
	if s.cause == nil {
		added := new(subscription[error])
		s.cancellation.add(added, cancelCallback(callback))
		return added.remove
	}
	isRemoved := false
	s.scheduler.After(0, func() {
		if !isRemoved {
			callback()
		}
	})
	return func() { isRemoved = true }
}

type cancelCallback func()

func (f cancelCallback) notify(error) { f() }

// After runs callback once delay has passed, unless s is cancelled before. The timer then no longer retains callback.
func (s *Scope) After(delay time.Duration, callback func()) {
	if s.cause != nil {
		return
	}
	pending := &scopeTimer{scope: s, callback: callback}
	s.cancellation.add(&pending.link, pending)
	s.scheduler.After(delay, pending.fire)
}

// A scopeTimer has neither a scope nor a callback once that is cancelled.
type scopeTimer struct {
	link     subscription[error]
	scope    *Scope
	callback func()
}

func (t *scopeTimer) notify(error) { t.scope, t.callback = nil, nil }

func (t *scopeTimer) fire() {
	if t.link.remove(); t.scope != nil && t.scope.cause == nil {
		t.callback()
	}
}

// Sleep calls done once, when delay has passed or s is cancelled.
func (s *Scope) Sleep(delay time.Duration, done func()) { s.WithTimeout(delay).OnCancel(done) }
