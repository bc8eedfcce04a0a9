package sim

import (
	"testing"
	"time"
)

// runStorm runs storm at 270 requests a second in three sites, and requires that none takes over maxLatency.
func runStorm(t *testing.T, storm Storm, maxLatency time.Duration) *StormResult {
	t.Helper()
	skipIfShortened(t)
	storm.Seed, storm.Sites, storm.HostCount, storm.RequestsPerSecond = *seedFlag, []int{0, 0, 0, 1, 1, 2, 2}, 300, 270
	result, err := storm.Run()
	require(t, err)
	var slowest time.Duration
	for _, sample := range result.Samples {
		slowest = max(slowest, sample.Latency)
	}
	if slowest > maxLatency {
		t.Errorf("the slowest request took %v, expected at most %v", slowest, maxLatency)
	}
	return result
}

// With a budget of lateness for each leader, the slowest request takes over 360 ms.
func TestTwoStallingLeadersShareOneBudget(t *testing.T) {
	result := runStorm(t, Storm{
		Duration: time.Second, FaultyReplicas: []string{"r1", "r2"}, FaultDelay: 200 * time.Millisecond,
		Fault: "favour-accomplices,reserve-slots,discard-requests,drop=proposals+votes+shares",
	}, 340*time.Millisecond)
	if result.ViewChangeCount != 2 || len(result.Samples) != 270 || result.CoreCount == 0 {
		t.Errorf("%d view changes, %d samples and %v cores, expected 2, 270 and some", result.ViewChangeCount, len(result.Samples), result.CoreCount)
	}
}

// A correct third leader must stay, although it follows two liars that complain about it.
func TestTwoDistantFaultyLeadersAreReplacedWithinTheirBound(t *testing.T) {
	for name, test := range map[string]struct {
		fault      string
		maxLatency time.Duration
	}{
		"paused":    {"pause", 475 * time.Millisecond},
		"stalling":  {"favour-accomplices,reserve-slots,discard-requests,drop=proposals+votes+shares", 640 * time.Millisecond},
		"censoring": {"favour-accomplices,reserve-slots,discard-requests,censor-unwatched,drop=shares,drop=proposals:by=r1", 600 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			result := runStorm(t, Storm{
				Duration: time.Second, SiteDelay: 35 * time.Millisecond, RelaysPerSite: 2,
				FaultyReplicas: []string{"r1", "r2"}, FaultDelay: 200 * time.Millisecond, Fault: test.fault,
			}, test.maxLatency)
			if result.ViewChangeCount != 2 {
				t.Errorf("%d view changes, expected 2", result.ViewChangeCount)
			}
		})
	}
}

func TestTwoPeersCannotFillALinkWithFetches(t *testing.T) {
	result := runStorm(t, Storm{Duration: 2500 * time.Millisecond, Fault: "flood,drop=shares", FaultyReplicas: []string{"r3", "r7"}, FaultDelay: 1500 * time.Millisecond}, 250*time.Millisecond)
	if result.ViewChangeCount != 0 {
		t.Errorf("%d view changes, expected none", result.ViewChangeCount)
	}
}

// Each relay of that site has more requests in one delay than fit in its window at a replica. If their copies wait for that
// window too, the slowest takes over 450 ms.
func TestSiteWhoseReplicasAcknowledgeLateDelaysNoRequest(t *testing.T) {
	runStorm(t, Storm{
		Duration: 2500 * time.Millisecond, ChangesPerSecond: 330, SiteDelay: 35 * time.Millisecond, RelaysPerSite: 2,
		FaultyReplicas: []string{"r6", "r7"}, FaultDelay: 200 * time.Millisecond, Fault: "favour-accomplices,delay=all:for=176ms",
	}, 350*time.Millisecond)
}

// The leader would fill the slots of one member, whose reservation would leave the successor no room.
func TestLeaderThatOverrunsItsWindowDeposesNoSuccessor(t *testing.T) {
	result := runStorm(t, Storm{
		Duration: time.Second, SiteDelay: 35 * time.Millisecond, RelaysPerSite: 2, FaultyReplicas: []string{"r1", "r7"}, FaultDelay: 200 * time.Millisecond,
		Fault: "favour-accomplices,overrun-window,drop=proposals+new-views+votes+cosignatures+shares",
	}, 500*time.Millisecond)
	if result.ViewChangeCount != 1 {
		t.Errorf("%d view changes, expected 1", result.ViewChangeCount)
	}
}

// Each head needs the two members that wait for the padded batches. Once that has had time to extend the deadlines, the liars delay all proposals.
func TestLeadersThatStarveTwoMembersExtendNoDeadline(t *testing.T) {
	skipIfShortened(t)
	storm := Storm{
		Seed: *seedFlag, Sites: []int{0, 0, 0, 1, 1, 2, 2}, HostCount: 300, RequestsPerSecond: 270, Duration: 3 * time.Second,
		FaultyReplicas: []string{"r1", "r2"}, Fault: "favour-accomplices,drop=cosignatures,pad-some-batches,starve-payloads",
	}
	cluster, hosts, err := storm.startCluster()
	require(t, err)
	delaying := storm
	delaying.Fault += ",delay=proposals:for=70ms"
	cluster.After(warmUpDuration+2*time.Second, func() { delaying.injectFault(cluster) })
	result, err := storm.measureRequests(cluster, hosts)
	require(t, err)
	if result.ViewChangeCount != 2 {
		t.Errorf("%d view changes, expected 2", result.ViewChangeCount)
	}
}
