package peers

import (
	"container/list"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/base/backoff"
	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/net/calling"
	"github.com/lomafreight/septet/internal/net/protocol"
)

// Any number of relays may be faulty, so a call ViaRelays goes to the replicas too once it has stalled and one of them
// grants that. The host has no other delay and no exception: the replicas bound what a fleet costs them. See journal/fallback-design.md.
const (
	// A call has stalled if working relays have not served it for once to twice stallDelay.
	stallDelay = 2500 * time.Millisecond
	// The relays are unreachable once none is connected and the first unreachableRelayCount have failed. A host ranks a remote one third.
	unreachableRelayCount = relayConnectionCount + 1
)

// A fallbackState holds a host's calls ViaRelays that have not gone to the replicas.
type fallbackState struct {
	health calling.RelayHealth
	// waiting holds each *call before its stall, and stalled each one that awaits a grant.
	waiting, stalled list.List
	// search is the scope of the current step of searchGrant, or nil.
	search *sched.Scope
	// expiringCount counts the scopes of Expedite.
	expiringCount int
}

// moveToQueue takes nil for no queue.
func (c *call) moveToQueue(queue *list.List) {
	r := c.relayed
	if r.queue != nil {
		r.queue.Remove(r.element)
	}
	if r.queue, r.element = queue, nil; queue != nil {
		r.element = queue.PushBack(c)
	}
}

// scheduleFallback leaves the replicas at least a third of the caller's time.
func (c *call) scheduleFallback() {
	f := &c.set.fallback
	delay := f.health.LimitDelay(backoff.Draw(c.set.env.Random, stallDelay, 2*stallDelay))
	remaining, hasDeadline := c.scope.GetRemainingTime()
	if hasDeadline {
		delay = min(delay, remaining/3*2)
	}
	c.moveToQueue(&f.waiting)
	c.scope.After(delay, c.handleStall)
}

func (c *call) handleStall() {
	s := c.set
	if c.relayed.queue != &s.fallback.waiting {
		return
	}
	c.moveToQueue(&s.fallback.stalled)
	if remaining, _ := c.scope.GetRemainingTime(); c.scope.IsDeadlineFinal() {
		elapsed := s.env.Now() - c.startedAt
		c.scope.After((elapsed+remaining)/3*2-elapsed, c.acceptOutage)
	}
	if s.fallback.search == nil || s.findGrantor(s.getCallPurpose()) != nil {
		s.searchGrant()
	}
}

// acceptOutage sends a stalled call with a final deadline to replicas without a quorum, which serve reads and explain the outage.
func (c *call) acceptOutage() {
	s := c.set
	isUnavailable := func(p *Peer) bool { return errors.Is(p.checkGrant(protocol.DialForCalls), errReplicaUnavailable) }
	switch {
	case c.relayed.queue == nil || s.getCallPurpose() != protocol.DialForCalls:
	case s.hasCorrectMatch(isUnavailable):
		c.relayed.acceptsOutage = true
		c.fallBackToReplicas(0)
	default:
		c.scope.After(dialRequestTimeout, c.acceptOutage)
	}
}

// checkRelayReachability follows the failure of a relay's connection. Unreachable relays stall all calls at once.
func (s *Set) checkRelayReachability() {
	for rank, relay := range s.relays.peers {
		if relay.getConnectionState() != calling.Disconnected || rank < unreachableRelayCount && !relay.hasFailedConnection() {
			return
		}
	}
	s.fallback.health.RecordFailure(s.env.Now())
	for s.fallback.waiting.Len() > 0 {
		waiting, _ := s.fallback.waiting.Front().Value.(*call)
		waiting.handleStall()
	}
}

// Expedite gives the host's calls the replicas' grants for protocol.DialForExpiry, until scope is cancelled.
func (s *Set) Expedite(scope *sched.Scope) {
	f := &s.fallback
	f.expiringCount++
	scope.OnCancel(func() { f.expiringCount-- })
	if f.expiringCount == 1 {
		s.searchGrant()
	}
}

