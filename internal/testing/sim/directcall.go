package sim

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
)

const callTimeout = time.Second

var errTimeout = errors.New("call timed out")

// A directCaller is the handler of a connection on which a test calls one replica.
type directCaller struct {
	client     *Client
	replica    *Replica
	connection *clientConnection
	isOpen     bool
	// held frames await the end of the handshake.
	held    [][]byte
	pending map[uint64]func(protocol.Message, error)
	lastID  uint64
}

// Call sends message to one replica, past the host's logic, and calls done once with the unverified reply, a
// *schema.Refusal or another error.
func (c *Client) Call(to *Replica, message protocol.Message, done func(protocol.Message, error)) {
	if c.callers == nil {
		c.callers = map[*Replica]*directCaller{}
	}
	d := c.callers[to]
	if d == nil {
		d = &directCaller{client: c, replica: to, pending: map[uint64]func(protocol.Message, error){}}
		c.callers[to], d.connection = d, c.dialReplica(to, c.Key, d)
	}
	d.lastID++
	id := d.lastID
	d.pending[id], d.held = done, append(d.held, wire.Marshal(&protocol.Frame{CallID: id, Message: message}))
	d.sendHeldFrames()
	c.cluster.After(callTimeout, func() { d.finishCall(id, nil, errTimeout) })
}

func (d *directCaller) sendHeldFrames() {
	for ; d.isOpen && len(d.held) > 0; d.held = d.held[1:] {
		d.client.cluster.require(d.connection.Send(d.held[0]))
	}
}

func (d *directCaller) finishCall(id uint64, reply protocol.Message, err error) {
	if done := d.pending[id]; done != nil {
		delete(d.pending, id)
		done(reply, err)
	}
}

func (d *directCaller) HandleOpen(schema.PublicKey) {
	d.isOpen = true
	d.sendHeldFrames()
}

func (d *directCaller) HandleFrame(frame *protocol.Frame) {
	switch reply := frame.Message.(type) {
	case *protocol.Accepted:
	case *protocol.Refused:
		d.finishCall(frame.CallID, nil, &reply.Refusal)
	default:
		d.finishCall(frame.CallID, reply, nil)
	}
}

func (d *directCaller) HandleClose(err error) {
	delete(d.client.callers, d.replica)
	for _, id := range slices.Sorted(maps.Keys(d.pending)) {
		d.finishCall(id, nil, err)
	}
}

func (*directCaller) GetTicket() *protocol.DialRequest { return nil }
