package blocking

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/net/calling"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/net/transport"
	"github.com/lomafreight/septet/schema"
)

const (
	// silenceTimeout closes a connection on which a message has been followed by no frame at all. It also
	// bounds a dial, a sync and a connection's own GetChain.
	silenceTimeout = 10 * time.Second
	// A connection is closed after lossTimeout of silence if TCP has retransmitted minLossCount times, since TCP's
	// backoff would then notice the end of an outage later than a dial. From then on it is checked every lossCheckInterval.
	lossTimeout, lossCheckInterval = 3 * time.Second, 250 * time.Millisecond
	minLossCount                   = 3
	// idleCheckInterval is the period of the checks that close silent and unneeded connections.
	idleCheckInterval = 3 * time.Second
	// standbyTimeout is how long an unused connection to a relay or to one of the first f+1 replicas stays open. So a
	// busy host keeps f+1 connections and an idle host one. See journal/calling-policy.md.
	standbyTimeout = 30 * time.Second
)

var (
	errPacketsLost    = fmt.Errorf("%w: its packets are lost", calling.ErrNoResponse)
	errNotMember      = errors.New("replica's key is not that of a current member")
	errDialBudget     = errors.New("budget for dials is spent")
	errConnectionIdle = errors.New("connection was closed while idle")
)

// A connection carries concurrent exchanges with one replica. It dials in the background, and
// holds back each message that needs authentication until the replica's key is in the epoch chain.
type connection struct {
	replica *replica
	client  *Client
	hostKey ed25519.PrivateKey
	// hedge, unless nil, lets a loaded replica decline the dial.
	hedge *transport.Hedge
	// ctx ends when the connection has failed.
	ctx    context.Context
	cancel context.CancelFunc
	// peer is nil until the replica has authenticated.
	peer atomic.Pointer[schema.Member]
	// authenticated is closed once peer is set.
	authenticated chan struct{}
	// chainMutex lets one GetChain serve all the replies that wait for the same epoch.
	chainMutex sync.Mutex
	// isRepairingChain keeps the reply to the GetChain of repairChain from starting another.
	isRepairingChain atomic.Bool

	mutex   sync.Mutex
	socket  *transport.ReplicaConn
	err     error
	lastID  uint64
	pending map[uint64]*exchange
	held    []heldFrame
	// startedAt is the time of the last exchange's start.
	startedAt time.Time
	// unansweredSince is the time of the first message since the last frame, or zero.
	unansweredSince time.Time
}

type heldFrame struct {
	exchange            *exchange
	payload             []byte
	needsAuthentication bool
}

func openConnection(r *replica, hedge *transport.Hedge) *connection {
	c := &connection{replica: r, hedge: hedge, client: r.client, hostKey: r.client.getHostKey(), pending: make(map[uint64]*exchange)}
	c.authenticated = make(chan struct{})
	c.ctx, c.cancel = context.WithCancel(r.client.lifetime)
	if !r.client.runInBackground(c.run) {
		c.fail(ErrClosed)
	}
	return c
}

// getPeer returns the member that authenticated, with the key that it used, or nil.
func (c *connection) getPeer() *schema.Member { return c.peer.Load() }

// getCurrentMemberID returns 0 unless the replica has authenticated with a key of the latest epoch.
func (c *connection) getCurrentMemberID() schema.MemberID {
	if peer := c.getPeer(); peer != nil && c.client.Chain().Latest().ByKey(peer.SigningKey) != nil {
		return peer.ID
	}
	return 0
}

// isEstablished reports whether the handshake and any authentication are complete.
func (c *connection) isEstablished() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.getPeer() != nil || c.replica.isRelay && c.socket != nil
}

// isUsable reports whether the connection is open and both ends' keys are still the current ones.
func (c *connection) isUsable() bool {
	if c.getPeer() != nil && c.getCurrentMemberID() == 0 {
		return false
	}
	return c.ctx.Err() == nil && slices.Equal(c.hostKey, c.client.getHostKey())
}

// startExchange sends message, or holds it until the connection is ready. The end of the exchange
// signals wakeup. Attempt may be nil.
func (c *connection) startExchange(message protocol.Message, attempt *calling.Attempt[*replica], wakeup chan<- struct{}) *exchange {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.lastID++
	c.startedAt = time.Now()
	e := &exchange{connection: c, id: c.lastID, attempt: attempt, wakeup: wakeup}
	_, e.isSubmit = message.(*protocol.Submit)
	_, e.isHedge = message.(*protocol.Hedge)
	payload, err := wire.Encode(&protocol.Frame{CallID: e.id, Message: message})
	err = cmp.Or(c.err, err)
	if err != nil {
		e.finishLocked(nil, err)
		return e
	}
	c.pending[e.id] = e
	if frame := (heldFrame{e, payload, needsAuthentication(message)}); !c.trySendLocked(frame) {
		c.held = append(c.held, frame)
	}
	return e
}

