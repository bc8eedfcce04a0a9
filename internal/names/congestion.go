package names

import (
	"fmt"
	"time"
)

// Every cached name lengthens every delta. If the deltas of a fleet exceed what the network carries,
// all replies arrive after their deadlines and no resolver is fresh. A resolver therefore treats the
// number of its names as a congestion window. See journal/sparse-hosts.md.
const (
	// A reply that takes more than maxHedgeDelay, and still wins its exchange, starts congestionDuration.
	// Meanwhile hedges are late and stay speculative, and names are evicted after congestedIdleTimeout.
	congestionDuration   = 10 * time.Second
	congestedIdleTimeout = 10 * time.Second
	// A further reply that takes more than targetLatency scales the window down in proportion, and a
	// fast refresh adds windowIncrement. Replies must take less than half of MaxStaleness.
	targetLatency   = 1200 * time.Millisecond
	windowIncrement = 2
	minWindow       = 3
)

var errCongested = fmt.Errorf("%w: the cluster is too slow to keep more names fresh", ErrOverloaded)

type congestion struct {
	endsAt time.Duration
	// latency is that of the last reply.
	latency time.Duration
	// window bounds the cached names until endsAt. Watches may exceed it.
	window int
}

func (r *Resolver) isCongested() bool { return r.config.Scheduler.Now() < r.congestion.endsAt }

// getNameLimit returns the number of names to cache. One selector is reserved for the mirror, whose
// deltas do not depend on that number.
func (r *Resolver) getNameLimit() int {
	if r.isCongested() && !r.config.Mirror {
		return r.congestion.window
	}
	return MaxSelectors - 1
}

// countFreeSlots returns how many names lookups may add. Without congestion they evict other names.
func (r *Resolver) countFreeSlots(v *view) int {
	if limit := r.getNameLimit(); limit < MaxSelectors-1 {
		return limit - len(v.subscribed)
	}
	return MaxChanges
}

// isShed reports whether a lookup of query is refused because the window is full.
func (r *Resolver) isShed(query Query) bool {
	v := r.view.Load()
	return r.countFreeSlots(v) <= 0 && v.records[query.normalize()] == nil
}

// updateCongestion takes the latency of the reply that has completed e.
func (r *Resolver) updateCongestion(e *exchange, latency time.Duration) {
	switch c := &r.congestion; {
	case !r.isCongested():
		c.window = MaxSelectors - 1
	case latency > targetLatency:
		nameCount := min(c.window, len(e.selection.Selectors()))
		c.window = max(int(time.Duration(nameCount)*targetLatency/latency), minWindow)
	case latency <= maxHedgeDelay && e.nonce != nil:
		c.window = min(c.window+windowIncrement, MaxSelectors-1)
	}
	if r.congestion.latency = latency; latency > maxHedgeDelay {
		r.congestion.endsAt = r.config.Scheduler.Now() + congestionDuration
	}
}
