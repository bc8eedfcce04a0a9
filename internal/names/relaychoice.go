package names

import (
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lomafreight/septet/schema"
)

// Any number of relays may be faulty, so an exchange gives them only the time that the replicas do
// not need. See journal/relay-tier.md.
const (
	maxRelayAttempts = 2
	// The replicas are asked after maxRelayDelay, or fallbackReserve before the deadline. That is time
	// to pass over two silent members at fallbackHedgeDelay and to connect to a third.
	maxRelayDelay      = 2500 * time.Millisecond
	fallbackReserve    = 1500 * time.Millisecond
	fallbackHedgeDelay = 3 * minHedgeDelay / 2
	// While a relay's reply is pending, a congested replica may turn the resolver away for maxYieldDelay.
	// The rest of fallbackReserve suffices for a reply, so that a false claim to be a relay refuses no lookup.
	maxYieldDelay = 900 * time.Millisecond
	// After a replica has answered in their place, the relays are skipped for about minRelayBackoff,
	// doubled for each level above 1.
	minRelayBackoff = 4 * time.Second
)

// A RelayClient is a Resolver's access to one relay. Its methods are those of Cluster. Values must be
// comparable and distinct.
type RelayClient interface {
	ExtendChain(done func(error))
	Sync(payload []byte, isSpeculative bool, reply func(payload []byte, err error))
}

// A relayChoice is the order in which a Resolver tries its relays.
type relayChoice struct {
	// preferred is a random order, and order returns to it at expiresAt, so that the load is even again
	// after a fault. Until then order starts with the last relay that answered.
	preferred, order []RelayClient
	expiresAt        time.Duration
	// current is the relay that answered the last sync, and whose session has the selection, or nil.
	current      RelayClient
	backoffLevel int
	retryAt      time.Duration
}

// relayAttempts is the part of an exchange that precedes, and then competes with, the members' attempts.
type relayAttempts struct {
	startedCount, failedCount int
	// yieldEndsAt is maxYieldDelay after the first attempt at a member.
	yieldEndsAt time.Duration
}

func (a relayAttempts) isPending() bool { return a.failedCount < a.startedCount }

// canYieldToRelays reports whether a sync to a member is marked as a fallback. A mirror's would pass for a relay's.
func (r *Resolver) canYieldToRelays(e *exchange) bool {
	return e.relays.isPending() && !e.mirror && r.config.Scheduler.Now() < e.relays.yieldEndsAt
}

// shouldTryRelays sends a sync without a nonce to a relay only if that relay has the resolver's head.
// Any other relay may be behind it.
func (r *Resolver) shouldTryRelays(e *exchange) bool {
	if e.nonce == nil {
		return r.relays.current != nil
	}
	return len(r.config.Relays) > 0 && e.startedAt >= r.relays.retryAt
}

func (r *Resolver) startRelayAttempts(e *exchange) {
	choice := &r.relays
	if choice.preferred == nil {
		for _, index := range rand.New(r.random).Perm(len(r.config.Relays)) {
			choice.preferred = append(choice.preferred, r.config.Relays[index])
		}
	}
	if e.nonce != nil && e.startedAt >= choice.expiresAt {
		choice.order, choice.expiresAt = slices.Clone(choice.preferred), e.startedAt+r.addJitter(affinityTimeout)
	}
	delay := maxRelayDelay
	if ttl := e.base.getTTL(e.startedAt); ttl > 0 && !r.isCongested() {
		delay = min(delay, ttl-fallbackReserve)
	}
	r.tryNextRelay(e)
	r.config.Scheduler.After(delay*2/3, r.guardExchange(e, func(e *exchange) { r.tryNextRelay(e) }))
	r.config.Scheduler.After(delay, r.guardExchange(e, r.fallBackToMembers))
}

// tryNextRelay reports whether it has started an attempt.
func (r *Resolver) tryNextRelay(e *exchange) bool {
	index := e.relays.startedCount
	if index >= min(maxRelayAttempts, len(r.relays.order)) || e.attemptCount > 0 {
		return false
	}
	e.relays.startedCount++
	relay := r.relays.order[index]
	r.sendToRelay(e, relay, index == 0, relay != r.relays.current)
	return true
}

func (r *Resolver) fallBackToMembers(e *exchange) {
	if e.attemptCount == 0 {
		e.relays.yieldEndsAt = r.config.Scheduler.Now() + maxYieldDelay
		r.startMemberAttempts(e)
	}
}

func (r *Resolver) sendToRelay(e *exchange, relay RelayClient, isFirstAttempt, withSelection bool) {
	t, request := r.encodeRequest(e, isFirstAttempt, withSelection)
	sentAt, isHedge := r.config.Scheduler.Now(), !isFirstAttempt && e.relays.failedCount == 0
	relay.Sync(request, isHedge, func(payload []byte, err error) {
		switch refusal, refused := errors.AsType[*schema.Refusal](err); {
		case r.exchange != e:
		case refused && refusal.Code == schema.NotFound && !withSelection:
			r.evictOnRequest(e, refusal)
			r.sendToRelay(e, relay, isFirstAttempt, true)
		case err != nil:
			r.failRelayAttempt(e)
		default:
			r.handleReply(e, receivedReply{transition: t, relay: relay, payload: payload, latency: r.config.Scheduler.Now() - sentAt})
		}
	})
}

// failRelayAttempt keeps no cause. If the exchange fails, a member's says more.
func (r *Resolver) failRelayAttempt(e *exchange) {
	e.relays.failedCount++
	if !r.tryNextRelay(e) && !e.relays.isPending() {
		r.fallBackToMembers(e)
	}
}

// updateRelayChoice takes the relay whose reply has completed e, or nil for a member.
func (r *Resolver) updateRelayChoice(e *exchange, winner RelayClient) {
	choice := &r.relays
	choice.current = winner
	switch {
	case winner != nil:
		choice.rotateOrder(slices.Index(choice.order, winner))
		if e.nonce != nil {
			choice.backoffLevel = max(choice.backoffLevel-1, 0)
		}
	case e.relays.startedCount > 0:
		choice.rotateOrder(e.relays.startedCount)
		choice.backoffLevel = min(choice.backoffLevel+1, maxBackoffLevel)
		choice.retryAt = r.config.Scheduler.Now() + r.addJitter(minRelayBackoff<<(choice.backoffLevel-1))
	}
}

// resetRelayChoice follows a failed exchange. The members have done no better than the relays, so the
// next exchange starts with further relays, and a fleet does not leave them during an outage.
func (r *Resolver) resetRelayChoice(e *exchange) {
	r.relays.rotateOrder(e.relays.startedCount)
	r.relays.current, r.relays.retryAt = nil, 0
}

// rotateOrder moves the first count relays to the end.
func (c *relayChoice) rotateOrder(count int) {
	if count > 0 {
		c.order = slices.Concat(c.order[count:], c.order[:count])
	}
}
