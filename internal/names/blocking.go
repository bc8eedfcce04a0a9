package names

import (
	"context"
	"errors"
	"fmt"
	"time"
)

// A Blocking gives goroutines access to a Resolver that runs on a loop.
type Blocking struct {
	resolver *Resolver
	post     func(func())
	// slots bounds the calls that have been posted and have no answer yet.
	slots chan struct{}
}

// NewBlocking returns the Blocking for resolver. Post queues a callback on its loop.
func NewBlocking(resolver *Resolver, post func(callback func())) *Blocking {
	return &Blocking{resolver, post, make(chan struct{}, maxWaiters)}
}

// Lookup is Resolver.Lookup.
func (b *Blocking) Lookup(query Query) (Answer, error) { return b.resolver.Lookup(query) }

// Revalidate is Resolver.Revalidate.
func (b *Blocking) Revalidate(record *Record) time.Duration { return b.resolver.Revalidate(record) }

// Status is Resolver.Status.
func (b *Blocking) Status() ResolverStatus { return b.resolver.Status() }

// WatchStatus returns a channel that is closed at the next change of Status, other than the decrease of its TTL.
func (b *Blocking) WatchStatus() <-chan struct{} {
	for {
		if changed := b.resolver.viewChange.Load(); changed != nil {
			return *changed
		}
		b.resolver.viewChange.CompareAndSwap(nil, new(make(chan struct{})))
	}
}

// Resolve returns the answer to query, and waits for a sync if Lookup has none.
func (b *Blocking) Resolve(ctx context.Context, query Query) (Answer, error) {
	answer, err := b.Lookup(query)
	if err == nil || isFinalError(err) {
		return answer, err
	}
	return b.awaitAnswer(ctx, query)
}

func (b *Blocking) awaitAnswer(ctx context.Context, query Query) (Answer, error) {
	select {
	case b.slots <- struct{}{}:
	default:
		return Answer{}, ErrOverloaded
	}
	type result struct {
		answer     Answer
		err        error
		answeredAt time.Duration
	}
	results, clock := make(chan result, 1), b.resolver.config.Scheduler
	b.post(func() {
		b.resolver.Resolve(query, func(answer Answer, err error) {
			<-b.slots
			results <- result{answer, err, clock.Now()}
		})
	})
	select {
	case <-ctx.Done():
		if errors.Is(ctx.Err(), context.DeadlineExceeded) {
			return Answer{}, b.resolver.view.Load().describeProgress(query, fmt.Errorf("%w: %w", ErrNotFresh, ctx.Err()))
		}
		return Answer{}, ctx.Err()
	case received := <-results:
		if received.err != nil || received.answer.Stale {
			return received.answer, received.err
		}
		// The process may have been suspended since the loop answered.
		received.answer.TTL -= clock.Now() - received.answeredAt
		if received.answer.TTL <= 0 {
			return b.Resolve(ctx, query)
		}
		return received.answer, nil
	}
}

// Watch is Resolver.Watch for a goroutine: it calls callback on the calling goroutine until ctx is
// done or the watch fails, and returns the cause. A slow callback misses intermediate answers.
func (b *Blocking) Watch(ctx context.Context, query Query, callback func(Answer, error)) error {
	changed, failed := make(chan struct{}, 1), make(chan error, 1)
	var cancel func()
	b.post(func() {
		var err error
		cancel, err = b.resolver.Watch(query, func(_ Answer, err error) {
			if errors.Is(err, ErrClosed) {
				failed <- err
				return
			}
			select {
			case changed <- struct{}{}:
			default:
			}
		})
		if err != nil {
			failed <- err
		}
	})
	defer b.post(func() {
		if cancel != nil {
			cancel()
		}
	})
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case err := <-failed:
			return err
		case <-changed:
			answer, err := b.Lookup(query)
			if errors.Is(err, ErrNotCached) {
				err = ErrNotFresh
			}
			callback(answer, err)
		}
	}
}