// needsAuthentication is false for the calls by which a replica proves its key. Their replies verify themselves.
func needsAuthentication(message protocol.Message) bool {
	switch message.(type) {
	case *protocol.GetChain, *protocol.GetRecoveries:
		return false
	default:
		return true
	}
}

// trySendLocked sends frame, or drops it if its exchange has ended. It returns false if frame must wait.
func (c *connection) trySendLocked(frame heldFrame) bool {
	if frame.exchange.state.isDone {
		return true
	}
	if c.socket == nil || (frame.needsAuthentication && c.getPeer() == nil && !c.replica.isRelay) {
		return false
	}
	if err := c.socket.Send(frame.payload); err != nil {
		frame.exchange.finishLocked(nil, err)
		return true
	}
	frame.exchange.state.wasSent = true
	if frame.exchange.isSubmit {
		c.client.counters.submits.Add(1)
	} else if frame.exchange.isHedge {
		c.client.counters.hedges.Add(1)
	}
	if c.unansweredSince.IsZero() {
		c.unansweredSince = time.Now()
	}
	return true
}

func (c *connection) sendHeldFrames() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.held = slices.DeleteFunc(c.held, c.trySendLocked)
}

// fail closes the connection and ends every exchange with err.
func (c *connection) fail(err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.failLocked(err)
}

func (c *connection) failLocked(err error) {
	c.err = cmp.Or(c.err, err)
	c.cancel()
	c.held = nil
	for _, e := range c.pending {
		e.finishLocked(nil, c.err)
	}
}

// run dials, and then reads frames until the connection fails.
func (c *connection) run() {
	socket, err := c.dial()
	if err != nil {
		c.fail(err)
		return
	}
	context.AfterFunc(c.ctx, socket.Close)
	c.mutex.Lock()
	c.socket = socket
	c.mutex.Unlock()
	c.sendHeldFrames()
	time.AfterFunc(addJitter(idleCheckInterval), c.closeIfUnneeded)
	if !c.replica.isRelay && !c.tryAuthenticate(socket.PeerKey()) {
		c.client.runInBackground(func() { c.authenticateAfterSync(socket.PeerKey()) })
	}
	for err == nil {
		var payload []byte
		payload, err = socket.Receive()
		if err == nil {
			err = c.handleFrame(payload)
		}
	}
	c.fail(fmt.Errorf("connection failed: %w", err))
}

func (c *connection) dial() (*transport.ReplicaConn, error) {
	c.client.counters.dials.Add(1)
	ctx, cancel := context.WithTimeout(c.ctx, silenceTimeout)
	defer cancel()
	socket, err := transport.Dialer(c.client.config.DialContext).DialHedge(ctx, c.replica.address, c.hostKey, c.hedge)
	if err == nil {
		return socket, nil
	}
	if c.hedge == nil || !errors.Is(err, transport.ErrHandshakeRefused) {
		return nil, fmt.Errorf("unreachable: %w", err)
	}
	c.client.counters.declinedDials.Add(1)
	if c.hedge.IsSync {
		return nil, calling.ErrSaturated
	}
	return nil, calling.ErrDialDeclined
}

// tryAuthenticate releases the held frames if key is a member's in the latest known epoch.
func (c *connection) tryAuthenticate(key schema.PublicKey) bool {
	chain := c.client.Chain()
	if chain == nil || chain.Latest().ByKey(key) == nil {
		return false
	}
	c.peer.Store(chain.Latest().ByKey(key))
	close(c.authenticated)
	c.sendHeldFrames()
	return true
}

// authenticateAfterSync lets a replica with an unknown key supply the epochs that introduce it.
func (c *connection) authenticateAfterSync(key schema.PublicKey) {
	err := c.syncChain(c.ctx)
	if !c.tryAuthenticate(key) {
		// A refusal by an unauthenticated replica is only text.
		err = fmt.Errorf("cannot authenticate: %s", cmp.Or(err, errNotMember).Error())
		c.fail(err)
	}
}

