package state

import (
	"slices"
	"testing"

	"github.com/lomafreight/septet/schema"
)

// requireBudgetPredicts requires that the last outcome exceeds a limit of its batch, and that a BatchBudget leaves out exactly
// the requests that do.
func requireBudgetPredicts(t *testing.T, requests []VerifiedRequest, outcomes []Outcome) {
	t.Helper()
	requireEqual(t, "ExceedsBatchLimit of the last outcome", outcomes[len(outcomes)-1].ExceedsBatchLimit, true)
	var budget BatchBudget
	for index, request := range requests {
		isReserved := !CountsTowardBatchLimit(request.Request) || budget.Reserve(request.Request)
		if isReserved == outcomes[index].ExceedsBatchLimit {
			t.Errorf("request %d: isReserved and ExceedsBatchLimit are both %v", index, isReserved)
		}
	}
}

func TestBudgetPredictsTheLimitOnCostlyRefusals(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t)
	invalid, padded := h.sign("r1", &schema.PublishAuthority{}), h.sign("r1", &schema.PublishAuthority{})
	padded.Approve(h.hash, h.keys[h.deriveKey("r2")])
	requests := slices.Repeat([]*schema.Request{padded, h.sign("r2", &schema.PublishAuthority{}), invalid}, MaxCostlyRefusals+1)
	requireBudgetPredicts(t, h.verify(requests...), h.execute(requests...))
}
