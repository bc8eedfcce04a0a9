package transport

import (
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/net/protocol"
)

// Call sends a call that has one reply, and returns that, which may be a *protocol.Refused. No other call may be in
// progress on the connection. Close interrupts it.
func (c *ReplicaConn) Call(call protocol.Message) (protocol.Message, error) {
	encoded, err := wire.Encode(&protocol.Frame{CallID: 1, Message: call})
	if err != nil {
		return nil, err
	}
	if err := c.Send(encoded); err != nil {
		return nil, err
	}
	payload, err := c.Receive()
	if err != nil {
		return nil, err
	}
	var reply protocol.Frame
	err = wire.Unmarshal(payload, &reply)
	return reply.Message, err
}
