package sim

import (
	"maps"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/net/calling"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/testing/liar"
	"github.com/lomafreight/septet/schema"
)

// handshakeFlightCount is the number of one-way delays before a client's first frame leaves: TCP's and TLS's.
const handshakeFlightCount = 4

// cutConnectionTimeout is how long a client takes to close a connection across a cut link.
const cutConnectionTimeout = 5 * time.Second

// A clientConnection is an ordered stream between a Client and one process.
type clientConnection struct {
	client  *Client
	replica *Replica
	// process is nil if the replica was stopped at the dial. Session is nil until the first frame arrives.
	process *process
	session *liar.Session
	// Frames arrive no earlier than these times, one for each direction.
	callArrival, replyArrival time.Duration
	exchanges                 map[uint64]exchange
	lastID                    uint64
	isClosed                  bool
	// isCut is set once a frame is lost. No later one arrives, in either direction.
	isCut bool
	// receivedCalls await the end of the handshake.
	receivedCalls [][]byte
}

// An exchange holds the callbacks of one message. Acknowledge may be nil.
type exchange struct {
	acknowledge func()
	done        func(protocol.Message, error)
}

// getConnection dials to, unless the client has an open connection.
func (c *Client) getConnection(to *Replica) *clientConnection {
	if c.connections[to] == nil {
		connection := &clientConnection{client: c, replica: to, process: to.process, callArrival: c.cluster.Now(), exchanges: map[uint64]exchange{}}
		for range handshakeFlightCount + 1 {
			connection.callArrival += connection.drawDelay()
		}
		c.connections[to] = connection
		c.cluster.After(2*connection.drawDelay(), connection.watchProcess)
	}
	return c.connections[to]
}

func (c *Client) getConnectionState(address string) (state calling.ConnectionState) {
	for replica, connection := range c.connections {
		if replica.Address == address && connection.session != nil {
			return calling.Connected
		} else if replica.Address == address {
			state = calling.Connecting
		}
	}
	return state
}

func (c *Client) closeIdleConnections(address string) {
	for _, replica := range c.cluster.Replicas {
		if connection := c.connections[replica]; connection != nil && replica.Address == address && len(connection.exchanges) == 0 {
			connection.closeConnection()
		}
	}
}

func (c *clientConnection) drawDelay() time.Duration {
	return c.client.cluster.Network.drawDelayBetween(&c.client.Machine, &c.replica.Machine)
}

// watchProcess closes the connection soon after the process has ended.
func (c *clientConnection) watchProcess() {
	switch {
	case c.isClosed:
	case c.process.isRunning():
		c.client.cluster.After(handshakeInterval, c.watchProcess)
	default:
		c.closeConnection()
	}
}

func (c *clientConnection) closeConnection() {
	if c.isClosed {
		return
	}
	c.isClosed = true
	delete(c.client.connections, c.replica)
	if c.session != nil {
		c.process.After(c.drawDelay(), c.session.Close)
	}
	for _, id := range slices.Sorted(maps.Keys(c.exchanges)) {
		c.finishExchange(id, nil, errConnectionFailed)
	}
}

func (c *clientConnection) startExchange(message protocol.Message, callbacks exchange) (id uint64) {
	c.lastID++
	c.exchanges[c.lastID] = callbacks
	c.sendCall(protocol.Frame{CallID: c.lastID, Message: message})
	return c.lastID
}

func (c *clientConnection) cancelExchange(id uint64) {
	if _, isPending := c.exchanges[id]; isPending {
		delete(c.exchanges, id)
		c.sendCall(protocol.Frame{CallID: id, Message: &protocol.Cancel{}})
	}
}

func (c *clientConnection) finishExchange(id uint64, reply protocol.Message, err error) {
	if callbacks, isPending := c.exchanges[id]; isPending {
		delete(c.exchanges, id)
		callbacks.done(reply, err)
	}
}

func (c *clientConnection) sendCall(frame protocol.Frame) {
	if c.process == nil {
		return
	}
	encoded := wire.Marshal(&frame)
	if !c.transmitFrame(&c.client.Machine, &c.replica.Machine, len(encoded), &c.callArrival) {
		return
	}
	c.process.After(c.callArrival-c.process.Now(), func() {
		c.receivedCalls = append(c.receivedCalls, encoded)
		if c.session != nil {
			c.handleCalls()
		} else if len(c.receivedCalls) == 1 {
			c.process.runHandshake(c.openSession)
		}
	})
}

func (c *clientConnection) openSession() {
	c.session = c.process.inbox.NewSession(schema.PublicKeyOf(c.client.Key), c.sendReply)
	c.handleCalls()
}

func (c *clientConnection) handleCalls() {
	for _, encoded := range c.receivedCalls {
		c.process.chargeMessage(len(encoded))
		c.session.Handle(c.decodeFrame(encoded))
	}
	c.receivedCalls = nil
}

// transmitFrame advances arrival to that of a frame of byteCount bytes, and reports whether it is delivered.
func (c *clientConnection) transmitFrame(from, to *Machine, byteCount int, arrival *time.Duration) bool {
	cluster := c.client.cluster
	if c.isCut {
		return false
	}
	delay, isDelivered := cluster.Network.transmit(from, to, byteCount)
	*arrival, c.isCut = max(*arrival, cluster.Now()+delay), !isDelivered
	if c.isCut {
		cluster.After(cutConnectionTimeout, c.closeConnection)
	}
	return isDelivered
}

func (c *clientConnection) sendReply(frame protocol.Frame) {
	encoded := wire.Marshal(&frame)
	c.process.chargeMessage(len(encoded))
	if !c.transmitFrame(&c.replica.Machine, &c.client.Machine, len(encoded), &c.replyArrival) {
		return
	}
	frame = c.decodeFrame(encoded)
	c.client.cluster.After(c.replyArrival-c.process.Now(), func() {
		switch reply := frame.Message.(type) {
		case *protocol.Accepted:
			if acknowledge := c.exchanges[frame.CallID].acknowledge; acknowledge != nil {
				acknowledge()
			}
		case *protocol.Refused:
			c.finishExchange(frame.CallID, nil, &reply.Refusal)
		default:
			c.finishExchange(frame.CallID, reply, nil)
		}
	})
}

func (c *clientConnection) decodeFrame(encoded []byte) (decoded protocol.Frame) {
	c.client.cluster.require(wire.Unmarshal(encoded, &decoded))
	return decoded
}
