package peers

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/base/backoff"
	"github.com/lomafreight/septet/internal/net/calling"
	"github.com/lomafreight/septet/internal/net/protocol"
)

// Any number of relays may be faulty, so a call ViaRelays reaches the replicas in bounded time whatever they do. Yet a
// whole fleet must not turn to the replicas because those are loaded or down. See journal/relay-routing.md.
const (
	// A relay answers or accepts a call at once. One that has not for relaySilenceTimeout is replaced, and if none has
	// for silentFallbackDelay, the call goes to the replicas too.
	relaySilenceTimeout, silentFallbackDelay = 750 * time.Millisecond, 2500 * time.Millisecond
	// minRelayHedgeDelay lets a relay hedge its own call to a distant replica, before a read goes to the next relay.
	minRelayHedgeDelay = 500 * time.Millisecond
	// The fallback delay is from relayStallTimeout to twice that if a relay claims to wait for the replicas. It exceeds
	// the time in which they serve a whole fleet.
	relayStallTimeout = 40 * time.Second
	// After the replicas have served a call that the relays did not, calls go to both for twice as long as that has
	// lasted, within these bounds.
	minBypassDuration, maxBypassDuration = 10 * time.Second, 5 * time.Minute
)

var errNoRelays = errors.New("the host knows no relay")

// A Route selects the peers that get a call.
type Route uint8

const (
	// Direct calls only replicas.
	Direct Route = iota
	// ViaRelays calls the host's relays, and the replicas if it has none or they fail it.
	ViaRelays
	// RelaysOnly calls no replica, and fails at once without relays.
	RelaysOnly
)

// relayHealth is what a host's calls have shown about all its relays together.
type relayHealth struct {
	// A relay can serve reads and drop requests, so each has its record.
	requests, reads relayRecord
}

type relayRecord struct {
	// stalledSince is the start of the first call that the replicas have served in the relays' place, if isStalled.
	stalledSince time.Duration
	isStalled    bool
	// Calls go to the relays and the replicas at once until bypassEnd.
	bypassEnd time.Duration
}

func (h *relayHealth) isBypassed(now time.Duration) bool {
	return now < max(h.requests.bypassEnd, h.reads.bypassEnd)
}

// A relayedCall is the part of a call that goes to relays.
type relayedCall struct {
	policy *calling.Call[*Peer]
	record *relayRecord
	// submit replaces a protocol.Submit, and is otherwise nil.
	submit *protocol.RelayedSubmit
	// failed holds the relays that have failed the call other than by a claim of load. hasClaim is set by such a claim.
	failed   []*Peer
	hasClaim bool
	// isBypassing is set if the replicas were called from the start.
	isBypassing bool
}

func (c *call) callRelays() {
	relays, now := &c.set.relays, c.startedAt
	r := &relayedCall{record: &relays.reads, policy: &calling.Call[*Peer]{
		Send: c.sendAttempt, IsRedundant: c.options.IsRedundant, MinTimeout: cmp.Or(c.options.MinTimeout, minRelayHedgeDelay),
	}}
	if request, isSubmit := c.message.(*protocol.Submit); isSubmit {
		r.record, r.submit = &relays.requests, &protocol.RelayedSubmit{Request: request.Request}
		for word := range slices.Chunk(r.submit.Nonce[:], 8) {
			binary.BigEndian.PutUint64(word, c.set.env.Random.Uint64())
		}
	}
	if c.options.Route == RelaysOnly {
		r.policy.FirstRank = c.options.FirstRank
	}
	c.relayed = r
	relays.caller.Start(r.policy)
	switch {
	case c.options.Route == RelaysOnly:
	case now < r.record.bypassEnd:
		r.isBypassing = true
		c.callReplicas()
	case c.options.FallbackDelay > 0:
		c.scope.After(c.options.FallbackDelay, c.fallBackToReplicas)
	default:
		c.scope.After(c.limitFallbackDelay(silentFallbackDelay), c.handleRelayTimeout)
	}
}

// limitFallbackDelay returns the time until delay has passed since the call's start, or until a third of the caller's time is left.
func (c *call) limitFallbackDelay(delay time.Duration) time.Duration {
	elapsed := c.set.env.Now() - c.startedAt
	if remaining, hasDeadline := c.scope.GetRemainingTime(); hasDeadline {
		delay = min(delay, (elapsed+remaining)/3*2)
	}
	return delay - elapsed
}

// handleRelayTimeout calls the replicas, unless a relay claims that they are the cause of the delay.
func (c *call) handleRelayTimeout() {
	if !c.relayed.hasClaim && !slices.ContainsFunc(c.exchanges, func(e *exchange) bool { return e.isAccepted }) {
		c.fallBackToReplicas()
	} else {
		c.scope.After(c.limitFallbackDelay(backoff.Draw(c.set.env.Random, relayStallTimeout, 2*relayStallTimeout)), c.fallBackToReplicas)
	}
}

func (c *call) fallBackToReplicas() {
	if c.policy == nil && c.state == attempting && c.scope.Err() == nil && c.options.Route == ViaRelays {
		c.callReplicas()
	}
}

// observeAttempt takes the outcome of each attempt of a call that has gone to the relays.
func (c *call) observeAttempt(peer *Peer, err error) {
	r, now := c.relayed, c.set.env.Now()
	switch refusal := GetRefusal(err); {
	case err == nil && peer.isRelay:
		*r.record = relayRecord{}
	case err == nil:
		isAnyConnected := slices.ContainsFunc(c.set.relays.peers, func(p *Peer) bool { return p.getConnectionState() == calling.Connected })
		if r.isBypassing && isAnyConnected { // The replicas are one hop nearer, so this shows no fault.
			return
		}
		if !r.record.isStalled || c.startedAt > r.record.bypassEnd+maxBypassDuration {
			r.record.isStalled, r.record.stalledSince = true, c.startedAt
		}
		duration := min(max(2*(now-r.record.stalledSince), minBypassDuration), maxBypassDuration)
		r.record.bypassEnd = now + backoff.AddJitter(c.set.env.Random, duration)
	case !peer.isRelay:
	case refusal != nil && refusal.Code.Temporary():
		r.hasClaim = true
	case !slices.Contains(r.failed, peer):
		maxFailures := len(c.set.relays.peers)
		if peer.getConnectionState() == calling.Connected { // Further relays would exceed the connections of a host.
			maxFailures = min(maxFailures, relayConnectionCount)
		}
		if r.failed = append(r.failed, peer); len(r.failed) >= maxFailures {
			c.fallBackToReplicas()
		}
	}
}

// DemoteRelay makes calls avoid a relay whose answer, or lack of one, has turned out to be its own fault.
func (s *Set) DemoteRelay(relay *Peer) { s.relays.caller.ReportFailure(relay, calling.ErrInvalidReply) }
