package state

import (
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/crypto/dkg"
	"github.com/lomafreight/septet/schema"
)

// postStep commits the next ceremony step of the member with id, if it has one.
func (h *harness) postStep(id schema.MemberID) {
	h.Helper()
	view := h.getView()
	if h.secrets[id] == nil {
		h.secrets[id] = new(dkg.Secrets)
	}
	step, err := dkg.ComputeStep(id, h.secrets[id], view.Sharing(), view.Ceremony(), h.random)
	h.requireNoError(err)
	if step.Persist != nil {
		h.secrets[id] = step.Persist
	}
	key := (&schema.Membership{Members: view.PendingMembers()}).ByID(id).SigningKey
	h.accept(h.signWithKey(key, time.Minute, &schema.KeyCeremony{Payload: step.Payload}))
}

// newConfirmingHarness returns a harness in which r5 is to replace r4, and only r1 has yet to acknowledge.
func newConfirmingHarness(t *testing.T, edits ...func(*schema.Parameters)) *harness {
	h := newServingHarness(t, edits...)
	h.accept(h.signReplacement("r4", "r5"))
	h.postStep(1)
	h.runCeremony("r1")
	h.requireWaitingFor(1)
	return h
}

func (h *harness) requireWaitingFor(expected ...schema.MemberID) {
	h.Helper()
	if ceremony := h.getView().Ceremony(); ceremony == nil || !slices.Equal(ceremony.WaitingFor(), expected) {
		h.Fatalf("the ceremony has ended or does not wait for exactly the members %v", expected)
	}
}

// A liar can post the last acknowledgement at any time, such as when the new member is down.
func TestLateAcknowledgementStartsAnotherRound(t *testing.T) {
	t.Parallel()
	for name, delay := range map[string]time.Duration{"late": ActivationWindow + time.Millisecond, "after a correction of the clocks": -time.Hour} {
		t.Run(name, func(t *testing.T) {
			h := newConfirmingHarness(t)
			h.now += toMilliseconds(delay)
			h.postStep(1)
			h.requireWaitingFor(1, 2, 3, 5)
			h.runCeremony("r5")
			h.requireWaitingFor(5)
			h.requireMemberIDs(1, 2, 3, 4)

			h.follower = h.restoreMachine()
			h.now += toMilliseconds(ActivationWindow)
			h.postStep(5)
			h.requireMemberIDs(1, 2, 3, 5)
			h.requireRevoked() // signed with the new shares
		})
	}
}

func TestRoundWindowDoublesUpToItsLimit(t *testing.T) {
	t.Parallel()
	h := newConfirmingHarness(t)
	for _, window := range []time.Duration{5 * time.Second, 10 * time.Second, 20 * time.Second, 40 * time.Second, 40 * time.Second} {
		requireEqual(t, "RoundWindow of a restored state", h.restoreMachine().View().RoundWindow(), window)
		h.now += toMilliseconds(window) + 1
		h.postStep(1)
		h.requireWaitingFor(1, 2, 3, 5)
		h.runCeremony("r1")
	}
	h.now += toMilliseconds(MaxActivationWindow)
	h.postStep(1)
	h.requireMemberIDs(1, 2, 3, 5)
}

func TestLateAcknowledgementActivatesBeforeVersion3(t *testing.T) {
	t.Parallel()
	h := newConfirmingHarness(t, useVersion2)
	h.now += toMilliseconds(2 * ActivationWindow)
	h.postStep(1)
	h.requireMemberIDs(1, 2, 3, 5)
}

func TestAcceptedLogLossEndsWithItsChange(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t)
	change := &schema.ChangeMembership{Remove: []string{"r4"}, Add: []schema.Member{h.makeMember("r5")}}
	for _, accepts := range []bool{true, false, true} {
		change.AcceptsLogLoss = accepts
		h.accept(h.signAsAdmins(change))
		h.accept(h.signAsAdmins(&schema.RefreshShares{}))
		requireEqual(t, "AcceptsLogLoss of a restored state", h.restoreMachine().View().AcceptsLogLoss(), accepts)
	}
	h.runCeremony()
	requireEqual(t, "AcceptsLogLoss after the activation", h.getView().AcceptsLogLoss(), false)
}

func TestPendingMemberRequestsResharingsWithinAQuota(t *testing.T) {
	t.Parallel()
	signRequest := func(h *harness) *schema.Request {
		return h.sign("r5", &schema.RequestResharing{LastCeremony: h.getView().LastCeremonyID()})
	}
	h := newConfirmingHarness(t, useVersion2)
	h.refuse(schema.Unauthorized, "not the key of a member", signRequest(h))

	h = newConfirmingHarness(t)
	for range rejoinBurst {
		h.accept(signRequest(h))
	}
	h.follower = h.restoreMachine()
	h.refuse(schema.Overloaded, "quota of resharings", signRequest(h))
	h.runCeremony()
	h.requireMemberIDs(1, 2, 3, 5)
}
