package sim

import (
	"crypto/ed25519"
	"errors"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/host/peers"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/net/transport"
	"github.com/lomafreight/septet/internal/testing/liar"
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

// A clientConnection is an ordered stream between a Client and one process. It implements peers.Socket.
type clientConnection struct {
	client  *Client
	handler peers.Handler
	replica *Replica
	// process is nil if the replica was stopped at the dial. Session is nil until its side of the handshake has ended.
	process *process
	session *liar.Session
	replies *protocol.Packer
	// Frames arrive no earlier than these times, one for each direction.
	callArrival, replyArrival time.Duration
	isClosed                  bool
	// isCut is set once a frame is lost. No later one arrives, in either direction.
	isCut, hasLostCall bool
}

// Dial implements peers.Network. It draws among the twins that share an address.
func (p clientProcess) Dial(address string, hostKey ed25519.PrivateKey, _ *transport.Hedge, handler peers.Handler) peers.Socket {
	cluster := p.client.cluster
	machines := slices.DeleteFunc(slices.Clone(cluster.Replicas), func(r *Replica) bool { return r.Address != address })
	if len(machines) == 0 {
		machines = []*Replica{new(Replica)}
	}
	return p.client.dialReplica(machines[cluster.Random.IntN(len(machines))], hostKey, handler)
}

func (c *Client) dialReplica(to *Replica, hostKey ed25519.PrivateKey, handler peers.Handler) *clientConnection {
	connection := &clientConnection{client: c, handler: handler, replica: to, process: to.process, callArrival: c.cluster.Now()}
	for range helloFlightCount {
		connection.callArrival += connection.drawDelay()
	}
	c.cluster.After(2*connection.drawDelay(), connection.watchProcesses)
	connection.transmitCall(0, func() {
		connection.process.runHandshake(func() { connection.openSession(schema.PublicKeyOf(hostKey)) })
	})
	return connection
}

func (c *clientConnection) openSession(clientKey schema.PublicKey) {
	if !c.isClosed {
		c.replies = protocol.NewReplyPacker(c.process, c.sendReply)
		c.session = c.process.inbox.NewSession(clientKey, c.replies.Send)
		peerKey := schema.PublicKeyOf(c.process.directory.SigningKey)
		c.transmitReply(0, func() { c.handler.HandleOpen(peerKey) })
	}
}

func (c *clientConnection) drawDelay() time.Duration {
	return c.client.cluster.Network.drawDelayBetween(&c.client.Machine, &c.replica.Machine)
}

// watchProcesses resets the connection soon after either process has ended.
func (c *clientConnection) watchProcesses() {
	if !c.isClosed && c.process.isRunning() && !c.client.hasCrashed {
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
	if !c.isClosed && c.session != nil {
		c.process.After(max(c.drawDelay(), c.callArrival-c.process.Now()), c.session.Close)
	}
	c.isClosed = true
}

// Send implements peers.Socket.
func (c *clientConnection) Send(payload []byte) error {
	if c.isClosed {
		return errConnectionFailed
	}
	c.transmitCall(len(payload), func() {
		c.process.chargeMessage(len(payload))
		for _, call := range c.replies.UnpackCalls(*c.decodeFrame(payload)) {
			c.session.Handle(call)
		}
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

func (c *clientConnection) sendReply(frame protocol.Frame) {
	encoded := wire.Marshal(&frame)
	c.process.chargeMessage(len(encoded))
	c.transmitReply(len(encoded), func() { c.handler.HandleFrame(c.decodeFrame(encoded)) })
}

func (c *clientConnection) transmitCall(byteCount int, deliver func()) {
	if c.process == nil {
		return
	}
	if c.hasLostCall = !c.transmitFrame(&c.client.Machine, &c.replica.Machine, byteCount, &c.callArrival); !c.hasLostCall {
		c.process.After(c.callArrival-c.process.Now(), deliver)
	}
}

func (c *clientConnection) transmitReply(byteCount int, deliver func()) {
	if c.transmitFrame(&c.replica.Machine, &c.client.Machine, byteCount, &c.replyArrival) {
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
	*arrival, c.isCut = max(*arrival, cluster.Now()+delay), !isDelivered || c.client.IsCutOff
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
