package names

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/base/backoff"
)

// Any number of relays may be faulty, so an exchange gives them only the time that the replicas do
// not need. See journal/relay-tier.md.
const (
	// A sync tries maxRelayAttempts relays before the replicas. A host ranks one of another datacenter third.
	maxRelayAttempts = 3
	// fallbackReserve is the time before its deadline at which a sync goes to the replicas too.
	fallbackReserve = 1500 * time.Millisecond
	// Once replicas answer in their place, the relays are skipped for about as long as that has lasted, from
	// MaxStaleness up to maxRelayBackoff.
	maxRelayBackoff = 30 * time.Second
)

// A relayChoice decides whether a sync starts at the relays.
type relayChoice struct {
	// isCurrent is set if a relay has answered the last sync.
	isCurrent bool
	// failingSince is the time of the first fallback after a relay's reply, or 0.
	failingSince, retryAt time.Duration
	// outageStart is the time of the first sync that both tiers have failed since the last reply, or 0. Until
	// replicaRetryAt, a sync that the relays refuse as unavailable stays with them.
	outageStart, replicaRetryAt time.Duration
	outageCause                 error
}

// relayFailures counts the failed attempts of one exchange at relays.
type relayFailures struct {
	failureCount int
	// claimsOutage is set once a relay has given a temporary refusal.
	claimsOutage bool
}

// shouldTryRelays sends a sync without a nonce to the relays only if the resolver's head came from one.
func (r *Resolver) shouldTryRelays(e *exchange) bool {
	return r.config.Relays != nil && (r.relays.isCurrent || e.nonce != nil && e.startedAt >= r.relays.retryAt)
}

// SetRelays replaces ResolverConfig.Relays from the next sync on.
func (r *Resolver) SetRelays(relays Tier) { r.config.Relays = relays }

// startAtPreferredTier calls the relays or the replicas, and the other tier too if the first leaves it only fallbackReserve.
func (r *Resolver) startAtPreferredTier(e *exchange) {
	delay, isStale := max(e.deadline-e.startedAt-fallbackReserve, minHedgeInterval), e.nonce != nil && e.base.getTTL(e.startedAt) == 0
	if isStale { // Lookups already wait, so both tiers share replyTimeout.
		delay = replyTimeout - fallbackReserve
	}
	if !r.shouldTryRelays(e) {
		if e.nonce != nil && r.config.Relays != nil { // The replicas cannot serve every host that has left its relays.
			r.afterInExchange(delay, func(e *exchange) { r.callRelays(e, fallbackReserve) })
		}
		r.leaveRelays(e)
		return
	}
	if isStale {
		r.afterInExchange(replyTimeout, func(e *exchange) {
			r.refuseLookups(e, fmt.Errorf("no valid reply from the relays or the replicas within %v", replyTimeout))
		})
	}
	r.callRelays(e, delay)
	r.afterInExchange(delay, r.leaveRelays)
}

// callRelays reaches maxRelayAttempts relays within duration.
func (r *Resolver) callRelays(e *exchange, duration time.Duration) {
	if r.config.Relays == nil {
		return
	}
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
	refusal := getRefusal(err)
	e.failureCount++
	e.claimsOutage = e.claimsOutage || refusal != nil && refusal.Code.Temporary()
	if r.config.Relays == nil || e.failureCount >= min(maxRelayAttempts, r.config.Relays.countServers()) {
		r.leaveRelays(e)
	}
}

// leaveRelays calls the replicas, unless those have recently confirmed an outage that the relays still claim.
func (r *Resolver) leaveRelays(e *exchange) {
	isCovered := e.claimsOutage
	if e.nonce == nil { // Only a replica can answer a stale lookup, and the reserved watches can wait.
		isCovered = len(r.waiters) == 0 && !slices.ContainsFunc(r.watches, r.awaitsStaleRecord) && r.owner == nil
	}
	switch {
	case r.exchange != e:
	case e.hasTriedRelays && e.failureCount == 0 && e.startedAt < r.relays.replicaRetryAt: // They refuse once their own sync has failed.
		r.afterInExchange(r.relays.replicaRetryAt-r.config.Scheduler.Now(), r.callReplicas)
	case isCovered && !e.hasTriedReplicas && e.startedAt < r.relays.replicaRetryAt:
		e.cause = r.relays.outageCause
		r.failExchange(e, errors.New("the relays have refused the sync"))
	default:
		r.callReplicas(e)
	}
}

// resetRelayChoice follows the failure of e. The replicas have done no better than the relays, so a fleet does not leave those during an outage.
func (r *Resolver) resetRelayChoice(e *exchange) {
	choice, now := &r.relays, r.config.Scheduler.Now()
	choice.isCurrent, choice.failingSince, choice.retryAt = false, 0, 0
	if e.claimsOutage && e.hasTriedReplicas && e.nonce != nil {
		choice.outageStart, choice.outageCause = cmp.Or(choice.outageStart, now), e.cause
		choice.replicaRetryAt = now + r.drawRelayBackoff(now-choice.outageStart)
	}
}

func (r *Resolver) drawRelayBackoff(elapsed time.Duration) time.Duration {
	delay := min(max(elapsed, MaxStaleness), maxRelayBackoff)
	return backoff.Draw(rand.New(r.random), delay/2, delay*3/2)
}

// updateRelayChoice takes the attempt whose reply has completed e.
func (r *Resolver) updateRelayChoice(e *exchange, winner *attempt) {
	choice, now := &r.relays, r.config.Scheduler.Now()
	if choice.isCurrent = winner.isAtRelay; e.nonce != nil {
		choice.outageStart, choice.replicaRetryAt = 0, 0
	}
	switch {
	case winner.isAtRelay:
		choice.failingSince = 0
	case e.hasTriedRelays:
		if choice.failingSince == 0 {
			choice.failingSince = now
		}
		choice.retryAt = now + r.drawRelayBackoff(now-choice.failingSince)
	}
}
