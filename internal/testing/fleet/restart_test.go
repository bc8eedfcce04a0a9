package fleet

import (
	"strings"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/host/blocking"
	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/internal/testing/mockcluster"
	"github.com/lomafreight/septet/schema"
)

func TestRestartReportsHostsThatStayedUpSeparately(t *testing.T) {
	t.Parallel()
	cluster := mockcluster.Start(t, time.Hour)
	options := newOptions(cluster)
	options.RunID, options.InstanceCount, options.HostCount, options.ResolverCount, options.Rate, options.LookupRate = "test", 72, 18, 18, 12, 1000
	options.Restart = RestartOptions{Datacenter: "unknown", RackSize: 1, MovedPercent: 50}
	_, err := RunStorm(t.Context(), options)
	if err == nil || !strings.Contains(err.Error(), "expected one of [r1 r2 r3") {
		t.Fatalf("error is %v, expected the list of datacenters", err)
	}

	options.RunID, options.Restart.Datacenter, options.ShardCount = "sharded", "r2", 3
	reports := make([]*Report, options.ShardCount)
	for index, datacenter := range []string{"r1", "r2", "r3"} {
		options.ShardIndex, options.Datacenter = index, datacenter
		reports[index], err = RunStorm(t.Context(), options)
		if err != nil {
			t.Fatal(err)
		}
	}
	if idle := reports[0]; idle.Verified != 0 || idle.LookupSeconds < 0.9 || idle.StayedUp.Correct != idle.Lookups || idle.SyncTraffic != idle.HostTraffic {
		t.Errorf("report of a shard that stays up is %+v, expected only lookups, for the whole restart", idle)
	}
	merged, err := MergeReports(reports)
	if err != nil || merged.Err() != nil || merged.Verified != 24 {
		t.Fatalf("merged report is %+v with error %v, expected a third of 72 instances verified", merged, err)
	}
	if merged.Restarted.Correct == 0 || merged.StayedUp.Correct+merged.Restarted.Correct != merged.Lookups {
		t.Errorf("%+v and %+v do not partition %d lookups", merged.StayedUp, merged.Restarted, merged.Lookups)
	}
	if merged.ChangesObserved == 0 || merged.ChangesUnseen > 0 || merged.SyncTraffic.ReceiveRate == 0 || reports[1].SyncTraffic.HostSeconds > 0 {
		t.Errorf("merged report is %+v, expected visible changes, and sync traffic only of hosts without requests", merged)
	}
}

func TestCheckAnswerExpectsTheAddressUnderItsHead(t *testing.T) {
	p := newPlan("test", 8, 1)
	r := newRegistry(p, func(int) string { return "" })
	r.mayMove = func(instance int) bool { return instance == 0 }
	newEndpoints := func(instance int, address string) []schema.Endpoint {
		return []schema.Endpoint{{InstanceName: p.getName(instance), Address: address}}
	}
	original, moved := newEndpoints(0, getAddress(0)), newEndpoints(0, p.getMovedAddress(0))
	var last checkedAnswer
	expectResult := func(size int64, endpoints []schema.Endpoint, isCorrect bool) {
		t.Helper()
		answer := &blocking.Answer{Endpoints: endpoints, Head: &schema.Head{Tree: schema.Tree{Size: size}}}
		if err := r.checkAnswer(0, answer, 0, &last); (err == nil) != isCorrect {
			t.Errorf("%v under a head of size %d: error is %v", endpoints, size, err)
		}
	}
	expectResult(11, moved, true)
	expectResult(11, original, true)
	r.confirm(confirmation{Instance: 0, Index: 10, IsMoved: true})
	expectResult(11, original, false)
	expectResult(10, original, true)
	expectResult(11, original, false)
	expectResult(10, moved, false)
	expectResult(11, moved, true)
	expectResult(11, newEndpoints(1, p.getMovedAddress(1)), false)
}

func TestOverflowingHostUsesMoreNamesThanItsCacheHolds(t *testing.T) {
	t.Parallel()
	options := newOptions(mockcluster.Start(t, time.Hour))
	options.OverflowingHostCount, options.LookupRate, options.MinDuration = 1, 100, 500*time.Millisecond
	if _, err := RunStorm(t.Context(), options); err == nil || !strings.Contains(err.Error(), "--instances") {
		t.Errorf("error is %v, expected a refusal of 10 services", err)
	}
	// This shard has only host 0 and its four instances.
	options.InstanceCount, options.HostCount = 8*names.MaxSelectors, 2*names.MaxSelectors
	options.RunID, options.ShardCount = "test", options.HostCount
	report, err := RunStorm(t.Context(), options)
	if err != nil || report.Err() != nil || report.Overflowing.Correct < overflowingLookupRate/2 || report.Overflowing.Correct != report.Lookups {
		t.Errorf("report is %+v with error %v, expected only correct lookups of the overflowing host", report, err)
	}
}
