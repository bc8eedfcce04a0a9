package sim

import (
	"crypto/ed25519"
	"errors"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/host/peers"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/net/transport"
	"github.com/lomafreight/septet/schema"
)

const (
	// helloFlightCount is the number of one-way delays until a replica has a client's TLS hello. Its answer takes another.
	helloFlightCount = 3
	// cutConnectionTimeout is how long a connection lasts after it has lost a frame.
	cutConnectionTimeout = 5 * time.Second
	// lostFrameRetransmissionCount is what TCP reports once a client has sent across a cut.
	lostFrameRetransmissionCount = 3
)

var errConnectionFailed = errors.New("connection was refused or reset")

// A server is the process of a replica or a relay.
type server interface {
	sched.Scheduler
	isRunning() bool
	isCutOff() bool
	runHandshake(done func())
	chargeMessage(byteCount int)
	// openSession passes each encoded reply to send.
	openSession(clientKey schema.PublicKey, send func([]byte)) serverSession
}

// A serverSession is the end of a connection at a server that has proved key.
type serverSession struct {
	key    schema.PublicKey
	handle func(protocol.Frame)
	close  func()
}

func (*process) isCutOff() bool { return false }

func (p *process) openSession(clientKey schema.PublicKey, send func([]byte)) serverSession {
	replies := protocol.NewReplyPacker(p, func(frame protocol.Frame) { send(protocol.EncodeReply(frame)) })
	session := p.inbox.NewSession(clientKey, replies.Send)
	return serverSession{schema.PublicKeyOf(p.directory.SigningKey), func(frame protocol.Frame) {
		for _, call := range replies.UnpackCalls(frame) {
			p.replica.cluster.observeClientCall(clientKey, call.Message)
			if delay := p.replica.cluster.HeartbeatDelay; delay > 0 && isHeartbeatCall(call.Message) {
				p.After(delay, func() { session.Handle(call) })
			} else {
				session.Handle(call)
			}
		}
	}, session.Close}
}

func isHeartbeatCall(call protocol.Message) bool {
	switch call.(type) {
	case *protocol.Heartbeat, *protocol.HeartbeatColumn:
		return true
	default:
		return false
	}
}

// A clientConnection is an ordered stream between a Client and one server. It implements peers.Socket.
type clientConnection struct {
	// receivedAt is the time of the last frame from the server, or 0.
	receivedAt time.Duration
	client     *Client
	handler    peers.Handler
	machine    *Machine
	// process is nil if the machine had none at the dial. Session is zero until its side of the handshake has ended.
	process server
	session serverSession
	// ticket is that of a host that dials a replica in place of its relays. removeFallback is nil until the replica counts it.
	ticket         *protocol.DialRequest
	removeFallback func()
	// Frames arrive no earlier than these times, one for each direction.
	callArrival, replyArrival time.Duration
	isClosed                  bool
	// isCut is set once a frame is lost. No later one arrives, in either direction.
	isCut, hasLostCall bool
}

// Dial implements peers.Network. It draws among the twins that share an address.
func (p clientProcess) Dial(address string, hostKey ed25519.PrivateKey, handler peers.Handler) peers.Socket {
	cluster := p.client.cluster
	if index := slices.IndexFunc(cluster.Relays, func(r *Relay) bool { return r.Address == address }); index >= 0 {
		to := cluster.Relays[index]
		to.DialCount++
		return p.client.dialServer(&to.Client.Machine, relayServer{clientProcess{to.Client}, to.Core}, hostKey, handler)
	}
	p.client.ReplicaDialCount++
	if p.client.OnReplicaDial != nil {
		p.client.OnReplicaDial(address)
	}
	machines := slices.DeleteFunc(slices.Clone(cluster.Replicas), func(r *Replica) bool { return r.Address != address })
	if len(machines) == 0 {
		machines = []*Replica{new(Replica)}
	}
	return p.client.dialReplica(machines[cluster.Random.IntN(len(machines))], hostKey, handler)
}

func (c *Client) dialReplica(to *Replica, hostKey ed25519.PrivateKey, handler peers.Handler) *clientConnection {
	if to.process == nil {
		return c.dialServer(&to.Machine, nil, hostKey, handler)
	}
	return c.dialServer(&to.Machine, to.process, hostKey, handler)
}

func (c *Client) dialServer(machine *Machine, process server, hostKey ed25519.PrivateKey, handler peers.Handler) *clientConnection {
	connection := &clientConnection{client: c, handler: handler, machine: machine, process: process, callArrival: c.cluster.Now()}
	for range helloFlightCount {
		connection.callArrival += connection.drawDelay()
	}
	c.cluster.After(2*connection.drawDelay(), connection.watchProcesses)
	connection.ticket = handler.GetTicket()
	connection.transmitCall(0, func() {
		if connection.admitTicket() {
			connection.process.runHandshake(func() { connection.openSession(schema.PublicKeyOf(hostKey)) })
		}
	})
	return connection
}

