package main

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/internal/names/delta"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/net/transport"
	"github.com/lomafreight/septet/internal/state/nametrie"
	"github.com/lomafreight/septet/schema"
)

// One resolver in verifierStride verifies its replies. All of them would need several cores.
const verifierStride = 64

func drawSelection(seed uint64) delta.Selection {
	popularity := rand.NewZipf(rand.New(rand.NewPCG(seed, 1)), popularityExponent, 1, serviceCount-1)
	selection := delta.NewSelection(delta.Sample{Path: sha256.Sum256(fmt.Append(nil, seed)), MaxLeaves: nametrie.SampleSize})
	for len(selection.Selectors()) < servicesPerResolver {
		selection = selection.Update([]delta.Selector{{Prefix: nametrie.ServicePrefix(formatService(popularity.Uint64())), Sampled: true}}, nil)
	}
	return selection
}

// runResolver makes the syncs of a resolver with a fixed selection, which never leaves its replica.
func (f *fleet) runResolver(ctx context.Context, address string, index uint64) error {
	conn, err := transport.Dial(ctx, address, deriveHostKey(index%hostCount))
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, conn.Close)
	selection := drawSelection(index)
	partial := delta.NewPartial(selection.Sample())
	request := names.SyncRequest{Held: &names.HeldSelection{Sample: selection.Sample(), Selectors: selection.Selectors()}}
	var head *schema.Head
	for ctx.Err() == nil {
		start := time.Now()
		request.Nonce = new(schema.Hash(sha256.Sum256(fmt.Append(nil, index, start))))
		reply, err := callSync(conn, &request)
		if errors.As(err, new(*schema.Refusal)) { // The replica's metrics count it.
			time.Sleep(names.RefreshInterval)
			continue
		} else if err != nil {
			return err
		}
		if err := reply.ExpandHeader(head); err != nil {
			return err
		}
		if reply.Head != nil {
			head = reply.Head
		}
		if index%verifierStride == 0 {
			chain := f.client.Chain()
			partial, err = partial.Apply(reply.Delta, head.Seal.NameRoot, selection)
			err = errors.Join(err, chain.VerifyHead(head), chain.VerifyFreshness(head, *request.Nonce, reply.Freshness))
			if err != nil {
				return err
			}
		}
		request.Held, request.Size, request.LogRoot, request.NameRoot = nil, head.Size, head.Root, head.Seal.NameRoot
		time.Sleep(time.Until(start.Add(reply.GetRefreshInterval())))
	}
	return nil
}

func callSync(conn *transport.ReplicaConn, request *names.SyncRequest) (*names.SyncReply, error) {
	if err := conn.Send(wire.Marshal(&protocol.Frame{CallID: 1, Message: &protocol.Sync{Payload: wire.Marshal(request)}})); err != nil {
		return nil, err
	}
	payload, err := conn.Receive()
	if err != nil {
		return nil, err
	}
	var frame protocol.Frame
	if err := wire.Unmarshal(payload, &frame); err != nil {
		return nil, err
	}
	switch message := frame.Message.(type) {
	case *protocol.SyncReply:
		reply := new(names.SyncReply)
		return reply, wire.Unmarshal(message.Payload, reply)
	case *protocol.Refused:
		return nil, &message.Refusal
	default:
		return nil, fmt.Errorf("reply is a %T, expected a SyncReply", message)
	}
}
