package relayliar

import (
	"context"
	"encoding/binary"
	"slices"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/net/transport"
)

// floodCount calls go to each replica in each tick.
const floodCount = 100

// A flood has connections of its own, without the flow control of the relay.
type flood struct {
	// connections holds nil for an address that is being dialled.
	connections map[string]*transport.ReplicaConn
	lastCallID  uint64
}

func (l *Liar) floodReplicas() (hasSent bool) {
	if l.flood.connections == nil {
		l.flood.connections = map[string]*transport.ReplicaConn{}
	}
	for _, member := range l.host.Trust.GetChain().Latest().Members {
		connection, found := l.flood.connections[member.Address]
		if !found {
			l.dialForFlood(member.Address)
		}
		for i := 0; i < floodCount && connection != nil; i++ {
			l.flood.lastCallID++
			hasSent = connection.Send(wire.Marshal(&protocol.Frame{CallID: l.flood.lastCallID, Message: l.drawFloodCall()})) == nil || hasSent
		}
	}
	return hasSent
}

// dialForFlood discards the replies until the connection ends.
func (l *Liar) dialForFlood(address string) {
	l.flood.connections[address] = nil
	var connection *transport.ReplicaConn
	hostKey, forget := l.host.Submitter.GetHostKey(), func() { delete(l.flood.connections, address) }
	l.host.Go(sched.Urgent, func() { connection, _ = l.dialer.Dial(context.Background(), address, hostKey) }, func() {
		if connection == nil {
			forget()
			return
		}
		l.flood.connections[address] = connection
		removeCallback := l.host.Lifetime.OnCancel(connection.Close)
		l.host.Go(sched.Urgent, func() {
			for _, err := connection.Receive(); err == nil; {
				_, err = connection.Receive()
			}
		}, func() {
			removeCallback()
			forget()
		})
	})
}

// drawFloodCall alters few requests, since a replica pauses the connection of an invalid one, which would end the other kinds of load.
func (l *Liar) drawFloodCall() protocol.Message {
	switch recorded := drawElement(l, l.calls).Message.(type) {
	case *protocol.RelayedSubmit:
		submit := *recorded
		binary.BigEndian.PutUint64(submit.Host[:], l.host.Random.Uint64())
		if l.host.Random.IntN(floodCount) == 0 {
			submit.Request = slices.Clone(submit.Request)
			l.flipBit(submit.Request)
		}
		return &submit
	case *protocol.Heartbeat:
		return recorded
	default:
		return &protocol.GetChain{WithGenesis: true}
	}
}
