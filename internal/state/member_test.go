package state

import (
	"fmt"
	"testing"
	"time"

	"github.com/lomafreight/septet/schema"
)

// Every client verifies each epoch, and no epoch ever leaves the chain.
func TestOneMemberEndsFewEpochsPerRotationInterval(t *testing.T) {
	t.Parallel()
	const attemptInterval, maxEpochCount = 10 * time.Minute, 16
	h := newServingHarness(t)
	h.accept(h.signAsAdmins(&schema.SetParameters{Parameters: schema.DefaultParameters(6 * time.Hour)}))
	initialEpoch, interval, keyLabel := h.getView().Membership().Epoch, h.getView().Parameters().KeyRotationInterval, "r4"
	for attempt := range int(interval / attemptInterval) {
		nextLabel := fmt.Sprint("r4-", attempt)
		if h.machine.Execute(1, h.now, h.verify(h.signRotation(keyLabel, nextLabel))).Outcomes[0].Refusal == nil {
			keyLabel = nextLabel
		}
		h.advanceUnreplayed(attemptInterval)
	}
	if epochCount := h.getView().Membership().Epoch - initialEpoch; epochCount <= rejoinBurst || epochCount > maxEpochCount {
		t.Errorf("one member ended %d epochs in %v, expected %d to %d", epochCount, interval, rejoinBurst+1, maxEpochCount)
	}
}

func TestScheduledRotationsLeaveTheQuotaForRejoining(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t, func(p *schema.Parameters) { p.KeyRotationInterval = 10 * time.Second })
	keyLabel := "r1"
	rotateKey := func() {
		t.Helper()
		h.accept(h.signRotation(keyLabel, keyLabel+"+"))
		keyLabel += "+"
	}
	h.advanceAge(10 * time.Second)
	for range 1 + rejoinBurst {
		rotateKey()
	}
	h.refuse(schema.Overloaded, "septet member rotate r1", h.signRotation(keyLabel, "excess"))
	h.advanceAge(10 * time.Second)
	rotateKey()
}

func (h *harness) signResharingRequest(member string) *schema.Request {
	return h.sign(member, &schema.RequestResharing{LastCeremony: h.getView().LastCeremonyID()})
}

func TestMemberRequestsResharingWithinItsQuota(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t)
	h.refuse(schema.Unauthorized, "not the key of a member", h.signResharingRequest("h1"))
	concurrent := h.signResharingRequest("r2")
	for range rejoinBurst {
		previousID := h.getView().LastCeremonyID()
		h.accept(h.signResharingRequest("r1"))
		requireEqual(t, "ID of the pending ceremony", h.getView().Ceremony().ID, previousID+1)
	}
	h.refuse(schema.Superseded, "follows key ceremony 1", concurrent)
	h.advanceAge(h.refuse(schema.Overloaded, "quota of resharings", h.signResharingRequest("r1")))
	h.accept(h.signResharingRequest("r1"))
	h.runCeremony()
	requireEqual(t, "ID of the active sharing", h.getView().Sharing().ID, h.getView().LastCeremonyID())
}

func TestMemberCannotRestartTheCeremonyThatRemovesIt(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t)
	h.accept(h.signReplacement("r4", "r5"))
	h.refuse(schema.Conflict, "not a recipient", h.signResharingRequest("r4"))
}

func TestVersion1RefusesARequestForResharing(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t, useVersion1)
	h.refuse(schema.Unauthorized, "state version 1", h.signResharingRequest("r1"))
}

func TestVersion1AllowsFourRotationsInARow(t *testing.T) {
	t.Parallel()
	h, keyLabel := newServingHarness(t, useVersion1), "r1"
	for range 4 {
		h.accept(h.signRotation(keyLabel, keyLabel+"+"))
		keyLabel += "+"
	}
	h.refuse(schema.Overloaded, "rotations", h.signRotation(keyLabel, "excess"))
}
