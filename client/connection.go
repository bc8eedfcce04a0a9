package client

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/net/transport"
	"github.com/lomafreight/septet/schema"
)

const (
	// dialTimeout bounds the TCP and TLS handshakes, and chainSyncTimeout a connection's own GetChain.
	dialTimeout      = 10 * time.Second
	chainSyncTimeout = 5 * time.Second
	// silenceTimeout closes a connection on which a message has been followed by no frame at all.
	silenceTimeout = 10 * time.Second
	// idleCheckInterval is the period of the checks that close silent and unneeded connections.
	idleCheckInterval = 3 * time.Second
)

var (
	errNotMember = errors.New("replica's key is not that of a current member")
	// errBusy is not a fault of the replica.
	errBusy           = names.ErrBusy
	errConnectionIdle = errors.New("connection was closed while idle")
)

// A connection carries concurrent exchanges with one replica. It dials in the background, and
// holds back each message that needs authentication until the replica's key is in the epoch chain.
type connection struct {
	replica *replica
	client  *Client
	hostKey ed25519.PrivateKey
	// isSpeculative makes the dial one that a busy replica refuses, with errBusy.
	isSpeculative bool
	// ctx ends when the connection has failed.
	ctx    context.Context
	cancel context.CancelFunc
	// peer is nil until the replica has authenticated.
	peer atomic.Pointer[schema.Member]
	// isReportedBusy is set for as long as the replica keeps proving that the cluster is busy.
	isReportedBusy atomic.Bool
	// chainMutex lets one GetChain serve all the replies that wait for the same epoch.
	chainMutex sync.Mutex

	mutex   sync.Mutex
	socket  *transport.ReplicaConn
	err     error
	lastID  uint64
	pending map[uint64]*exchange
	held    []heldFrame
	// startedAt is the time of the last exchange's start, and receivedAt that of the last frame.
	startedAt, receivedAt time.Time
	// unansweredSince is the time of the first message since the last frame, or zero.
	unansweredSince time.Time
	// earlyHedgeCount counts the pending exchanges of a Hedge, and nextEarlyHedge delays further ones.
	earlyHedgeCount int
	nextEarlyHedge  time.Time
	// committedAt is the time of the last Committed, and nextTrial the earliest for a further trial.
	committedAt, nextTrial time.Time
}

type heldFrame struct {
	exchange            *exchange
	payload             []byte
	needsAuthentication bool
}

func openConnection(r *replica, isSpeculative bool) *connection {
	c := &connection{replica: r, isSpeculative: isSpeculative, client: r.client, hostKey: r.client.getHostKey(), pending: make(map[uint64]*exchange)}
	c.ctx, c.cancel = context.WithCancel(r.client.lifetime)
	if !r.client.runInBackground(c.run) {
		c.fail(ErrClosed)
	}
	return c
}

// getPeer returns the member that authenticated, with the key that it used, or nil.
func (c *connection) getPeer() *schema.Member { return c.peer.Load() }

// isUsable reports whether the connection is open and both ends' keys are still the current ones.
func (c *connection) isUsable() bool {
	if peer := c.getPeer(); peer != nil && c.client.Chain().Latest().ByKey(peer.SigningKey) == nil {
		return false
	}
	return c.ctx.Err() == nil && slices.Equal(c.hostKey, c.client.getHostKey())
}

// hasReceivedSince reports whether the connection is open and has received a frame after start.
func (c *connection) hasReceivedSince(start time.Time) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.err == nil && c.receivedAt.After(start)
}

