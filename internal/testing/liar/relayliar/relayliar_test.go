package relayliar

import (
	"slices"
	"testing"
)

func TestCombinationsHaveEachBehaviourOnce(t *testing.T) {
	if combined := slices.Sorted(slices.Values(slices.Concat(ListCombinations()...))); !slices.Equal(combined, ListBehaviours()) {
		t.Errorf("combinations have %v, expected %v", combined, ListBehaviours())
	}
}

func TestUnknownBehaviourIsRefused(t *testing.T) {
	if err := ValidateBehaviours([]string{"silent", "equivocate"}); err == nil {
		t.Error("a behaviour of replicas was accepted")
	}
}
