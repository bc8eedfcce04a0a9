package liar

import (
	"crypto/ed25519"
	"fmt"
	"strings"
	"time"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/consensus/pbft"
	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

// This file holds the behaviours that make correct members verify validly signed requests in vain.

const (
	// Registrations with longMetadataLength cost three units each, so maxRecordedRequests of them exceed a member's cache.
	longMetadataLength, maxRecordedRequests = 900, 15_000
	longRegistrationsPerTick                = 100
	replayedBundleLength, bundlesPerTick    = 1024, 4

	// The slots from firstDistantOffset after the head are above a correct leader's window.
	firstDistantOffset, distantSlotCount            = 17, 15
	distantBatchRequestCount, distantBatchesPerTick = 7000, 8
	// signaturesPerTick keeps the liar responsive while it builds that batch.
	signaturesPerTick = 500
)

type verificationMemory struct {
	recordedRequests, distantRequests [][]byte
	// replayIndexes holds the index in recordedRequests of each peer's next bundle.
	replayIndexes map[schema.MemberID]int
}

func (l *Liar) forwardLongRegistrations() bool {
	if l.plan.HostKey == nil {
		return false
	}
	options := &schema.EndpointOptions{Labels: schema.Labels{Metadata: map[string]string{"key": strings.Repeat("x", longMetadataLength)}}}
	var requests [][]byte
	for index := range longRegistrationsPerTick {
		name := schema.InstanceName{Service: "a", Instance: fmt.Sprint("i", index)}
		requests = append(requests, l.signHostRequest(&schema.Register{Name: name, Address: "10.0.0.1:1", Options: options}))
	}
	l.forwardToLeader(requests)
	return true
}

func (l *Liar) recordRequests(p *packet, proposal *pbft.Proposal) bool {
	m := &l.memory.verification
	if batch, err := state.ParseBatch(proposal.Payload); err == nil && p.peer == proposal.Vote.Member {
		m.recordedRequests = append(m.recordedRequests, batch.Requests...)
		m.recordedRequests = m.recordedRequests[max(0, len(m.recordedRequests)-maxRecordedRequests):]
	}
	return false
}

func (l *Liar) replayBundles(peer schema.MemberID) bool {
	m := &l.memory.verification
	if len(m.recordedRequests) == 0 {
		return false
	}
	if m.replayIndexes == nil {
		m.replayIndexes = map[schema.MemberID]int{}
	}
	for index := range bundlesPerTick {
		start := m.replayIndexes[peer] % len(m.recordedRequests)
		bundle := &peermsg.Bundle{Leader: peer, Requests: m.recordedRequests[start:min(start+replayedBundleLength, len(m.recordedRequests))]}
		m.replayIndexes[peer] = start + len(bundle.Requests)
		l.config.Scheduler.After(time.Duration(index)*tickInterval/bundlesPerTick, func() { l.send(peer, bundle) })
	}
	return true
}

func (l *Liar) proposeDistantBatches() bool {
	m := &l.memory.verification
	if !l.isLeader() || len(l.plan.Accomplices) == 0 {
		return false
	}
	// Each request has its own key, which makes a batch of signatures slower to verify.
	for range min(signaturesPerTick, distantBatchRequestCount-len(m.distantRequests)) {
		if request, err := schema.NewRequest(l.genesis, ed25519.NewKeyFromSeed(l.drawBytes(ed25519.SeedSize)), 1, 0, refusedOperation); err == nil {
			m.distantRequests = append(m.distantRequests, request.Marshal())
		}
	}
	if len(m.distantRequests) < distantBatchRequestCount {
		return false
	}
	for index := range distantBatchesPerTick {
		l.config.Scheduler.After(time.Duration(index)*tickInterval/distantBatchesPerTick, l.proposeDistantBatch)
	}
	return true
}

// proposeDistantBatch first sends the last correct member votes of a later view, to displace the earlier proposals for those
// slots. That member then ignores the leader's own proposals there, so the accomplice relays them.
func (l *Liar) proposeDistantBatch() {
	honest, lastSlot := l.listHonestMembers(), l.Node.CommittedView().Seal().Slot
	statement := pbft.Statement{Phase: pbft.PhasePrepare, Epoch: l.Node.Chain().Epoch(), View: l.Node.Status().View}
	for offset := range uint64(pbft.SlotCapacity * 3 / 4) {
		later := statement
		later.View, later.Slot = later.View+1, lastSlot+pbft.SlotCapacity-offset
		l.send(honest[len(honest)-1], wrapConsensus(later.Epoch, l.signVote(pbft.Vote{Statement: later})))
	}
	l.memory.forgedCount++
	payload := wire.Marshal(&state.Batch{Time: schema.Timestamp(l.memory.forgedCount), Requests: l.memory.verification.distantRequests})
	statement.Slot, statement.Digest = lastSlot+firstDistantOffset+uint64(l.memory.forgedCount%distantSlotCount), pbft.HashPayload(payload)
	if accomplice := l.getMembership().ByName(l.plan.Accomplices[0]); accomplice != nil {
		l.send(accomplice.ID, wrapConsensus(statement.Epoch, &pbft.Proposal{Vote: *l.signVote(pbft.Vote{Statement: statement}), Payload: payload}))
	}
}

func (l *Liar) relayDistantBatch(p *packet, proposal *pbft.Proposal) bool {
	if !l.isAccomplice(p.peer) || len(proposal.Payload) < state.MaxBatchLength/4 {
		return false
	}
	honest := l.listHonestMembers()
	l.send(honest[len(honest)-1], wrapConsensus(proposal.Vote.Epoch, proposal))
	return p.drop()
}

// dropSignedHead keeps the heads that only the liars' cosignatures complete from reaching the others.
func dropSignedHead(_ *Liar, p *packet) bool {
	return (isType[*peermsg.Published](p.message) || isType[*peermsg.StoreCheckpoint](p.message)) && p.drop()
}
