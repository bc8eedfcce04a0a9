package peers

import (
	"cmp"
	"encoding/binary"
	"errors"
	"reflect"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/base/backoff"
	"github.com/lomafreight/septet/internal/net/calling"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/net/transport"
	"github.com/lomafreight/septet/schema"
)

// Any number of relays may be faulty, so a call ViaRelays reaches the replicas in bounded time whatever they do. Yet a
// whole fleet must not turn to the replicas because those are loaded or down. See journal/relay-routing.md.
const (
	// A relay answers or accepts a call at once. One that has not for relaySilenceTimeout is replaced.
	relaySilenceTimeout = 750 * time.Millisecond
	// minRelayHedgeDelay lets a relay hedge its own call to a distant replica, before a read goes to the next relay.
	minRelayHedgeDelay = 500 * time.Millisecond
	// A call that the relays have not served for once to twice stallDelay goes to the replicas once those admit the host.
	stallDelay = 2500 * time.Millisecond
	// Datagrams may be blocked. Unless f+1 replicas refuse, it therefore goes there near a final deadline, or after once to twice
	// fallbackDelayPerRelay for each of at most maxCountedRelays relays, whose number stands for that of the hosts.
	fallbackDelayPerRelay, maxCountedRelays = 4 * time.Second, 30
	// After the replicas have served a call that the relays did not, calls go to both for twice as long as that has
	// lasted, within these bounds.
	minBypassDuration, maxBypassDuration = 10 * time.Second, 5 * time.Minute
)

var (
	errNoRelays = errors.New("the host knows no relay")
	errNoGrant  = protocol.RefuseFor(time.Second, schema.Unavailable, "replica grants no dial to a host that has relays")
)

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
	// A relay can serve one type of call and withhold another, so each has its record.
	records []*relayRecord
	// unservedSince is nil before the first timeout of a request. See unserved.go.
	unservedSince map[requestSubject]*time.Duration
	// fallbackPosition places the host's delays within their ranges. A draw for each call would favour the shortest.
	fallbackPosition float64
}

type relayRecord struct {
	callType reflect.Type
	// stalledSince is the start of the first call that the relays have delayed or failed since their last result, if isStalled.
	// So calls with short deadlines add up to one stall.
	stalledSince, lastStallAt time.Duration
	isStalled                 bool
	// Calls go to the relays and the replicas at once until bypassEnd.
	bypassEnd time.Duration
}

func (h *relayHealth) isBypassed(now time.Duration) bool {
	return slices.ContainsFunc(h.records, func(r *relayRecord) bool { return now < r.bypassEnd })
}

func (h *relayHealth) getRecord(message protocol.Message) *relayRecord {
	callType := reflect.TypeOf(message)
	if index := slices.IndexFunc(h.records, func(r *relayRecord) bool { return r.callType == callType }); index >= 0 {
		return h.records[index]
	}
	h.records = append(h.records, &relayRecord{callType: callType})
	return h.records[len(h.records)-1]
}

// markStalled takes the start of a call that the relays have not served in time. It forgets a stall that no call has seen for long.
func (r *relayRecord) markStalled(startedAt time.Duration) {
	if !r.isStalled || startedAt > max(r.lastStallAt, r.bypassEnd)+maxBypassDuration {
		r.isStalled, r.stalledSince = true, startedAt
	}
	r.lastStallAt = max(r.lastStallAt, startedAt)
}

// A relayedCall is the part of a call that goes to relays.
type relayedCall struct {
	policy *calling.Call[*Peer]
	record *relayRecord
	// submit replaces a protocol.Submit, and is otherwise nil.
	submit *protocol.RelayedSubmit
	// waitStart is the start of the call, or of the first unserved request that it repeats.
	waitStart time.Duration
	// failed holds the relays that have failed the call other than by a claim of load.
	failed []*Peer
	// isBypassing is set if the replicas were called from the start.
	isBypassing bool
	// isOverdue is set once only the refusal of f+1 replicas keeps the call from them.
	isOverdue bool
}

