package liar

import (
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/consensus/pbft"
	"github.com/lomafreight/septet/internal/crypto/issuer"
	"github.com/lomafreight/septet/internal/log/ledger"
	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

// floodRoundCount is how often per tick each kind of message goes to each peer.
const floodRoundCount = 10

func (l *Liar) floodPeers() bool {
	view, epoch := l.Node.CommittedView(), l.Node.Chain().Epoch()
	for range floodRoundCount {
		// The request is well formed and its author is not enrolled.
		request := schema.Request{Author: schema.PublicKey(l.drawBytes(32)), Operation: &schema.Deregister{}}
		invalid := [][]byte{l.drawBytes(1024), request.Marshal()}
		future := pbft.Vote{Statement: pbft.Statement{Phase: pbft.PhasePrepare, Epoch: epoch + 1, Slot: l.random.Uint64()}}
		messages := []peermsg.Message{
			&peermsg.Hello{Nonce: schema.Hash(l.drawBytes(32))},
			&peermsg.Announce{Voting: true},
			&peermsg.Cosign{Size: view.LogSize() + l.random.Int64N(1<<20)},
			&peermsg.Forward{Requests: invalid, Urgent: l.random.IntN(2) == 0},
			&peermsg.Watch{Requests: invalid},
			&peermsg.FetchEntries{Goal: view.LogSize()},
			&peermsg.FetchSnapshot{Size: view.LogSize() * l.random.Int64N(2)},
			&peermsg.FetchStoredSnapshot{AgeRange: ledger.AgeRange{Max: view.Seal().Age}},
			&peermsg.FetchTiles{Tiles: []peermsg.Tile{{}, {Level: uint8(l.random.Uint32()), Index: l.random.Int64()}}},
			&peermsg.Freshness{Payload: wire.Marshal(&names.PeerMessage{NonceRoot: [32]byte(l.drawBytes(32))})},
			wrapConsensus(epoch, &pbft.Status{}),
			wrapConsensus(epoch+1, &pbft.Proposal{Vote: future, Payload: invalid[0]}),
		}
		for _, message := range messages {
			payload := peermsg.Messages.Marshal(message)
			l.broadcastPayload(payload)
			mutated := append([]byte(nil), payload...)
			l.flipBit(mutated)
			l.broadcastPayload(mutated[:len(mutated)-l.random.IntN(2)])
		}
	}
	if sharing := view.Sharing(); sharing != nil {
		request := &issuer.CommitmentRequest{Sharing: sharing.ID, Count: 2 * floodRoundCount, Lane: issuer.Lane(l.random.IntN(int(issuer.LaneCount)))}
		l.broadcast(&peermsg.Signing{Payload: issuer.Messages.Marshal(request)})
	}
	return true
}

// getInvalidRequests returns a full window of distinct requests that no state accepts.
func (l *Liar) getInvalidRequests() [][]byte {
	for len(l.memory.invalid) < peermsg.MaxForwardedRequests {
		encoded := l.drawBytes(8)
		if !l.plan.HasMalformedRequests {
			// The signature is that of another message, so only its full check fails.
			operation := &schema.Deregister{Name: schema.InstanceName{Service: "invalid", Instance: "invalid"}}
			request := schema.Request{Author: schema.PublicKeyOf(l.getKey()), Sequence: l.random.Uint64(), Operation: operation, Signature: schema.Sign(l.getKey(), encoded)}
			encoded = request.Marshal()
		}
		l.memory.invalid = append(l.memory.invalid, encoded)
	}
	return l.memory.invalid
}

func (l *Liar) forwardInvalidRequests() bool {
	leader := l.getMembership().ByName(l.Node.Status().Leader)
	if leader == nil || leader.ID == l.directory.Self {
		return false
	}
	l.send(leader.ID, &peermsg.Forward{Requests: l.getInvalidRequests()})
	return true
}

func (l *Liar) addInvalidRequests(batch *state.Batch, length int) {
	if length < state.MaxBatchLength/2 {
		batch.Requests = append(batch.Requests, l.getInvalidRequests()...)
	}
}
