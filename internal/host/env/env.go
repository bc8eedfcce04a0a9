// Package env holds what every component of a host shares: its loop, its lifetime and its random source.
//
// Invariant: each operation of a component takes a Scope and a callback. The callback runs exactly once, on the loop,
// soon after the Scope is cancelled at the latest, and possibly before the operation has returned.
package env

import (
	"cmp"
	"errors"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/lomafreight/septet/internal/base/backoff"
	"github.com/lomafreight/septet/internal/base/sched"
)

// ErrClosed is the cause with which the lifetime of a host ends.
var ErrClosed = errors.New("client is closed")

// A failed background operation is repeated after a backoff within these bounds.
const (
	MinRetryDelay = 500 * time.Millisecond
	MaxRetryDelay = 30 * time.Second
)

// An Env is a component's only access to time, concurrency and randomness.
type Env struct {
	sched.Scheduler
	// Lifetime is cancelled with ErrClosed, and is an ancestor of the Scope of every operation.
	Lifetime *sched.Scope
	// Random belongs to the loop.
	Random *rand.Rand
	Logger *slog.Logger
}

// New returns an Env with a new Lifetime. A nil logger discards its records.
func New(scheduler sched.Scheduler, random *rand.Rand, logger *slog.Logger) *Env {
	return &Env{scheduler, sched.NewScope(scheduler), random, cmp.Or(logger, slog.New(slog.DiscardHandler))}
}

// ComputeRetryDelay returns the backoff of a background operation.
func (e *Env) ComputeRetryDelay(failureCount int) time.Duration {
	return backoff.Compute(e.Random, MinRetryDelay, MaxRetryDelay, failureCount)
}

// Compute runs work off the loop, and then done with its results.
func Compute[T any](e *Env, class sched.Class, work func() (T, error), done func(T, error)) {
	var result T
	var err error
	e.Go(class, func() { result, err = work() }, func() { done(result, err) })
}

// CloseBefore returns a callback that closes scope and then calls done.
func CloseBefore[T any](scope *sched.Scope, done func(T, error)) func(T, error) {
	return func(result T, err error) {
		scope.Close()
		done(result, err)
	}
}

// Then returns the callback of a step that has a result. It passes an error to done, and otherwise the result to next.
func Then[S, T any](done func(T, error), next func(S)) func(S, error) {
	return func(result S, err error) {
		if err != nil {
			done(*new(T), err)
		} else {
			next(result)
		}
	}
}

// ThenRun is Then for a step without a result.
func ThenRun[T any](done func(T, error), next func()) func(error) {
	return func(err error) { Then(done, func(struct{}) { next() })(struct{}{}, err) }
}

// ForEach starts an operation for each of values at once, and calls done when all have ended.
func ForEach[T any](values []T, start func(value *T, done func()), done func()) {
	pendingCount := len(values) + 1
	finish := func() {
		if pendingCount--; pendingCount == 0 {
			done()
		}
	}
	for i := range values {
		start(&values[i], finish)
	}
	finish()
}

// AwaitEvent calls done with the next value of event, or onCancel if scope is cancelled first.
func AwaitEvent[T any](scope *sched.Scope, event *sched.Event[T], done func(T), onCancel func()) {
	var unsubscribe func()
	removeCallback := scope.OnCancel(func() {
		unsubscribe()
		onCancel()
	})
	unsubscribe = event.Subscribe(func(value T) {
		unsubscribe()
		removeCallback()
		done(value)
	})
}

// A SharedOperation runs once for all the callers that need it at the same time. The zero value is ready to use.
type SharedOperation struct{ ended *sched.Event[error] }

// Join calls start unless the operation is running, and calls done with its error. If scope is cancelled first, it
// calls onCancel instead, and the operation continues.
func (s *SharedOperation) Join(scope *sched.Scope, start func(done func(error)), done func(error), onCancel func()) {
	isRunning := s.ended != nil
	if !isRunning {
		s.ended = new(sched.Event[error])
	}
	ended := s.ended
	AwaitEvent(scope, ended, done, onCancel)
	if !isRunning {
		start(func(err error) {
			s.ended = nil
			ended.Publish(err)
		})
	}
}
