package peers

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/base/backoff"
	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/host/trust"
	"github.com/lomafreight/septet/internal/names/heartbeat"
	"github.com/lomafreight/septet/internal/net/calling"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/net/transport"
	"github.com/lomafreight/septet/schema"
)

const (
	// silenceTimeout closes a connection on which a message has been followed by no frame at all. It also
	// bounds a dial and a sync.
	silenceTimeout = 10 * time.Second
	// A connection is closed after lossTimeout of silence if TCP has retransmitted minLossCount times, since TCP's
	// backoff would then notice the end of an outage later than a dial. From then on it is checked every lossCheckInterval.
	lossTimeout, lossCheckInterval = 3 * time.Second, 250 * time.Millisecond
	minLossCount                   = 3
	// idleCheckInterval is the period of the checks that close silent and unneeded connections.
	idleCheckInterval = 3 * time.Second
	// standbyTimeout is how long an unused connection to a further relay or to one of the first f+1 replicas stays open. So a
	// busy host keeps f+1 connections and an idle host one. See journal/calling-policy.md.
	standbyTimeout = 30 * time.Second
	// fallbackIdleTimeout keeps a connection with a ticket open from one heartbeat to the next.
	fallbackIdleTimeout = heartbeat.Interval + time.Second
	// grantedCallIdleTimeout applies instead to one for calls, so that the next host gets its socket.
	grantedCallIdleTimeout = time.Second
)

var (
	errPacketsLost    = fmt.Errorf("%w: its packets are lost", calling.ErrNoResponse)
	errConnectionIdle = errors.New("connection was closed while idle")
)

// A connectionState is the furthest stage that a connection has reached.
type connectionState uint8

const (
	dialing connectionState = iota
	// authenticating lasts until the key of a replica is in the epoch chain.
	authenticating
	established
)

// A Connection carries concurrent exchanges with one peer. It holds back each message that needs authentication
// until it is established. It implements trust.Peer and Handler.
type Connection struct {
	// Session extends the host's trusted state from this connection.
	Session *trust.Session

	peer    *Peer
	set     *Set
	hostKey ed25519.PrivateKey
	// ticket is nil unless a host with relays has opened the connection in their place.
	ticket *protocol.DialRequest
	// scope is cancelled with the reason for which the connection closes.
	scope  *sched.Scope
	socket Socket
	state  connectionState
	// member is nil until a replica has authenticated, and has the key that it used.
	member *schema.Member
	// settled is published when the connection is established, or with its failure.
	settled sched.Event[error]

	// requests packs the calls that submit or cancel one.
	requests *protocol.Packer
	lastID   uint64
	pending  map[uint64]*exchange
	held     []*exchange
	// usedAt is the time of the last exchange's start.
	usedAt time.Duration
	// unansweredSince is the time of the first message since the last frame, if isUnanswered is set.
	unansweredSince time.Duration
	isUnanswered    bool
}

// openConnection takes a ticket, or nil.
func openConnection(p *Peer, ticket *protocol.DialRequest) *Connection {
	s := p.set
	c := &Connection{peer: p, set: s, hostKey: s.config.GetHostKey(), ticket: ticket, scope: s.env.Lifetime.NewChild(), pending: map[uint64]*exchange{}}
	c.requests = protocol.NewCallPacker(s.env, c.sendRequests)
	c.Session = s.config.Trust.NewSession(c.scope, c)
	if c.scope.Err() != nil {
		return c
	}
	if s.counters.dials.Add(1); p.isRelay {
		s.counters.relayDials.Add(1)
	}
	c.socket = s.config.Network.Dial(p.address, c.hostKey, c)
	c.scope.OnCancel(c.releaseSocket)
	c.scope.After(silenceTimeout, func() {
		if c.state == dialing {
			c.HandleClose(context.DeadlineExceeded)
		}
	})
	return c
}

// releaseSocket ends every exchange with the cause of the closure.
func (c *Connection) releaseSocket() {
	c.requests.Flush()
	c.socket.Close()
	c.held = nil
	for _, id := range slices.Sorted(maps.Keys(c.pending)) {
		if e := c.pending[id]; e != nil { // The end of a download also ends the exchange of its page.
			e.finish(nil, c.scope.Err())
		}
	}
	c.settled.Publish(c.scope.Err())
}

// GetTicket implements Handler.
func (c *Connection) GetTicket() *protocol.DialRequest { return c.ticket }

// IsRelay implements trust.Peer.
func (c *Connection) IsRelay() bool { return c.peer.isRelay }

// GetName implements trust.Peer.
func (c *Connection) GetName() string { return c.peer.getName() }

// getCurrentMemberID returns 0 unless the replica has authenticated with a key of the latest epoch.
func (c *Connection) getCurrentMemberID() schema.MemberID {
	if c.member != nil && c.set.config.Trust.GetChain().Latest().ByKey(c.member.SigningKey) != nil {
		return c.member.ID
	}
	return 0
}

