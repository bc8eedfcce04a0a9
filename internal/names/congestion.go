package names

import (
	"fmt"
	"time"

	"github.com/lomafreight/septet/schema"
)

// Every cached name lengthens every delta. If the deltas of a fleet exceed what the network carries,
// all replies arrive after their deadlines and no resolver is fresh. A resolver therefore treats the
// number of its names as a congestion window. See journal/sparse-hosts.md.
const (
	// One member may be slow on purpose, so a reply that takes more than maxHedgeDelay only makes the
	// next sync hedge early. If f+1 members then each leave it unanswered for minConfirmingDelay, the
	// cluster is congested for congestionDuration. Half of that later, it is confirmed again.
	minConfirmingDelay = maxHedgeDelay / 2
	congestionDuration = 20 * time.Second
	// Meanwhile hedges are late and stay speculative, and names are evicted after congestedIdleTimeout.
	congestedIdleTimeout = 10 * time.Second
	// A reply that takes more than targetLatency scales the window down in proportion, unless it may be a
	// single stall, and a fast refresh opens it. Replies must take less than half of MaxStaleness.
	targetLatency = 1200 * time.Millisecond
	minWindow     = 3
	// A server whose network is congested asks for congestedRefreshInterval. That gets it maxRefreshInterval,
	// and for congestionDuration its resolver evicts names after signalledIdleTimeout. No lookup is refused
	// for this, so one server's word is enough. See journal/sync-congestion.md.
	congestedRefreshInterval = MaxStaleness
	signalledIdleTimeout     = 2 * time.Second
	// A reduced transition of more than maxUnreducedNames keeps those used within reducedIdleTimeout,
	// and only minWindow of them after two exchanges in a row have timed out.
	maxUnreducedNames  = 16
	reducedIdleTimeout = 2 * time.Second
)

var errCongested = fmt.Errorf("%w: the cluster is too slow to keep more names fresh", ErrOverloaded)

type congestion struct {
	endsAt time.Duration
	// latency is that of the last reply.
	latency time.Duration
	// window bounds the cached names until endsAt. Watches may exceed it.
	window int
	// signalEndsAt is congestionDuration after the last reply from a congested server.
	signalEndsAt time.Duration
}

func (r *Resolver) isCongested() bool { return r.config.Scheduler.Now() < r.congestion.endsAt }

// needsConfirmation reports whether the next sync must find out if other members are slow too.
func (r *Resolver) needsConfirmation() bool {
	return r.congestion.latency > maxHedgeDelay && r.config.Scheduler.Now() >= r.congestion.endsAt-congestionDuration/2
}

// getNameLimit returns the number of names to cache. One selector is reserved for the mirror, whose
// deltas do not depend on that number.
func (r *Resolver) getNameLimit() int {
	if r.isCongested() && !r.config.Mirror {
		return r.congestion.window
	}
	return MaxSelectors - 1
}

// cacheLimits bound the names that a transition keeps.
type cacheLimits struct {
	nameCount int
	idleTime  time.Duration
}

func (r *Resolver) getCacheLimits(v *view, isReduced bool) cacheLimits {
	switch isReduced = isReduced && len(v.subscribed) > maxUnreducedNames; {
	case isReduced && r.timeoutCount > 1:
		return cacheLimits{minWindow, reducedIdleTimeout}
	case isReduced:
		return cacheLimits{r.getNameLimit(), reducedIdleTimeout}
	case r.config.Scheduler.Now() < r.congestion.signalEndsAt:
		return cacheLimits{r.getNameLimit(), signalledIdleTimeout}
	case r.isCongested():
		return cacheLimits{r.getNameLimit(), congestedIdleTimeout}
	default:
		return cacheLimits{r.getNameLimit(), presentIdleTimeout}
	}
}

// evictOnRequest plans e again if refusal is that of Session.requestEviction.
func (r *Resolver) evictOnRequest(e *exchange, refusal *schema.Refusal) {
	if refusal.RetryAfter > 0 {
		r.congestion.signalEndsAt = r.config.Scheduler.Now() + congestionDuration
		e.transition = r.planTransition(*e.transition, r.timeoutCount > 0)
	}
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
	return r.countFreeSlots(v) <= 0 && v.records[query.normalize()] == nil && v.getTTL(r.config.Scheduler.Now()) > 0
}

// updateCongestion takes the latency of the first reply to e, which was for t.
func (r *Resolver) updateCongestion(e *exchange, t *transition, latency time.Duration) {
	c, now := &r.congestion, r.config.Scheduler.Now()
	if !r.isCongested() || latency <= maxHedgeDelay && t.nonce != nil {
		c.window = MaxSelectors - 1
	}
	// A backoff rests on f+1 members too, and suspends the hedges that would confirm it.
	isConfirmed := e.attemptCount > r.getMaxFaulty() && len(e.rateLimited) == 0 && now-e.lastAttemptAt >= minConfirmingDelay || now < r.backoff.endsAt
	isSustained := c.latency > maxHedgeDelay || r.timeoutCount > 0
	if c.latency = latency; isConfirmed && latency > maxHedgeDelay {
		c.endsAt = now + congestionDuration
	}
	if r.isCongested() && isSustained && latency > targetLatency {
		nameCount := min(c.window, len(t.selection.Selectors()))
		c.window = max(int(time.Duration(nameCount)*targetLatency/latency), minWindow)
	}
}
