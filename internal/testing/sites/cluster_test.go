package sites

import (
	"slices"
	"testing"
)

func TestRotatedFaultsCountFromTheLeader(t *testing.T) {
	options := &ClusterOptions{FaultyReplicas: []string{"r1", "r2"}, Faults: []string{"delay=votes:for=76ms:by=r1:to=r2+r6", "equivocate"}}
	rotated := options.RotateFaults("r7")
	if expected := []string{"r7", "r1"}; !slices.Equal(rotated.FaultyReplicas, expected) {
		t.Errorf("FaultyReplicas is %v, expected %v", rotated.FaultyReplicas, expected)
	}
	if expected := []string{"delay=votes:for=76ms:by=r7:to=r1+r5", "equivocate"}; !slices.Equal(rotated.Faults, expected) {
		t.Errorf("Faults is %v, expected %v", rotated.Faults, expected)
	}
	if unchanged := options.RotateFaults("r1"); !slices.Equal(unchanged.Faults, options.Faults) || !slices.Equal(unchanged.FaultyReplicas, []string{"r1", "r2"}) {
		t.Errorf("under r1 the faults are %v of %v, expected no change", unchanged.Faults, unchanged.FaultyReplicas)
	}
}
