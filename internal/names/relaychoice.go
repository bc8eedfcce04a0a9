package names

import (
	"fmt"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/net/calling"
)

// Any number of relays may be faulty, so an exchange gives them only the time that the replicas do not need. The
// replicas' grants keep a whole fleet from following. See journal/fallback-design.md.
const (
	// A sync tries maxRelayAttempts relays before the replicas. A host ranks one of another datacenter third.
	maxRelayAttempts = 3
	// fallbackReserve is the time before its deadline at which a sync goes to the replicas too.
	fallbackReserve = 1500 * time.Millisecond
	// maxRelayedLookupDelay is how long a lookup waits for the relays alone. The replicas then have time for the sync in progress and the next.
	maxRelayedLookupDelay = 2 * time.Second
)

// relayFailures counts the failed attempts of one exchange at relays.
type relayFailures struct {
	failureCount int
	// supersededCount counts those that cannot continue a mirror.
	supersededCount int
}

// SetRelays replaces ResolverConfig.Relays from the next sync on.
func (r *Resolver) SetRelays(relays Tier) { r.config.Relays = relays }

// ShareRelayHealth makes the resolver use the record of the host's other calls.
func (r *Resolver) ShareRelayHealth(health *calling.RelayHealth) { r.relayHealth = health }

// startAtPreferredTier calls the relays, and the replicas too once the relays have used up their time. A sync without
// a nonce skips the relays unless the resolver's head came from one, since they may not have that head yet.
func (r *Resolver) startAtPreferredTier(e *exchange) {
	if r.config.Relays == nil || e.nonce == nil && !r.isHeadRelayed {
		r.leaveRelays(e)
		return
	}
	duration := max(e.deadline-e.startedAt-fallbackReserve, minHedgeInterval)
	if e.nonce != nil && e.base.getTTL(e.startedAt) == 0 { // Lookups already wait, so both tiers share replyTimeout.
		duration = replyTimeout - fallbackReserve
		r.afterInExchange(replyTimeout, func(e *exchange) {
			r.refuseLookups(e, fmt.Errorf("no valid reply from the relays or the replicas within %v", replyTimeout))
		})
	}
	r.callRelays(e, duration)
	r.afterInExchange(r.relayHealth.LimitDelay(duration), r.leaveRelays)
	r.limitLookupDelay()
}

// limitLookupDelay sends the sync in progress to the replicas once the oldest lookup has waited for maxRelayedLookupDelay.
// One that waits for pages does not count, since a second copy of each would only slow them.
func (r *Resolver) limitLookupDelay() {
	e := r.exchange
	if e == nil || !e.hasTriedRelays {
		return
	}
	isDelayed := func(w waiter) bool {
		return e.pagedQuery == (Query{}) || e.base.findPartialName(w.query.normalize()) == nil
	}
	if index := slices.IndexFunc(r.waiters, isDelayed); index >= 0 {
		waitStart := r.waiters[index].deadline - waiterTimeout
		r.afterInExchange(max(waitStart+maxRelayedLookupDelay-r.config.Scheduler.Now(), minHedgeInterval), r.leaveRelays)
	}
}

// callRelays reaches maxRelayAttempts relays within duration.
func (r *Resolver) callRelays(e *exchange, duration time.Duration) {
	e.hasTriedRelays = true
	call := syncCall{
		maxAttempts: maxRelayAttempts,
		reject:      func(error) { r.callReplicas(e) },
		send: func(a *attempt) {
			a.isAtRelay = true
			r.sendRequest(e, a, a.server != r.sessionServer)
		},
	}
	r.scheduleHedges(&call, duration/maxRelayAttempts, duration*3/4)
	e.cancels = append(e.cancels, r.config.Relays.startCall(call))
}

func (r *Resolver) handleRelayFailure(e *exchange, err error) {
	e.failureCount++
	if refusal := getRefusal(err); refusal != nil && refusal.Code == errBaseNotRetained.Code {
		e.supersededCount++
	}
	if r.config.Relays == nil || e.failureCount >= min(maxRelayAttempts, r.config.Relays.countServers()) {
		r.leaveRelays(e)
	}
}

// leaveRelays calls the replicas, unless e has ended.
func (r *Resolver) leaveRelays(e *exchange) {
	if r.exchange == e {
		r.callReplicas(e)
	}
}

// recordWinner takes the attempt whose reply has completed e.
func (r *Resolver) recordWinner(e *exchange, winner *attempt) {
	r.isHeadRelayed = winner.isAtRelay
	if winner.isAtRelay {
		r.relayHealth.RecordResult()
	} else if e.hasTriedRelays {
		r.relayHealth.RecordFailure(e.startedAt)
	}
}

// refillStaleMirror follows the failure of e. It starts a stale mirror again if its relays cannot continue it: no replica
// has served it either, so lying relays interrupt no mirror that has a path.
func (r *Resolver) refillStaleMirror(e *exchange) {
	if !e.mirror || r.config.Relays == nil || e.base.getTTL(r.config.Scheduler.Now()) > 0 {
		return
	}
	if e.supersededCount >= min(maxRelayAttempts-1, r.config.Relays.countServers()) {
		r.setFill(e.base.makeEmptyFill(e.base.head))
	}
}