func (s *Set) getCallPurpose() protocol.DialPurpose {
	if s.fallback.expiringCount > 0 {
		return protocol.DialForExpiry
	}
	return protocol.DialForCalls
}

// findGrantor returns the most preferred replica that the host may call for purpose, or nil.
func (s *Set) findGrantor(purpose protocol.DialPurpose) *Peer {
	for _, p := range s.RankReplicas() {
		if p.checkGrant(purpose) == nil {
			return p
		}
	}
	return nil
}

// searchGrant asks one replica after another while calls are stalled, and sends those to the first that admits the host.
func (s *Set) searchGrant() {
	f, purpose := &s.fallback, s.getCallPurpose()
	if f.search != nil {
		f.search.Close()
		f.search = nil
	}
	if f.stalled.Len() == 0 {
		return
	}
	if grantor := s.findGrantor(purpose); grantor != nil {
		rank := slices.Index(s.RankReplicas(), grantor)
		for f.stalled.Len() > 0 {
			stalled, _ := f.stalled.Front().Value.(*call)
			stalled.fallBackToReplicas(rank)
		}
		return
	}
	f.search = s.env.Lifetime.NewChild()
	next, askAt := s.chooseNextGrantor(purpose)
	if askAt > s.env.Now() {
		f.search.After(askAt-s.env.Now(), s.searchGrant)
	} else {
		next.obtainGrant(f.search, purpose, func(error) { s.searchGrant() })
	}
}

// chooseNextGrantor returns the replica that has waited longest for a request. While f+1 refuse, it returns only the next end of a refusal.
func (s *Set) chooseNextGrantor(purpose protocol.DialPurpose) (next *Peer, askAt time.Duration) {
	isRefused := s.isRefused(purpose)
	askAt = math.MaxInt64
	for _, p := range s.RankReplicas() {
		if at := p.getNextRequestTime(purpose); at < askAt && (!isRefused || p.isRefusing(purpose)) {
			next, askAt = p, at
		}
	}
	return next, askAt
}

// fallBackToReplicas starts at the replica with rank, unless the call has a rank of its own.
func (c *call) fallBackToReplicas(rank int) {
	if c.moveToQueue(nil); c.options.FirstRank == 0 {
		c.options.FirstRank = rank
	}
	c.callReplicas()
}

// acceptsOutageOf reports whether c should reach p even if that has no quorum. Only a datagram tells of an outage, and silent
// replicas can take the time for a second ticket. So a read with a final deadline starts with the ticket that needs no quorum.
func (c *call) acceptsOutageOf(p *Peer) bool {
	mayNeedTicket := p.getGrantState().silenceCount > 0 && !p.isRefusing(protocol.DialForSyncs)
	isFinalRead := !c.options.IsRedundant && c.scope.IsDeadlineFinal()
	return c.relayed != nil && (c.relayed.acceptsOutage || mayNeedTicket && isFinalRead)
}

// sendWithGrant starts the exchange of attempt once its replica admits the host.
func (c *call) sendWithGrant(attempt *calling.Attempt[*Peer]) (cancel func()) {
	peer, purpose := attempt.Replica, c.set.getCallPurpose()
	if c.acceptsOutageOf(peer) {
		purpose = protocol.DialForSyncs
	}
	if peer.checkGrant(purpose) == nil {
		return c.startExchange(peer.connectAsFallback(purpose), attempt)
	}
	scope, cancelExchange := c.scope.NewChild(), func() {}
	scope.After(0, func() { // The attempt must not finish before this function returns.
		peer.obtainGrant(scope, purpose, func(err error) {
			if scope.Close(); err != nil {
				attempt.Finish(0, err)
			} else {
				cancelExchange = c.startExchange(peer.connectAsFallback(purpose), attempt)
			}
		})
	})
	return func() {
		scope.Close()
		cancelExchange()
	}
}
