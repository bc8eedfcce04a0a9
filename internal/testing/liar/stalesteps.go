package liar

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

// This file collects requests of correct members that count toward state.MaxCostlyRefusals in every later batch.

const (
	// stepCollectionDelay lets the steps of all members arrive before their ceremony is superseded.
	stepCollectionDelay = 45 * time.Millisecond
	// A member retries 100 ms after a refusal, at its next commit or poll. A batch after stepRetryDelay makes all do so together.
	stepRetryDelay = 115 * time.Millisecond
)

type stepCollection struct {
	// staleSteps holds the steps of superseded ceremonies by author, and waitingSteps those that the next restart supersedes.
	staleSteps   map[schema.PublicKey][][]byte
	waitingSteps [][]byte
	supersededID uint64
	isComplete   bool
}

// HasCollectedSteps reports whether collect-steps has state.MaxCostlyRefusals steps of each correct member.
func (l *Liar) HasCollectedSteps() bool { return l.memory.batchOrder.isComplete }

func (l *Liar) listStaleSteps(author schema.PublicKey) [][]byte {
	steps := l.memory.batchOrder.staleSteps[author]
	return steps[:min(len(steps), l.countFillers(state.MaxCostlyRefusals))]
}

func (l *Liar) forgeResharingRequest(lastCeremonyID uint64) [][]byte {
	return l.forgeRequests(&schema.RequestResharing{LastCeremony: lastCeremonyID}, 1, time.Minute)
}

func (l *Liar) startResharing() bool {
	view := l.Node.CommittedView()
	return l.memory.batchOrder.supersededID == 0 && view.Ceremony() == nil && l.Node.ProposeRequests(l.forgeResharingRequest(view.LastCeremonyID()))
}

func (l *Liar) collectStep(request *schema.Request, encoded []byte) bool {
	c := &l.memory.batchOrder.stepCollection
	step, isStep := request.Operation.(*schema.KeyCeremony)
	if !isStep || len(step.Payload) <= stepTagOffset || c.isComplete || request.Author == schema.PublicKeyOf(l.getKey()) {
		return false
	}
	if slices.ContainsFunc(c.staleSteps[request.Author], func(known []byte) bool { return slices.Equal(known, encoded) }) {
		return true
	}
	if c.staleSteps == nil {
		c.staleSteps = map[schema.PublicKey][][]byte{}
	}
	c.staleSteps[request.Author] = appendBounded(c.staleSteps[request.Author], encoded)
	ceremonyID := binary.BigEndian.Uint64(step.Payload[1:])
	if ceremonyID <= c.supersededID {
		l.Node.ProposeRequests([][]byte{encoded})
		return true
	}
	c.waitingSteps = append(c.waitingSteps, encoded)
	switch len(c.waitingSteps) {
	case len(l.listHonestMembers()):
		l.restartResharing(ceremonyID)
	case 1:
		l.config.Scheduler.After(stepCollectionDelay, func() {
			if ceremonyID > c.supersededID {
				l.restartResharing(ceremonyID)
			}
		})
	}
	return true
}

func (l *Liar) restartResharing(ceremonyID uint64) {
	c := &l.memory.batchOrder.stepCollection
	l.Node.ProposeRequests(append(l.forgeResharingRequest(ceremonyID), c.waitingSteps...))
	c.waitingSteps, c.supersededID = nil, ceremonyID
	l.config.Scheduler.After(stepRetryDelay, func() { l.Node.ProposeRequests(nil) })
	var counts []int
	for _, id := range l.listHonestMembers() {
		counts = append(counts, len(c.staleSteps[l.getMembership().ByID(id).SigningKey]))
	}
	c.isComplete = slices.Min(counts) >= state.MaxCostlyRefusals
	l.config.Logger.Info("collected superseded steps", "is_complete", c.isComplete, "counts", counts)
}
