package chaos

import (
	"context"
	"math/rand/v2"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/net/transport"
)

// A relayCorruption replaces the payload of each sync reply. lastCorrect is the last that the
// connection has delivered unchanged, if any.
type relayCorruption struct {
	description    string
	replacePayload func(payload, lastCorrect []byte) []byte
}

var relayCorruptions = []relayCorruption{
	{"replays an old reply", func(_, lastCorrect []byte) []byte { return lastCorrect }},
	{"flips a bit in each reply", func(payload, _ []byte) []byte {
		altered := slices.Clone(payload)
		altered[rand.IntN(len(altered))] ^= 1 << rand.IntN(8)
		return altered
	}},
	{"delays each reply by up to the staleness bound", func(payload, _ []byte) []byte {
		time.Sleep(rand.N(5 * time.Second))
		return payload
	}},
}

// A relayProxy ends one client's TLS in front of a relay, so that it can lie as that relay could.
type relayProxy struct {
	*transport.Server
	// corruption is nil while the relay is honest.
	corruption atomic.Pointer[relayCorruption]
	// replyCount counts the relay's sync replies, and corruptedCount those that were replaced.
	replyCount, corruptedCount atomic.Int64
}

func startRelayProxy(address, relayAddress string, clientConfig client.Config) (*relayProxy, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	p := new(relayProxy)
	acceptClient := func(inbound *transport.Conn) transport.Handlers {
		ctx, cancel := context.WithTimeout(context.Background(), maxFaultTime)
		defer cancel()
		outbound, err := transport.Dial(ctx, relayAddress, clientConfig.HostKey)
		if err != nil {
			return transport.Handlers{OnFrame: func([]byte) { inbound.Close() }, OnClose: func(error) {}}
		}
		go p.forwardReplies(outbound, inbound)
		// A failed Send closes outbound, which ends forwardReplies.
		return transport.Handlers{OnFrame: func(payload []byte) { _ = outbound.Send(payload) }, OnClose: func(error) { outbound.Close() }}
	}
	p.Server, err = transport.Serve(listener, transport.Config{Genesis: clientConfig.GenesisHash, AcceptClient: acceptClient},
		transport.Directory{SigningKey: client.GenerateSigningKey()})
	if err != nil {
		listener.Close()
		return nil, err
	}
	return p, nil
}

func (p *relayProxy) forwardReplies(outbound *transport.ReplicaConn, inbound *transport.Conn) {
	defer inbound.Close()
	var lastCorrect []byte
	for {
		var frame protocol.Frame
		payload, err := outbound.Receive()
		if err != nil || wire.Unmarshal(payload, &frame) != nil {
			return
		}
		if reply, isSync := frame.Message.(*protocol.SyncReply); isSync {
			p.replyCount.Add(1)
			if corruption := p.corruption.Load(); corruption == nil {
				lastCorrect = reply.Payload
			} else {
				p.corruptedCount.Add(1)
				reply.Payload = corruption.replacePayload(reply.Payload, lastCorrect)
			}
		}
		if inbound.Send(wire.Marshal(&frame)) != nil {
			return
		}
	}
}
