package liar

import (
	"github.com/lomafreight/septet/internal/consensus/pbft"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

// requestDistantPayload proposes a malformed payload for a distant slot, which peer holds without a complaint, and requests it back.
func (l *Liar) requestDistantPayload(peer schema.MemberID) bool {
	if !l.isLeader() {
		return false
	}
	payload, epoch := make([]byte, state.MaxBatchLength), l.Node.Chain().Epoch()
	slot := l.Node.CommittedView().Seal().Slot + pbft.SlotCapacity - 1
	statement := pbft.Statement{Phase: pbft.PhasePrepare, Epoch: epoch, View: l.Node.Status().View, Slot: slot, Digest: pbft.HashPayload(payload)}
	l.send(peer, wrapConsensus(epoch, &pbft.Proposal{Vote: *l.signVote(pbft.Vote{Statement: statement}), Payload: payload}))
	for range pbft.SlotCapacity {
		l.send(peer, wrapConsensus(epoch, &pbft.PayloadRequest{Slot: slot, Digest: statement.Digest}))
	}
	return true
}
