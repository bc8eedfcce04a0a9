package names

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/lomafreight/septet/internal/base/backoff"
)

// Any number of relays may be faulty, so an exchange gives them only the time that the replicas do
// not need. See journal/relay-tier.md.
const (
	// MaxRelayAttempts is the number of relays that one sync tries.
	MaxRelayAttempts = 2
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
}

// shouldTryRelays sends a sync without a nonce to the relays only if the resolver's head came from one.
func (r *Resolver) shouldTryRelays(e *exchange) bool {
	return r.config.Relays != nil && (r.relays.isCurrent || e.nonce != nil && e.startedAt >= r.relays.retryAt)
}

// SetRelays replaces ResolverConfig.Relays from the next sync on.
func (r *Resolver) SetRelays(relays Tier) { r.config.Relays = relays }

func (r *Resolver) callRelays(e *exchange) {
	delay := max(e.deadline-e.startedAt-fallbackReserve, minHedgeInterval)
	if e.nonce != nil && e.base.getTTL(e.startedAt) == 0 { // Lookups already wait, so both tiers share replyTimeout.
		delay = replyTimeout - fallbackReserve
		r.afterInExchange(replyTimeout, func(e *exchange) {
			r.refuseLookups(e, fmt.Errorf("no valid reply from the relays or the replicas within %v", replyTimeout))
		})
	}
	e.hasTriedRelays = true
	e.cancels = append(e.cancels, r.config.Relays.startCall(syncCall{
		hedgeInterval: delay / MaxRelayAttempts, maxAttempts: MaxRelayAttempts,
		reject: func(error) { r.callReplicas(e) },
		send: func(a *attempt) {
			a.isAtRelay = true
			r.sendRequest(e, a, e.transition, a.server != r.sessionServer)
		},
	}))
	r.afterInExchange(delay, r.callReplicas)
}

// updateRelayChoice takes the attempt whose reply has completed e.
func (r *Resolver) updateRelayChoice(e *exchange, winner *attempt) {
	choice, now := &r.relays, r.config.Scheduler.Now()
	choice.isCurrent = winner.isAtRelay
	switch {
	case winner.isAtRelay:
		choice.failingSince = 0
	case e.hasTriedRelays:
		if choice.failingSince == 0 {
			choice.failingSince = now
		}
		delay := min(max(now-choice.failingSince, MaxStaleness), maxRelayBackoff)
		choice.retryAt = now + backoff.Draw(rand.New(r.random), delay/2, delay*3/2)
	}
}
