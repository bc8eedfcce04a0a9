package peers

import (
	"cmp"
	"encoding/binary"
	"errors"
	"reflect"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/base/backoff"
	"github.com/lomafreight/septet/internal/host/env"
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
	// A call that the relays have not served for minFallbackDelay is stalled. It goes to the replicas after once to twice
	// silenceDelayPerRelay for each relay of the fleet, or stallDelayPerRelay if one responds. The number of relays stands for
	// that of the hosts, so those reach the replicas at a bounded rate, and a small fleet at once.
	minFallbackDelay                         = 2500 * time.Millisecond
	silenceDelayPerRelay, stallDelayPerRelay = 600 * time.Millisecond, 5 * time.Second
	maxCountedRelays                         = 30
	// A log that grows by minBacklogRate entries a second shows a backlog. The delay is then at least that of
	// maxRelays, in which the replicas serve a whole fleet, even for a call near its deadline.
	minBacklogRate = 1000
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
	// A relay can serve one type of call and withhold another, so each has its record.
	records []*relayRecord
	// unservedSince is nil before the first timeout of a request. See unserved.go.
	unservedSince map[requestSubject]*time.Duration
	// headFetch gets a head from the preferred relay.
	headFetch env.SharedOperation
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
	// startHead is the host's head at the start of the call, or nil.
	startHead *schema.Head
	// awaitsHandshake is set if the call has started without a connection.
	awaitsHandshake bool
	// isBypassing is set if the replicas were called from the start.
	isBypassing bool
}

func (c *call) callRelays() {
	relays, now := &c.set.relays, c.startedAt
	r := &relayedCall{record: relays.getRecord(c.message), startHead: c.set.config.Trust.GetHead(), policy: &calling.Call[*Peer]{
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
		r.awaitsHandshake = c.set.findConnectedRelay() == nil
		c.scope.After(c.limitFallbackDelay(minFallbackDelay), c.handleStall)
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

// areRelaysSilent is false once a relay has sent any frame since the start of the call, and so claims that the replicas cause the delay.
func (c *call) areRelaysSilent() bool {
	return c.options.IsResultProven || !slices.ContainsFunc(c.set.relays.peers, func(p *Peer) bool { return p.connection != nil && p.connection.heardAt > c.startedAt })
}

// drawStallDelay returns the time until the stall has lasted once to twice duration. A final deadline shortens it if mayShorten is set.
func (c *call) drawStallDelay(duration time.Duration, mayShorten bool) time.Duration {
	end := min(c.relayed.waitStart, c.relayed.record.stalledSince) + backoff.Draw(c.set.env.Random, duration, 2*duration)
	if mayShorten && c.scope.IsDeadlineFinal() {
		return c.limitFallbackDelay(end - c.startedAt)
	}
	return end - c.set.env.Now()
}

// handleStall schedules the fallback to the replicas.
func (c *call) handleStall() {
	relayCount := min(c.set.relays.knownCount, maxCountedRelays)
	if c.relayed.record.markStalled(c.startedAt); !c.areRelaysSilent() {
		c.scope.After(c.drawStallDelay(stallDelayPerRelay*time.Duration(max(relayCount, maxRelays)), false), c.fallBackToReplicas)
		c.scope.After(c.drawStallDelay(stallDelayPerRelay*time.Duration(relayCount), true), c.fallBackUnlessBacklogged)
		return
	}
	if c.relayed.awaitsHandshake && len(c.exchanges) > 0 {
		relayCount *= calling.QueueTimeoutFactor
	}
	c.scope.After(c.drawStallDelay(silenceDelayPerRelay*time.Duration(relayCount), true), func() {
		if c.areRelaysSilent() {
			c.fallBackToReplicas()
		} else {
			c.handleStall()
		}
	})
}

// fallBackUnlessBacklogged calls the replicas unless verified heads show that those have been busy since the start of the call.
func (c *call) fallBackUnlessBacklogged() {
	s, earlier, relay := c.set, c.relayed.startHead, c.set.findConnectedRelay()
	if earlier == nil || relay == nil || c.policy != nil {
		c.fallBackToReplicas()
		return
	}
	s.relays.headFetch.Join(c.scope, func(done func(error)) {
		scope := s.env.Lifetime.WithTimeout(min(relaySilenceTimeout, (s.env.Now()-c.startedAt)/8))
		relay.connection.Session.SyncChain(scope, func(err error) {
			scope.Close()
			done(err)
		})
	}, func(error) {
		latest := s.config.Trust.GetHead()
		// A relay's head may be a second old, so it need cover only half of the wait.
		if period := max((s.env.Now()-c.startedAt)/2, latest.Seal.Age-earlier.Seal.Age); float64(latest.Size-earlier.Size) < minBacklogRate*period.Seconds() {
			c.fallBackToReplicas()
		}
	}, func() {})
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
func (s *Set) DemoteRelay(relay *Peer) { s.relays.caller.ReportFailure(relay, calling.ErrInvalidReply) }