// isUsable reports whether the connection is open and both ends' keys are still the current ones.
func (c *Connection) isUsable() bool {
	return c.scope.Err() == nil && (c.member == nil || c.getCurrentMemberID() != 0) && bytes.Equal(c.hostKey, c.set.config.GetHostKey())
}

// HandleOpen implements Handler. A replica with an unknown key may supply the epochs that introduce it.
func (c *Connection) HandleOpen(peerKey schema.PublicKey) {
	if c.scope.Err() != nil {
		return
	}
	c.state = authenticating
	c.scope.After(backoff.AddJitter(c.set.env.Random, idleCheckInterval), c.closeIfUnneeded)
	if c.tryAuthenticate(peerKey) {
		return
	}
	c.sendHeldMessages()
	c.Session.SyncChain(c.scope, func(err error) {
		if c.scope.Err() == nil && !c.tryAuthenticate(peerKey) {
			// A refusal by an unauthenticated replica is only text.
			c.scope.Cancel(fmt.Errorf("cannot authenticate: %s", cmp.Or(err, trust.ErrNotMember).Error()))
		}
	})
}

// tryAuthenticate establishes the connection if it leads to a relay, or if key is a member's in the latest known epoch.
func (c *Connection) tryAuthenticate(key schema.PublicKey) bool {
	if chain := c.set.config.Trust.GetChain(); chain != nil && !c.peer.isRelay {
		c.member = chain.Latest().ByKey(key)
	}
	if c.member == nil && !c.peer.isRelay {
		return false
	}
	c.state = established
	c.sendHeldMessages()
	c.settled.Publish(nil)
	return true
}

// HandleClose implements Handler.
func (c *Connection) HandleClose(err error) {
	if c.scope.Err() != nil {
		return
	}
	isRefused := errors.Is(err, transport.ErrHandshakeRefused)
	if c.ticket != nil && isRefused {
		c.peer.recordRefusedTicket(c.ticket)
	}
	if c.state != dialing {
		c.scope.Cancel(fmt.Errorf("connection failed: %w", err))
		return
	}
	c.scope.Cancel(fmt.Errorf("unreachable: %w", err))
	if c.peer.isRelay && !isRefused {
		c.set.checkRelayReachability()
	}
}

// HandleFrame implements Handler.
func (c *Connection) HandleFrame(frame *protocol.Frame) {
	c.isUnanswered = false
	if c.peer.isRelay {
		c.set.fallback.health.RecordAnswer(c.set.env.Now())
	} else if c.ticket != nil {
		c.peer.grant.ticketCount, c.peer.grant.refusedTicketCount, c.peer.grant.ticketAt = 0, 0, 0
	}
	for _, reply := range frame.Unpack() {
		if e := c.pending[reply.CallID]; e != nil { // Otherwise the exchange was cancelled.
			e.handleReply(reply.Message)
		}
	}
}

// closeIfUnneeded closes the connection if it is silent, or if it is idle and not the primary
// replica's. Otherwise it schedules itself again.
func (c *Connection) closeIfUnneeded() {
	if c.state == established {
		c.Session.Poll()
	}
	c.closeIfIdle(c.getIdleTimeout())
	switch silence := c.set.env.Now() - c.unansweredSince; {
	case !c.isUnanswered:
		c.scope.After(idleCheckInterval, c.closeIfUnneeded)
	case silence >= lossTimeout && c.socket.CountRetransmissions() >= minLossCount:
		c.scope.Cancel(errPacketsLost)
	case silence > silenceTimeout:
		c.scope.Cancel(calling.ErrNoResponse)
	default:
		c.scope.After(max(lossTimeout-silence, lossCheckInterval), c.closeIfUnneeded)
	}
}

func (c *Connection) getIdleTimeout() time.Duration {
	switch {
	case c.peer.isRelay && c.isUsable() && c.set.isPreferredRelay(c.peer):
		return math.MaxInt64
	case c.peer.isRelay:
		return standbyTimeout
	case c.ticket != nil && c.set.HasRelays() && c.ticket.Purpose == protocol.DialForCalls:
		return grantedCallIdleTimeout
	case c.ticket != nil && c.set.HasRelays():
		return fallbackIdleTimeout
	case c.set.HasRelays():
		return idleCheckInterval
	}
	switch rank := slices.Index(c.set.RankReplicas(), c.peer); {
	case rank < 0 || !c.isUsable():
	case c.set.caller.GetPrimary() == c.peer:
		return math.MaxInt64
	case c.member != nil && rank <= c.set.config.Trust.GetChain().Latest().MaxFaulty():
		return standbyTimeout
	}
	return idleCheckInterval
}

// closeIfIdle closes the connection if it has no pending exchange, and has started none for timeout.
func (c *Connection) closeIfIdle(timeout time.Duration) {
	if len(c.pending) == 0 && c.set.env.Now()-c.usedAt >= timeout {
		c.scope.Cancel(errConnectionIdle)
	}
}
