package sim

import (
	"testing"
	"time"
)

// With a budget of lateness for each leader, the slowest request takes over 550 ms.
func TestTwoStallingLeadersShareOneBudget(t *testing.T) {
	skipIfShortened(t)
	const maxLatency = 500 * time.Millisecond
	result, err := Storm{
		Seed: *seedFlag, Sites: []int{0, 0, 0, 1, 1, 2, 2}, HostCount: 300, RequestsPerSecond: 270, Duration: time.Second,
		Fault: "favour-accomplices,discard-requests,drop=proposals+votes+shares", FaultyReplicas: []string{"r1", "r2"}, FaultDelay: 200 * time.Millisecond,
	}.Run()
	require(t, err)
	if result.ViewChangeCount != 2 || len(result.Samples) != 270 || result.CoreCount == 0 {
		t.Errorf("%d view changes, %d samples and %v cores, expected 2, 270 and some", result.ViewChangeCount, len(result.Samples), result.CoreCount)
	}
	var slowest time.Duration
	for _, sample := range result.Samples {
		slowest = max(slowest, sample.Latency)
	}
	if slowest > maxLatency {
		t.Errorf("the slowest request took %v, expected at most %v", slowest, maxLatency)
	}
}
