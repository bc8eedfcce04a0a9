package names

import (
	"context"
	"time"
)

// minEarlyRefreshInterval bounds the rate of the nonces that ResolveLatest causes.
const minEarlyRefreshInterval = 50 * time.Millisecond

// ResolveLatest is Resolve with a nonce that is not older than the call, so its answer has every change that has committed before that.
func (b *Blocking) ResolveLatest(ctx context.Context, query Query) (Answer, error) {
	minDeadline := b.resolver.config.Scheduler.Now() + MaxStaleness - driftMargin
	for {
		changed := b.WatchStatus()
		isLatest := b.resolver.view.Load().deadline >= minDeadline
		if answer, err := b.Resolve(ctx, query); err != nil || isLatest {
			return answer, err
		}
		b.post(func() { b.resolver.requestRefresh(minDeadline) })
		select {
		case <-ctx.Done():
			return Answer{}, ctx.Err()
		case <-changed:
		}
	}
}

// requestRefresh causes a sync with a nonce, unless the deadline is at least minDeadline. After a failure, that keeps to its schedule.
func (r *Resolver) requestRefresh(minDeadline time.Duration) {
	current := r.view.Load()
	if current.deadline >= minDeadline || r.exchange != nil && r.exchange.nonce != nil { // The end of that exchange changes the view.
		return
	}
	if r.isRefreshRequested = true; current.refreshError == nil {
		r.refreshAt = min(r.refreshAt, r.nonceCreatedAt+minEarlyRefreshInterval)
	}
	r.scheduleExchange()
}
