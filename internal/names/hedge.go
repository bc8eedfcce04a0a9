package names

import (
	"errors"
	"slices"
	"time"

	"github.com/lomafreight/septet/schema"
)

// Hedges mask up to f faulty members. If f+1 members are slow then a correct one is, so the cluster
// is overloaded, and hedges and their handshakes would keep it so. See journal/sparse-hosts.md.
const (
	// A sync is hedged after a multiple of its usual latency, within these bounds. With
	// maxRefreshInterval they leave time to pass over two silent members before the deadline.
	minHedgeDelay      = 150 * time.Millisecond
	maxHedgeDelay      = 600 * time.Millisecond
	maxFirstHedgeDelay = 1500 * time.Millisecond
	// A hedge is speculative for a third of the time to the deadline, and is repeated after about
	// busyRetryDelay if it is declined.
	busyRetryDelay = 300 * time.Millisecond
	// A member that is only rate limited gets an ordinary attempt after maxRateLimitedDelay.
	maxRateLimitedDelay = time.Second
	// Overload suspends hedges for about minHedgeBackoff, doubled for each level above 1.
	minHedgeBackoff = 4 * time.Second
	maxBackoffLevel = 4
)

// A hedgeBackoff suspends hedges until endsAt. Only a response raises its level, because silence
// may be an outage, after which the resolver must find a working member quickly.
type hedgeBackoff struct {
	level  int
	endsAt time.Duration
}

// tryNextMember starts an attempt and the timer for its hedge.
func (r *Resolver) tryNextMember(e *exchange) {
	member := e.untried[0]
	e.untried, e.lastAttemptAt = e.untried[1:], r.config.Scheduler.Now()
	e.attemptCount++
	r.scheduleHedge(e, r.getHedgeDelay(e))
	r.sendRequest(e, member, member != r.server.member)
}

func (r *Resolver) scheduleHedge(e *exchange, delay time.Duration) {
	attemptCount := e.attemptCount
	r.config.Scheduler.After(delay, r.guardExchange(e, func(e *exchange) {
		elapsed := r.config.Scheduler.Now() - e.lastAttemptAt
		switch remaining := r.backoff.endsAt - r.config.Scheduler.Now(); {
		case e.attemptCount != attemptCount || len(e.untried) == 0:
		case remaining > 0:
			r.scheduleHedge(e, remaining)
		case r.isBackground(e) && elapsed < maxHedgeDelay:
			r.scheduleHedge(e, min(maxHedgeDelay-elapsed, minHedgeDelay))
		case e.attemptCount <= r.getMaxFaulty() || r.hasStaleWaiter():
			r.tryNextMember(e)
		}
	}))
}

// isBackground reports whether no lookup waits for e, and the deadline leaves time for slow hedges.
func (r *Resolver) isBackground(e *exchange) bool {
	return len(r.waiters)+len(e.added) == 0 && e.base.getTTL(e.lastAttemptAt) > 3*maxHedgeDelay && !r.needsConfirmation()
}

// isSpeculative reports whether an attempt at member is a hedge that no deadline depends on yet.
func (r *Resolver) isSpeculative(e *exchange, member schema.MemberID) bool {
	now := r.config.Scheduler.Now()
	// Replicas cannot carry the resolvers of slow relays, so a saturated one may decline them throughout.
	awaitsRelay := e.relays.isPending()
	isUrgent := e.urgentAt != 0 && now >= e.urgentAt && !r.isCongested() && !awaitsRelay
	if slices.Contains(e.rateLimited, member) {
		isUrgent = isUrgent || now-e.startedAt >= maxRateLimitedDelay
	}
	return (awaitsRelay || member != e.firstMember && len(e.failures) < e.attemptCount-1) && !isUrgent
}

// getHedgeDelay returns the delay after the latest attempt. A mirror's hedge may cost the whole trie.
func (r *Resolver) getHedgeDelay(e *exchange) time.Duration {
	switch {
	case e.attemptCount > r.getMaxFaulty() || e.mirror:
		return maxHedgeDelay
	case r.needsConfirmation():
		return minHedgeDelay
	case e.relays.startedCount > 0 && !r.isCongested():
		return fallbackHedgeDelay
	case e.attemptCount == 1 && r.isCongested():
		return max(maxFirstHedgeDelay, 3*r.congestion.latency)
	case e.attemptCount == 1:
		return min(max(4*r.server.latency, minHedgeDelay), maxFirstHedgeDelay)
	default:
		return min(max(6*r.server.latency, 3*minHedgeDelay/2), maxHedgeDelay)
	}
}

// canFailOver reports whether an attempt that has failed with err is replaced by another.
func (r *Resolver) canFailOver(e *exchange, err error) bool {
	switch {
	case len(e.untried) == 0:
		return false
	case isRefusal(err) && r.config.Scheduler.Now() < r.backoff.endsAt:
		return false
	case e.attemptCount <= r.getMaxFaulty() || r.hasStaleWaiter():
		return true
	default:
		// If no member was reachable, a further one can at least report the cause.
		return len(e.failures) == e.attemptCount && !slices.ContainsFunc(e.failures, isRefusal)
	}
}

// hasStaleWaiter reports whether a lookup waits that any one member can answer, even without a quorum.
func (r *Resolver) hasStaleWaiter() bool {
	return slices.ContainsFunc(r.waiters, func(w waiter) bool { return w.query.AllowStale })
}

// isEveryAttemptSlow reports whether f+1 members have each had maxHedgeDelay to answer e.
func (r *Resolver) isEveryAttemptSlow(e *exchange) bool {
	return e.attemptCount > r.getMaxFaulty() && len(e.rateLimited) == 0 && r.config.Scheduler.Now()-e.lastAttemptAt > maxHedgeDelay
}

// updateBackoff classifies an exchange by its first valid reply.
func (r *Resolver) updateBackoff(e *exchange, latency time.Duration) {
	switch {
	case latency > maxHedgeDelay:
		if r.isEveryAttemptSlow(e) {
			r.increaseBackoff(e)
		}
	case e.nonce != nil: // a reply without one may be short enough to pass a congested network
		r.backoff = hedgeBackoff{level: max(r.backoff.level-1, 0)}
	}
	e.isClassified = true
}

func (r *Resolver) increaseBackoff(e *exchange) {
	e.isClassified = true
	r.backoff.level = min(r.backoff.level+1, maxBackoffLevel)
	r.backoff.endsAt = r.config.Scheduler.Now() + r.addJitter(minHedgeBackoff<<(r.backoff.level-1))
}

func (r *Resolver) getMaxFaulty() int { return r.config.Cluster.Chain().Latest().MaxFaulty() }

// addJitter returns a random duration within 50% of duration.
func (r *Resolver) addJitter(duration time.Duration) time.Duration {
	return duration/2 + time.Duration(r.random.Uint64()%uint64(duration))
}

func isRefusal(err error) bool { return errors.As(err, new(*schema.Refusal)) }

func (e *exchange) countRefusals(code schema.RefusalCode) (count int) {
	for _, err := range e.failures {
		if refusal, ok := errors.AsType[*schema.Refusal](err); ok && refusal.Code == code {
			count++
		}
	}
	return count
}
