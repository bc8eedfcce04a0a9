package peers

import (
	"cmp"
	"container/list"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/net/calling"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/net/transport"
)

const (
	// A relay answers or accepts a call at once. One that has not for relaySilenceTimeout is replaced.
	relaySilenceTimeout = 750 * time.Millisecond
	// minRelayHedgeDelay lets a relay hedge its own call to a distant replica, before a read goes to the next relay.
	minRelayHedgeDelay = 500 * time.Millisecond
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
	// AsFallback calls only replicas. A host with relays needs their grants.
	AsFallback
)

// A relayedCall is the part of a call that goes to relays.
type relayedCall struct {
	policy *calling.Call[*Peer]
	// submit replaces a protocol.Submit, and is otherwise nil.
	submit *protocol.RelayedSubmit
	// failed holds the relays that have failed the call other than by a claim of load.
	failed []*Peer
	// The call is element of queue, which is one of those of fallbackState, until it goes to the replicas or ends. Both may be nil.
	queue   *list.List
	element *list.Element
	// acceptsOutage is set once the caller's deadline is so near that it should learn of an outage from the replicas.
	acceptsOutage bool
}

func (c *call) callRelays() {
	r := &relayedCall{policy: &calling.Call[*Peer]{
		Send: c.sendAttempt, IsRedundant: c.options.IsRedundant, MinTimeout: cmp.Or(c.options.MinTimeout, minRelayHedgeDelay),
	}}
	if request, isSubmit := c.message.(*protocol.Submit); isSubmit {
		r.submit = &protocol.RelayedSubmit{Request: request.Request}
		for word := range slices.Chunk(r.submit.Nonce[:], 8) {
			binary.BigEndian.PutUint64(word, c.set.env.Random.Uint64())
		}
	}
	c.relayed, r.policy.FirstRank = r, c.options.FirstRank
	if c.options.Route == ViaRelays {
		r.policy.FirstRank %= relayConnectionCount + 1 // A poll takes turns among the first relays.
		c.scheduleFallback()
	}
	c.set.relays.caller.Start(r.policy)
}

// observeAttempt takes the outcome of each attempt of a call ViaRelays.
func (c *call) observeAttempt(peer *Peer, err error) {
	r, health := c.relayed, &c.set.fallback.health
	switch refusal := GetRefusal(err); {
	case err == nil && peer.isRelay:
		health.RecordResult()
	case err == nil:
		health.RecordFailure(c.startedAt)
	case !peer.isRelay || refusal != nil && refusal.Code.Temporary() || errors.Is(err, transport.ErrHandshakeRefused):
	case peer.getConnectionState() == calling.Connected && !slices.Contains(r.failed, peer):
		// Further relays would exceed the connections of a host.
		if r.failed = append(r.failed, peer); len(r.failed) >= min(len(c.set.relays.peers), relayConnectionCount) {
			c.handleStall()
		}
	}
}

// DemoteRelay makes calls avoid a relay whose answer, or lack of one, has turned out to be its own fault.
func (s *Set) DemoteRelay(relay *Peer) { s.relays.caller.Demote(relay) }
