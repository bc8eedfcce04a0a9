package state

import (
	"slices"
	"testing"

	"github.com/lomafreight/septet/schema"
)

func TestBatchExaminesFewCostlyRefusalsOfEachMember(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t)
	agent := h.startProcess("h1", "agent")
	h.accept(h.signAsAdmins(&schema.RefreshShares{}))
	badVotes, badHostVotes := agent.collectOwnVotes(3), h.collectVotes(3, "h1")
	badVotes.Votes[2].Signature[0]++
	badHostVotes.Votes[2].Signature[0]++
	for _, operation := range []schema.Operation{
		badVotes, badHostVotes, &schema.KeyCeremony{Payload: []byte{schema.FormatVersion}}, &schema.PublishAuthority{},
	} {
		var requests []*schema.Request
		for range 3 * MaxCostlyRefusals {
			requests = append(requests, h.sign("r2", operation), h.sign("r3", operation), h.sign("h1", operation))
		}
		examined := slices.DeleteFunc(h.execute(requests...), func(outcome Outcome) bool { return outcome.Refusal.Code == schema.Overloaded })
		requireEqual(t, "number of examined requests", len(examined), 2*MaxCostlyRefusals+3*MaxCostlyRefusals)
		costly := slices.DeleteFunc(examined, func(outcome Outcome) bool { return !outcome.IsCostly })
		requireEqual(t, "number of costly refusals", len(costly), 2*MaxCostlyRefusals)
	}

	// Neither another member nor a relay that adds approvals can use up the limit of r1.
	valid := h.sign("r1", agent.collectOwnVotes(3))
	padded := *valid
	padded.Approve(h.hash, h.keys[h.deriveKey("r2")])
	outcomes := h.execute(append(slices.Repeat([]*schema.Request{h.sign("r2", badVotes), &padded}, 2*MaxCostlyRefusals), valid)...)
	requireEqual(t, "refusal of the valid request", outcomes[len(outcomes)-1].Refusal, nil)
}

func TestRefusedRevocationReadsNoLeases(t *testing.T) {
	h := newServingHarness(t)
	h.accept(h.signAsAdmins(&schema.SetOperator{Operator: "team", Key: h.deriveKey("team"), Services: []string{"other"}}))
	const leaseCount = 1000
	h.machine.Execute(1, h.now, h.makeUnsignedIssues(0, leaseCount))
	requests := h.verify(h.sign("team", &schema.RevokeHost{Host: "h1"}))
	allocationCount := testing.AllocsPerRun(3, func() {
		requireEqual(t, "refusal code", h.machine.Execute(1, h.now, requests).Outcomes[0].Refusal.Code, schema.Unauthorized)
	})
	if allocationCount >= leaseCount {
		t.Errorf("the refusal makes %v allocations, expected fewer than the host's %d leases", allocationCount, leaseCount)
	}
}

// Members may execute a decided batch on either side of an upgrade, and must derive the same entries.
func TestCostlyRefusalsHideNoValidRequestBeforeVersion3(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t, func(p *schema.Parameters) { p.StateVersion = 2 })
	h.accept(h.signMonitored("h1", "a", "10.0.0.1:1"))
	h.execute()
	invalid := h.sign("r1", &schema.PublishAuthority{})
	outcomes := h.execute(append(slices.Repeat([]*schema.Request{invalid}, MaxCostlyRefusals), h.sign("r1", h.collectVotes(3, "h1")))...)
	requireEqual(t, "refusal of the valid request", outcomes[MaxCostlyRefusals].Refusal, nil)
}
