package blocking

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"sync"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/host/peers"
	"github.com/lomafreight/septet/internal/net/calling"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/net/transport"
	"github.com/lomafreight/septet/schema"
)

// maxPostedByteCount bounds what one connection queues on the loop. Each frame counts as frameOverhead bytes more.
const maxPostedByteCount, frameOverhead = 256 << 10, 256

// A network implements peers.Network with one goroutine for each connection, which dials and decodes frames.
type network struct {
	loop    *sched.Loop
	dialer  transport.Dialer
	readers sync.WaitGroup
	// relayGenesis is set for the network of a relay.
	relayGenesis *schema.Hash
}

// NewNetwork returns the sockets of hosts that run on loop without a Client.
func NewNetwork(loop *sched.Loop, dialer transport.Dialer) peers.Network {
	return &network{loop: loop, dialer: dialer}
}

// A socket implements peers.Socket.
type socket struct {
	// ReplicaConn is set before HandleOpen.
	*transport.ReplicaConn
	cancel context.CancelFunc
}

func (s *socket) Close() { s.cancel() }

func (n *network) Dial(address string, hostKey ed25519.PrivateKey, handler peers.Handler) peers.Socket {
	ctx, cancel := context.WithCancel(context.Background())
	s, ticket := &socket{cancel: cancel}, handler.GetTicket()
	n.readers.Go(func() {
		conn, err := n.dialReplica(ctx, address, hostKey, ticket)
		if err == nil {
			s.ReplicaConn = conn
			context.AfterFunc(ctx, conn.Close)
			n.loop.Post(func() { handler.HandleOpen(conn.PeerKey()) })
			err = n.readFrames(ctx, conn, handler)
		}
		n.loop.Post(func() { handler.HandleClose(err) })
	})
	return s
}

func (n *network) dialReplica(ctx context.Context, address string, hostKey ed25519.PrivateKey, ticket *protocol.DialRequest) (*transport.ReplicaConn, error) {
	if ticket != nil {
		return n.dialer.DialAsFallback(ctx, address, hostKey, ticket)
	}
	if n.relayGenesis != nil && hostKey != nil {
		return n.dialer.DialAsRelay(ctx, address, hostKey, *n.relayGenesis)
	}
	return n.dialer.Dial(ctx, address, hostKey)
}

func (n *network) readFrames(ctx context.Context, conn *transport.ReplicaConn, handler peers.Handler) error {
	for postedByteCount := 0; ; {
		payload, err := conn.Receive()
		if err != nil {
			return err
		}
		frame := new(protocol.Frame)
		if err := wire.Unmarshal(payload, frame); err != nil {
			return fmt.Errorf("%w: %w", calling.ErrInvalidReply, err)
		}
		n.loop.Post(func() { handler.HandleFrame(frame) })
		if postedByteCount += len(payload) + frameOverhead; postedByteCount > maxPostedByteCount {
			if err := n.loop.Call(ctx, func() {}); err != nil {
				return err
			}
			postedByteCount = 0
		}
	}
}