// syncChain extends the client's chain and head with this replica's.
func (c *connection) syncChain(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, silenceTimeout)
	defer cancel()
	for hasMore := true; hasMore; {
		message := c.client.trust.newChainCall()
		reply, err := roundTrip[*protocol.ChainReply](ctx, c, message)
		if err == nil {
			hasMore, err = c.client.trust.applyChainReply(message, reply)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *connection) handleFrame(payload []byte) error {
	var frame protocol.Frame
	if err := wire.Unmarshal(payload, &frame); err != nil {
		return fmt.Errorf("%w: %w", calling.ErrInvalidReply, err)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.unansweredSince = time.Time{}
	e := c.pending[frame.CallID]
	if e == nil {
		return nil // the exchange was cancelled
	}
	switch message := frame.Message.(type) {
	case *protocol.Accepted:
		if e.attempt != nil && !e.isAccepted {
			e.isAccepted = true
			c.client.replicas.loop.Post(e.attempt.Acknowledge)
		}
	case *protocol.ChainReply:
		if !c.mayFollowRecovery(message) {
			e.finishLocked(message, nil)
		} else if !e.isAwaitingChain {
			e.isAwaitingChain = true
			c.client.runInBackground(func() { c.finishAfterRecoveries(e, message) })
		}
	case *protocol.Refused:
		if message.Code == schema.Unavailable { // also the code for a client whose head is ahead of the log
			c.replica.recoveriesEpochCount.Store(0)
		}
		if e.isHedge && message.Code == schema.Overloaded {
			c.client.counters.probes.Add(1)
		}
		e.finishLocked(nil, &message.Refusal)
	case *protocol.Committed:
		if !c.lacksEpochOf(&message.Receipt.Head) {
			e.finishLocked(message, nil)
		} else if !e.isAwaitingChain {
			e.isAwaitingChain = true
			c.client.runInBackground(func() { c.finishAfterSync(e, message) })
		}
	default:
		e.finishLocked(message, nil)
	}
	return nil
}

// lacksEpochOf reports whether head shows an epoch that the client's chain does not have.
func (c *connection) lacksEpochOf(head *schema.Head) bool {
	chain := c.client.Chain()
	if chain == nil {
		return true
	}
	_, err := chain.MembershipAfter(head)
	return err != nil
}

// finishAfterSync delivers reply once its sender has had the chance to supply the missing epochs.
// Meanwhile the caller goes on hedging, so a replica that invents an epoch delays nothing.
func (c *connection) finishAfterSync(e *exchange, reply *protocol.Committed) {
	c.chainMutex.Lock()
	if state := e.getState(); !state.isDone && c.lacksEpochOf(&reply.Receipt.Head) {
		_ = c.syncChain(c.ctx) // If this fails, so does the verification of the reply.
	}
	c.chainMutex.Unlock()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.client.Chain() == nil {
		e.finishLocked(nil, errNotMember)
		return
	}
	e.finishLocked(reply, nil)
}

// closeIfUnneeded closes the connection if it is silent, or if it is idle and not the primary
// replica's. Otherwise it schedules itself again.
func (c *connection) closeIfUnneeded() {
	c.syncRecoveriesIfDue()
	c.closeIfIdle(c.getIdleTimeout())
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch silence := time.Since(c.unansweredSince); {
	case c.ctx.Err() != nil:
	case c.unansweredSince.IsZero():
		time.AfterFunc(idleCheckInterval, c.closeIfUnneeded)
	case silence >= lossTimeout && c.socket.CountRetransmissions() >= minLossCount:
		c.failLocked(errPacketsLost)
	case silence > silenceTimeout:
		c.failLocked(calling.ErrNoResponse)
	default:
		time.AfterFunc(max(lossTimeout-silence, lossCheckInterval), c.closeIfUnneeded)
	}
}

func (c *connection) getIdleTimeout() time.Duration {
	replicas, rank, isPrimary := c.client.replicas, -1, false
	replicas.runOnLoop(func() {
		rank, isPrimary = slices.Index(replicas.caller.RankReplicas(), c.replica), replicas.caller.GetPrimary() == c.replica
	})
	switch {
	case c.replica.isRelay:
		return standbyTimeout
	case rank < 0 || !c.isUsable():
	case isPrimary:
		return math.MaxInt64
	case c.getPeer() != nil && rank <= c.client.Chain().Latest().MaxFaulty():
		return standbyTimeout
	}
	return idleCheckInterval
}

// closeIfIdle closes the connection if it has no pending exchange, and has started none for timeout.
func (c *connection) closeIfIdle(timeout time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.pending) == 0 && time.Since(c.startedAt) >= timeout {
		c.failLocked(errConnectionIdle)
	}
}

// getError returns the reason why the connection has closed, or nil.
func (c *connection) getError() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.err
}