func (c *call) callRelays() {
	relays, now := &c.set.relays, c.startedAt
	r := &relayedCall{record: relays.getRecord(c.message), policy: &calling.Call[*Peer]{
		Send: c.sendAttempt, IsRedundant: c.options.IsRedundant, MinTimeout: cmp.Or(c.options.MinTimeout, minRelayHedgeDelay),
	}}
	if request, isSubmit := c.message.(*protocol.Submit); isSubmit {
		r.submit = &protocol.RelayedSubmit{Request: request.Request}
		for word := range slices.Chunk(r.submit.Nonce[:], 8) {
			binary.BigEndian.PutUint64(word, c.set.env.Random.Uint64())
		}
	}
	if r.policy.FirstRank = c.options.FirstRank; c.options.Route == ViaRelays { // A poll takes turns among the first relays.
		r.policy.FirstRank %= relayConnectionCount + 1
	}
	c.relayed, r.waitStart = r, relays.takeWaitStart(r.submit, now)
	relays.caller.Start(r.policy)
	switch {
	case c.options.Route == RelaysOnly:
	case now < r.record.bypassEnd:
		r.isBypassing = true
		c.callReplicas()
	default:
		delay := backoff.Draw(c.set.env.Random, stallDelay, 2*stallDelay)
		if r.record.isStalled && now < r.record.lastStallAt+maxProbeDelay { // It probably repeats a call whose timeout has ended the wait.
			delay = max(r.record.stalledSince+delay-now, minRelayHedgeDelay)
		}
		c.scope.After(c.limitFallbackDelay(delay), c.handleStall)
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

// scaleDelay returns delayPerRelay for each counted relay.
func (s *Set) scaleDelay(delayPerRelay time.Duration) time.Duration {
	return delayPerRelay * time.Duration(min(s.relays.knownCount, maxCountedRelays))
}

// spreadDelay returns the host's part of scaleDelay.
func (s *Set) spreadDelay(delayPerRelay time.Duration) time.Duration {
	if s.relays.fallbackPosition == 0 {
		s.relays.fallbackPosition = s.env.Random.Float64()
	}
	return time.Duration(s.relays.fallbackPosition * float64(s.scaleDelay(delayPerRelay)))
}

// handleStall schedules the fallback to the replicas.
func (c *call) handleStall() {
	s, r := c.set, c.relayed
	r.record.markStalled(c.startedAt)
	s.awaitAdmission(c.scope, c.fallBackIfOverdue, c.fallBackToReplicas)
	overdueAt := min(r.waitStart, r.record.stalledSince) + s.scaleDelay(fallbackDelayPerRelay) + s.spreadDelay(fallbackDelayPerRelay)
	delay := overdueAt - s.env.Now()
	if c.scope.IsDeadlineFinal() {
		delay = c.limitFallbackDelay(overdueAt - c.startedAt)
	}
	c.scope.After(delay, func() {
		r.isOverdue = true
		c.fallBackIfOverdue()
	})
}

// fallBackIfOverdue asks all replicas first, since a round of probes may ask only one. A caller with a final deadline learns of an
// outage from the replicas, which still serve reads.
func (c *call) fallBackIfOverdue() {
	s, ignoresOutage := c.set, c.scope.IsDeadlineFinal()
	if !c.relayed.isOverdue || c.policy != nil || s.isRefused(ignoresOutage) {
		return
	}
	s.requestGrants(c.scope, s.listProbeAddresses(), min(grantPollTimeout, (s.env.Now()-c.startedAt)/8), func() {
		if !s.isRefused(ignoresOutage) {
			c.fallBackToReplicas()
		}
	})
}

// needsDialProbe reports whether the call has gone to the replicas without their grants, because those were silent or the relays have
// failed. After an outage that holds for the whole fleet.
func (c *call) needsDialProbe() bool {
	return c.relayed != nil && !c.relayed.isBypassing && !c.scope.IsDeadlineFinal() && !c.set.isAdmitted()
}

// sendUnlessRefused dials the replica of attempt if that grants it or stays silent.
func (c *call) sendUnlessRefused(attempt *calling.Attempt[*Peer]) (cancel func()) {
	s, scope, address := c.set, c.scope.NewChild(), attempt.Replica.address
	isRefused := func() bool { return s.grants.getRecord(address).isRefusing(s.env.Now()) && !s.isAdmitted() }
	var addresses []string
	if !isRefused() {
		addresses = []string{address}
	}
	cancelExchange := func() {}
	s.requestGrants(scope, addresses, dialProbeTimeout, func() {
		if isRefused() {
			attempt.Finish(0, errNoGrant)
		} else {
			cancelExchange = c.startExchange(attempt)
		}
		scope.Close()
	})
	return func() {
		scope.Close()
		cancelExchange()
	}
}

// findConnectedRelay returns the most preferred one, or nil.
func (s *Set) findConnectedRelay() *Peer {
	for _, relay := range s.relays.caller.RankReplicas() {
		if relay.getConnectionState() == calling.Connected {
			return relay
		}
	}
	return nil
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
		*r.record = relayRecord{callType: r.record.callType}
	case err == nil:
		if r.isBypassing && c.set.findConnectedRelay() != nil { // The replicas are one hop nearer, so this shows no fault.
			return
		}
		r.record.markStalled(c.startedAt)
		duration := min(max(2*(now-r.record.stalledSince), minBypassDuration), maxBypassDuration)
		r.record.bypassEnd = now + backoff.AddJitter(c.set.env.Random, duration)
	case !peer.isRelay || refusal != nil && refusal.Code.Temporary() || errors.Is(err, transport.ErrHandshakeRefused):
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
func (s *Set) DemoteRelay(relay *Peer) { s.relays.caller.Demote(relay) }
