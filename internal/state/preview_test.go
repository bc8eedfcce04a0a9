package state

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/lomafreight/septet/schema"
)

func (h *harness) makePolicyOperation(random *rand.Rand) schema.Operation {
	services := [][]string{{"billing-api"}, {"billing-*"}, {"shop"}, {"billing-api", "shop"}}[random.IntN(4)]
	name := fmt.Sprint("n", random.IntN(3))
	switch random.IntN(6) {
	case 0:
		return &schema.DeleteGroup{Group: name}
	case 1:
		return &schema.SetOperator{Operator: name, Key: h.deriveKey([]string{"h1", "deploy", "k1", "k2", "k3"}[random.IntN(5)]), Services: services}
	default:
		grant := makeGrant(services...)
		grant.Subject.Organization = []string{"", "", "", "Example"}[random.IntN(4)]
		return &schema.SetGroup{Group: name, Grant: grant}
	}
}

func TestPolicyPreviewEqualsExecution(t *testing.T) {
	t.Parallel()
	h, random := newServingHarness(t), rand.New(rand.NewPCG(1, 0))
	h.accept(h.signAsAdmins(&schema.SetOperator{Operator: "deploy", Key: h.deriveKey("deploy"), Services: []string{"billing-*"}}))
	refusedCounts := map[bool]int{}
	for range 40 {
		author, sign := schema.PublicKey{}, h.signAsAdmins
		if random.IntN(2) == 0 {
			author, sign = h.deriveKey("deploy"), func(operation schema.Operation) *schema.Request { return h.sign("deploy", operation) }
		}
		operations := []schema.Operation{h.makePolicyOperation(random), h.makePolicyOperation(random), h.makePolicyOperation(random)}
		refusals, err := h.newReader(h.getView).PreviewPolicy(author, operations)
		h.requireNoError(err)
		for index, operation := range operations {
			expected := h.execute(sign(operation))[0].Refusal
			requireEqual(t, fmt.Sprintf("refusal of %+v", operation), fmt.Sprint(refusals[index]), fmt.Sprint(expected))
			refusedCounts[expected != nil]++
		}
	}
	if refusedCounts[true] < 20 || refusedCounts[false] < 20 {
		t.Errorf("%d operations are refused and %d accepted, expected at least 20 of each", refusedCounts[true], refusedCounts[false])
	}
}
