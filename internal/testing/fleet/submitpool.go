package fleet

import (
	"context"
	"crypto/ed25519"
	"sync"
	"sync/atomic"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/net/transport"
	"github.com/lomafreight/septet/schema"
)

// A submitPool submits requests with none of the client's flow control, and counts the replies.
type submitPool struct {
	dialer    transport.Dialer
	hostKey   ed25519.PrivateKey
	addresses []string
	// connections[i] leads to addresses[i], and is nil while it is closed.
	connections []atomic.Pointer[transport.ReplicaConn]
	readers     sync.WaitGroup

	sentCount                    int64
	committedCount, refusedCount atomic.Int64
}

func newSubmitPool(dialer transport.Dialer, hostKey ed25519.PrivateKey, addresses []string) *submitPool {
	return &submitPool{dialer: dialer, hostKey: hostKey, addresses: addresses, connections: make([]atomic.Pointer[transport.ReplicaConn], len(addresses))}
}

// dialClosed makes one attempt to open each closed connection.
func (p *submitPool) dialClosed(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, hostileCallTimeout)
	defer cancel()
	var dials sync.WaitGroup
	for i, address := range p.addresses {
		if p.connections[i].Load() != nil {
			continue
		}
		dials.Go(func() {
			connection, err := p.dialer.Dial(ctx, address, p.hostKey)
			if err != nil {
				return
			}
			p.connections[i].Store(connection)
			p.readers.Go(func() {
				p.countReplies(connection)
				connection.Close()
				p.connections[i].Store(nil)
			})
		})
	}
	dials.Wait()
}

func (p *submitPool) countReplies(connection *transport.ReplicaConn) {
	for {
		var frame protocol.Frame
		payload, err := connection.Receive()
		if err != nil || wire.Unmarshal(payload, &frame) != nil {
			return
		}
		switch frame.Message.(type) {
		case *protocol.Committed:
			p.committedCount.Add(1)
		case *protocol.Refused:
			p.refusedCount.Add(1)
		}
	}
}

// submitAll spreads requests over the connections, and discards the share of a closed one.
func (p *submitPool) submitAll(requests []*schema.Request) {
	for i, request := range requests {
		connection := p.connections[i%len(p.connections)].Load()
		frame := &protocol.Frame{CallID: uint64(p.sentCount + 1), Message: &protocol.Submit{Request: request.Marshal()}}
		if connection != nil && connection.Send(wire.Marshal(frame)) == nil {
			p.sentCount++
		}
	}
}

// close closes the connections and returns the final counts.
func (p *submitPool) close() HostileCounts {
	for i := range p.connections {
		if connection := p.connections[i].Load(); connection != nil {
			connection.Close()
		}
	}
	p.readers.Wait()
	return HostileCounts{p.sentCount, p.committedCount.Load(), p.refusedCount.Load()}
}