func (c *clientConnection) openSession(clientKey schema.PublicKey) {
	if !c.isClosed && c.addFallback(clientKey) {
		c.session = c.process.openSession(clientKey, c.sendReply)
		c.transmitReply(0, func() { c.handler.HandleOpen(c.session.key) })
	}
}

func (c *clientConnection) drawDelay() time.Duration {
	return c.client.cluster.Network.drawDelayBetween(&c.client.Machine, c.machine)
}

// watchProcesses resets the connection soon after either process has ended.
func (c *clientConnection) watchProcesses() {
	if !c.isClosed && c.process != nil && c.process.isRunning() && !c.client.hasCrashed {
		c.client.cluster.After(handshakeInterval, c.watchProcesses)
	} else {
		c.resetConnection()
	}
}

func (c *clientConnection) resetConnection() {
	wasClosed := c.isClosed
	if c.Close(); !wasClosed && !c.client.hasCrashed {
		c.handler.HandleClose(errConnectionFailed)
	}
}

// Close implements peers.Socket. The frames that have been sent still arrive.
func (c *clientConnection) Close() {
	if !c.isClosed && c.session.close != nil {
		c.process.After(max(c.drawDelay(), c.callArrival-c.process.Now()), c.session.close)
	}
	if c.isClosed = true; c.removeFallback != nil {
		c.removeFallback()
	}
}

// Send implements peers.Socket.
func (c *clientConnection) Send(payload []byte) error {
	if c.isClosed {
		return errConnectionFailed
	}
	if len(payload) > protocol.MaxCallLength {
		return transport.ErrFrameTooLarge
	}
	c.transmitCall(len(payload), func() {
		c.process.chargeMessage(len(payload))
		c.session.handle(*c.decodeFrame(payload))
	})
	return nil
}

// CountRetransmissions implements peers.Socket.
func (c *clientConnection) CountRetransmissions() int {
	if c.hasLostCall {
		return lostFrameRetransmissionCount
	}
	return 0
}

// MeasureSilence implements peers.Socket. The simulated network delivers only whole frames.
func (c *clientConnection) MeasureSilence() time.Duration {
	return c.client.cluster.Now() - c.receivedAt
}

func (c *clientConnection) sendReply(encoded []byte) {
	if len(encoded) > protocol.MaxReplyLength {
		c.client.cluster.violate("a server sent a reply of %d bytes, expected at most %d", len(encoded), protocol.MaxReplyLength)
	}
	c.process.chargeMessage(len(encoded))
	c.transmitReply(len(encoded), func() {
		if frame := c.decodeFrame(encoded); c.client.DropsReply == nil || !c.client.DropsReply(frame.Message) {
			c.receivedAt = c.client.cluster.Now()
			c.handler.HandleFrame(frame)
		}
	})
}

func (c *clientConnection) transmitCall(byteCount int, deliver func()) {
	if c.process == nil {
		return
	}
	if c.hasLostCall = !c.transmitFrame(&c.client.Machine, c.machine, byteCount, &c.callArrival); !c.hasLostCall {
		c.process.After(c.callArrival-c.process.Now(), deliver)
	}
}

func (c *clientConnection) transmitReply(byteCount int, deliver func()) {
	if c.transmitFrame(c.machine, &c.client.Machine, byteCount, &c.replyArrival) {
		c.client.cluster.After(c.replyArrival-c.process.Now(), func() {
			if !c.isClosed && !c.client.hasCrashed {
				deliver()
			}
		})
	}
}

// transmitFrame advances arrival to that of a frame of byteCount bytes, and reports whether it is delivered.
func (c *clientConnection) transmitFrame(from, to *Machine, byteCount int, arrival *time.Duration) bool {
	cluster := c.client.cluster
	if c.isCut {
		return false
	}
	delay, isDelivered := cluster.Network.transmit(from, to, byteCount)
	*arrival, c.isCut = max(*arrival, cluster.Now()+delay), !isDelivered || c.client.IsCutOff || c.process.isCutOff()
	if c.isCut {
		cluster.After(cutConnectionTimeout, c.resetConnection)
	}
	return !c.isCut
}

func (c *clientConnection) decodeFrame(encoded []byte) *protocol.Frame {
	decoded := new(protocol.Frame)
	c.client.cluster.require(wire.Unmarshal(encoded, decoded))
	return decoded
}

func (c *Cluster) observeClientCall(key schema.PublicKey, call protocol.Message) {
	if c.OnClientCall != nil {
		c.OnClientCall(key, call)
	}
}