// start sends message, or holds it until the connection is ready. The end of the exchange signals wakeup.
func (c *connection) start(message protocol.Message, wakeup chan<- struct{}) *exchange {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.lastID++
	c.startedAt = time.Now()
	e := &exchange{connection: c, id: c.lastID, startedAt: c.startedAt, wakeups: []chan<- struct{}{wakeup}}
	if _, e.isEarlyHedge = message.(*protocol.Hedge); e.isEarlyHedge {
		c.earlyHedgeCount++
	}
	payload, err := wire.Encode(&protocol.Frame{CallID: e.id, Message: message})
	if err = cmp.Or(c.err, err); err != nil {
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
	if frame.exchange.state.isDone() {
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
		c.replica.recordDial(err)
		c.fail(err)
		return
	}
	context.AfterFunc(c.ctx, socket.Close)
	c.mutex.Lock()
	c.socket = socket
	c.mutex.Unlock()
	c.sendHeldFrames()
	time.AfterFunc(addJitter(idleCheckInterval), c.closeIfUnneeded)
	if c.replica.isRelay {
		c.replica.recordDial(nil)
	} else if !c.tryAuthenticate(socket.PeerKey()) {
		c.client.runInBackground(func() { c.authenticateAfterSync(socket.PeerKey()) })
	}
	for err == nil {
		var payload []byte
		if payload, err = socket.Receive(); err == nil {
			err = c.handleFrame(payload)
		}
	}
	c.fail(fmt.Errorf("connection failed: %w", err))
}

func (c *connection) dial() (*transport.ReplicaConn, error) {
	c.client.counters.dials.Add(1)
	ctx, cancel := context.WithTimeout(c.ctx, dialTimeout)
	defer cancel()
	dialer := transport.Dialer(c.client.config.DialContext)
	dial := dialer.Dial
	if c.isSpeculative {
		dial = dialer.DialSpeculatively
	}
	switch socket, err := dial(ctx, c.replica.address, c.hostKey); {
	case err == nil:
		return socket, nil
	case c.isSpeculative && errors.Is(err, transport.ErrHandshakeRefused):
		c.client.counters.declinedDials.Add(1)
		if errors.Is(err, transport.ErrRateLimited) {
			return nil, errBusy
		}
		return nil, names.ErrSaturated
	default:
		return nil, fmt.Errorf("unreachable: %w", err)
	}
}

// tryAuthenticate releases the held frames if key is a member's in the latest known epoch.
func (c *connection) tryAuthenticate(key schema.PublicKey) bool {
	chain := c.client.Chain()
	if chain == nil || chain.Latest().ByKey(key) == nil {
		return false
	}
	c.peer.Store(chain.Latest().ByKey(key))
	c.replica.recordDial(nil)
	c.sendHeldFrames()
	return true
}

// authenticateAfterSync lets a replica with an unknown key supply the epochs that introduce it.
func (c *connection) authenticateAfterSync(key schema.PublicKey) {
	err := c.syncChain(c.ctx)
	if !c.tryAuthenticate(key) {
		// A refusal by an unauthenticated replica is only text.
		err = fmt.Errorf("cannot authenticate: %s", cmp.Or(err, errNotMember).Error())
		c.replica.recordDial(err)
		c.fail(err)
	}
}

// syncChain extends the client's chain and head with this replica's.
func (c *connection) syncChain(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, chainSyncTimeout)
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
		c.replica.penalize(maxPenalty)
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.receivedAt, c.unansweredSince = time.Now(), time.Time{}
	e := c.pending[frame.CallID]
	if e == nil {
		return nil // the exchange was cancelled
	}
	switch message := frame.Message.(type) {
	case *protocol.Accepted:
		if e.state.dueAt.IsZero() {
			e.state.dueAt = c.receivedAt.Add(min(message.EstimatedWait, maxEstimate))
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
		e.finishLocked(nil, &message.Refusal)
	case *protocol.Committed:
		c.committedAt = c.receivedAt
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
	if state := e.getState(); !state.isDone() && c.lacksEpochOf(&reply.Receipt.Head) {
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

// closeIfUnneeded closes the connection if it is silent, or if it is idle and not the home
// connection. Otherwise it schedules itself again.
func (c *connection) closeIfUnneeded() {
	c.syncRecoveriesIfDue()
	isHome := c.client.replicas.rank()[0] == c.replica && c.isUsable()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch {
	case c.ctx.Err() != nil:
	case !c.unansweredSince.IsZero() && time.Since(c.unansweredSince) > silenceTimeout:
		c.failLocked(errNoResponse)
	case !isHome && len(c.pending) == 0 && time.Since(c.startedAt) > idleCheckInterval:
		c.failLocked(errConnectionIdle)
	default:
		time.AfterFunc(idleCheckInterval, c.closeIfUnneeded)
	}
}
