package blocking

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/host"
	"github.com/lomafreight/septet/internal/host/env"
)

// Core returns the client's logic. Use it on the loop, except for the getters that allow any goroutine.
func (c *Client) Core() *host.Host { return c.core }

// GetLoop returns the client's loop, which stops after Close.
func (c *Client) GetLoop() *sched.Loop { return c.loop }

// Post queues callback on the loop.
func (c *Client) Post(callback func()) { c.loop.Post(callback) }

// Await starts an operation on the loop, and returns its results. Its Scope is cancelled when ctx ends or the
// client is closed. Await must not be called on the loop.
func Await[T any](ctx context.Context, c *Client, start func(scope *sched.Scope, done func(T, error))) (result T, err error) {
	if !c.addTask() {
		return result, c.core.Peers.NewUnavailableError(ErrClosed)
	}
	defer c.tasks.Done()
	var scope *sched.Scope
	ended, cancelScope := make(chan struct{}), func() { scope.Cancel(context.Cause(ctx)) }
	c.loop.Post(func() {
		if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
			scope = c.core.Lifetime.WithExpectedTimeout(time.Until(deadline))
		} else {
			scope = c.core.Lifetime.NewChild()
		}
		if ctx.Err() != nil {
			cancelScope()
		}
		start(scope, env.CloseBefore(scope, func(value T, failure error) {
			result, err = value, failure
			close(ended)
		}))
	})
	select {
	case <-ended:
	case <-ctx.Done():
		c.loop.Post(cancelScope)
		<-ended
	}
	return result, err
}

// AwaitError is Await for an operation without a result.
func AwaitError(ctx context.Context, c *Client, start func(scope *sched.Scope, done func(error))) error {
	_, err := Await(ctx, c, func(scope *sched.Scope, done func(struct{}, error)) {
		start(scope, func(err error) { done(struct{}{}, err) })
	})
	return err
}

// RunOnLoop waits until callback has run. After Close it does not run, and the error matches ErrClosed.
func (c *Client) RunOnLoop(callback func()) error {
	return AwaitError(context.Background(), c, func(_ *sched.Scope, done func(error)) {
		callback()
		done(nil)
	})
}

// addTask keeps the loop running until tasks.Done. It returns false if the client is closed.
func (c *Client) addTask() bool {
	c.closeMutex.RLock()
	defer c.closeMutex.RUnlock()
	if c.lifetime.Err() != nil {
		return false
	}
	c.tasks.Add(1)
	return true
}

// bindContext returns a context that also ends, with the cause ErrClosed, when the client is closed.
func (c *Client) bindContext(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	stop := context.AfterFunc(c.lifetime, func() { cancel(ErrClosed) })
	return ctx, func() {
		stop()
		cancel(nil)
	}
}

// A notifier wakes the goroutines that wait for a change on the loop. The zero value is ready to use.
type notifier struct{ changed atomic.Pointer[chan struct{}] }

// getChannel returns a channel that the next notifyAll closes. Call it before reading the state.
func (n *notifier) getChannel() <-chan struct{} {
	for {
		if changed := n.changed.Load(); changed != nil {
			return *changed
		}
		n.changed.CompareAndSwap(nil, new(make(chan struct{})))
	}
}

func (n *notifier) notifyAll() {
	if changed := n.changed.Swap(nil); changed != nil {
		close(*changed)
	}
}
