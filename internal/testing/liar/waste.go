package liar

import (
	"math"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/consensus/pbft"
	"github.com/lomafreight/septet/internal/crypto/dkg"
	"github.com/lomafreight/septet/internal/replica/keystore"
	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

// This file holds the behaviours that send validly signed requests, and batches, which add no entry.

const (
	// actionsPerTick keeps single requests below the rate of waste at which a leader throttles their sender.
	actionsPerTick     = 45
	acknowledgementTag = 4
)

var refusedOperation = &schema.Deregister{Name: schema.InstanceName{Service: "absent", Instance: "absent"}}

// repeatDuringTick runs action actionsPerTick times, evenly spaced until the next tick, and returns true.
func (l *Liar) repeatDuringTick(action func()) bool {
	for index := range actionsPerTick {
		l.config.Scheduler.After(time.Duration(index)*tickInterval/actionsPerTick, action)
	}
	return true
}

func (l *Liar) isLeader() bool { return l.Node.Status().Leader == l.config.Name }

// forgeRequests returns count distinct requests of this member that expire validity after the committed age.
func (l *Liar) forgeRequests(operation schema.Operation, count int, validity time.Duration) (encodings [][]byte) {
	view := l.Node.CommittedView()
	for range count {
		l.memory.forgedCount++
		sequence := schema.NextSequence(0, view.LogSize()) + uint64(l.memory.forgedCount%10_000)
		if request, err := schema.NewRequestInGeneration(l.genesis, view.Seal().Generation, l.getKey(), sequence, view.Seal().Age+validity, operation); err == nil {
			encodings = append(encodings, request.Marshal())
		}
	}
	return encodings
}

func (l *Liar) proposeEmptyBatches() bool {
	return l.isLeader() && l.repeatDuringTick(func() { l.Node.ProposeRequests(nil) })
}

func (l *Liar) proposeRefusedBatches() bool {
	return l.isLeader() && l.repeatDuringTick(func() { l.Node.ProposeRequests(l.forgeRequests(refusedOperation, 1, time.Minute)) })
}

func (l *Liar) forwardToLeader(requests [][]byte) {
	if leader := l.getMembership().ByName(l.Node.Status().Leader); leader != nil && leader.ID != l.directory.Self {
		l.send(leader.ID, &peermsg.Forward{Urgent: true, Slot: math.MaxUint64, Requests: requests})
	}
}

func (l *Liar) forwardRefusedRequests() bool {
	return l.repeatDuringTick(func() { l.forwardToLeader(l.forgeRequests(refusedOperation, 1, time.Minute)) })
}

func (l *Liar) broadcastExpiringRequests() bool {
	return l.repeatDuringTick(func() {
		requests := l.forgeRequests(&schema.RequestResharing{LastCeremony: l.Node.CommittedView().LastCeremonyID()}, 1, 0)
		l.forwardToLeader(requests)
		l.broadcast(&peermsg.Watch{Slot: math.MaxUint64, Requests: requests})
	})
}

func (l *Liar) withholdAcknowledgement(p *packet) bool {
	switch message := p.message.(type) {
	case *pbft.Vote: // The node's votes for a batch that is rewritten would be evidence.
		return l.isLeader() && p.drop()
	case *pbft.Proposal:
		if len(message.Payload) > paddingLength { // It is one of proposeCostlyBatches, and slow to rewrite.
			return false
		}
	}
	return l.rewriteCeremonySteps(p, func(payload []byte) []byte {
		if len(payload) > stepTagOffset && payload[stepTagOffset] == acknowledgementTag {
			return nil
		}
		return payload
	})
}

// forgeFalseComplaints returns count requests that a replica refuses only after it has decrypted shares. It
// returns none until a resharing has a dealing, and requests one if none is pending.
func (l *Liar) forgeFalseComplaints(count int) [][]byte {
	view := l.Node.CommittedView()
	if view.Ceremony() == nil {
		l.broadcast(&peermsg.Watch{Slot: math.MaxUint64, Requests: l.forgeRequests(&schema.RequestResharing{LastCeremony: view.LastCeremonyID()}, 1, time.Minute)})
		return nil
	}
	keys, err := keystore.Open(l.config.KeyDirectory, l.config.Random)
	if err != nil {
		return nil
	}
	payload := dkg.ForgeFalseComplaint(&keys.Threshold, view.Ceremony())
	if payload == nil {
		return nil
	}
	return l.forgeRequests(&schema.KeyCeremony{Payload: payload}, count, time.Minute)
}

// proposeCostlyBatches grows its batches gradually, so that the backups' deadlines grow ahead of them.
func (l *Liar) proposeCostlyBatches() bool {
	complaint := l.forgeFalseComplaints(1)
	if complaint == nil || !l.isLeader() {
		return false
	}
	maxSize := (state.MaxBatchLength - state.BatchOverhead) / (state.RequestOverhead + len(complaint[0]))
	size := min(l.memory.costlyBatchSize+1+l.memory.costlyBatchSize/12, maxSize)
	requests := slices.Repeat(complaint, size)
	return l.repeatDuringTick(func() {
		if l.Node.ProposeRequests(requests) {
			l.memory.costlyBatchSize = size
		}
	})
}

func (l *Liar) broadcastFalseComplaints() bool {
	complaints := l.forgeFalseComplaints(4 * peermsg.MaxWatchedPerPeer)
	for chunk := range slices.Chunk(complaints, peermsg.MaxWatchedPerPeer) {
		l.forwardToLeader(chunk)
		l.broadcast(&peermsg.Watch{Slot: math.MaxUint64, Requests: chunk})
	}
	return complaints != nil
}
