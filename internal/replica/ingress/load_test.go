package ingress

import (
	"fmt"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/consensus/admission"
	"github.com/lomafreight/septet/internal/replica/ordering"
	"github.com/lomafreight/septet/schema"
)

func TestDistanceRaisesTheLightLoadAndNotTheLeadersDeadline(t *testing.T) {
	f := newFixture(t)
	for index := range 400 {
		f.submitRequest(fmt.Append(nil, index))
	}
	f.frontend.windowRequests = 390
	for _, step := range []struct {
		roundTrip           time.Duration
		isLight             bool
		expectedQueuedCount int
	}{{0, false, 400}, {20 * time.Millisecond, false, 280}, {70 * time.Millisecond, true, minLightLoad}} {
		f.roundTrip = step.roundTrip
		if isLight, count := f.frontend.checkHedge(admission.Payer{}) == nil, f.frontend.CountQueued(); isLight != step.isLight || count != step.expectedQueuedCount {
			t.Errorf("with a round trip of %v, a hedge is taken: %t, and %d requests count as queued; expected %t and %d",
				step.roundTrip, isLight, count, step.isLight, step.expectedQueuedCount)
		}
		quiet := new(submission)
		quiet.Verified.Request = &schema.Request{Operation: new(schema.Issue)}
		if f.frontend.sendToLeader([]*submission{quiet}, false); f.mayBundle == step.isLight {
			t.Errorf("with a round trip of %v, requests may be bundled: %t", step.roundTrip, f.mayBundle)
		}
	}
}

func TestStallOfTheLeaderDeclinesNoHedgeAtTheUsualRate(t *testing.T) {
	f := newFixture(t)
	for range 250 {
		f.frontend.windowLimit.ObserveAnswer(f.frontend.Scheduler.Now(), 0, 0)
	}
	for index := range 400 {
		f.submitRequest(fmt.Append(nil, index))
	}
	for _, stall := range []time.Duration{0, 500 * time.Millisecond} {
		f.frontend.estimator.lastProgress = f.frontend.Scheduler.Now() - stall
		if refusal := f.frontend.checkHedge(admission.Payer{}); (refusal == nil) != (stall > 0) {
			t.Errorf("with 400 requests after a stall of %v at 500 a second, a hedge gets %v", stall, refusal)
		}
	}
}

func TestThrottledAccountGetsNoHedgeAndDelaysNoOthers(t *testing.T) {
	f, throttled := newFixture(t), admission.Payer{Account: "throttled"}
	for range minLightLoad + 1 {
		f.frontend.queue.Push(nil, throttled, schema.PriorityService, 0, 0)
	}
	f.frontend.queue.Pop().Release(false)
	if own, other := f.frontend.checkHedge(throttled), f.frontend.checkHedge(admission.Payer{Account: "other"}); own == nil || other != nil {
		t.Errorf("its own hedge gets %v and another's %v, expected a refusal and none", own, other)
	}
}

func TestArrivalsAreCheckedTogetherOnlyUnderLoad(t *testing.T) {
	for earlierCount, expected := range map[int]int{1: 2, minLightLoad: minLightLoad} {
		f := newRelayFixture(t)
		submitRequest := func(index int) {
			host := fmt.Sprint("host-", index)
			f.submitRelayed(f.frontend.NewClient(getKey(host)), 1, host, f.signRegister(host, 0))
		}
		for index := range earlierCount {
			submitRequest(index)
		}
		f.Clock.RunFor(time.Millisecond)
		submitRequest(earlierCount)
		f.Clock.RunFor(time.Millisecond)
		earlyCount := len(f.forwarded)
		if f.Clock.RunFor(admissionInterval); earlyCount != expected || len(f.forwarded) != earlierCount+1 {
			t.Errorf("%d requests were forwarded at once and %d in all, expected %d and %d", earlyCount, len(f.forwarded), expected, earlierCount+1)
		}
	}
}

// A withdrawingExecutor withdraws the endpoints of hostCount hosts.
type withdrawingExecutor struct {
	*ordering.Executor
	hostCount int
}

func (e withdrawingExecutor) CountWithdrawingHosts() int { return e.hostCount }

func TestMassWithdrawalDeclinesHedges(t *testing.T) {
	f := newFixture(t)
	executor, _ := f.frontend.Executor.(*ordering.Executor)
	for _, hostCount := range []int{maxLightWithdrawal - 1, maxLightWithdrawal} {
		f.frontend.Executor = withdrawingExecutor{executor, hostCount}
		if refusal := f.frontend.checkHedge(admission.Payer{}); (refusal != nil) != (hostCount == maxLightWithdrawal) {
			t.Errorf("with %d withdrawing hosts, a hedge gets %v", hostCount, refusal)
		}
	}
}

func TestRequestsInTransitAreNoBacklog(t *testing.T) {
	const requestCount = 150
	for _, test := range []struct {
		roundTrip, latency time.Duration
		windowCount        int
		isBusy             bool
	}{
		{70 * time.Millisecond, 300 * time.Millisecond, requestCount, false},
		{0, 40 * time.Millisecond, requestCount, false},
		{70 * time.Millisecond, time.Second, requestCount, true},
		{0, 400 * time.Millisecond, requestCount, true},
		{0, 40 * time.Millisecond, 0, true},
	} {
		f := newFixture(t)
		for index := range requestCount {
			f.submitRequest(fmt.Append(nil, index))
		}
		f.roundTrip, f.frontend.windowRequests, f.frontend.estimator.latency = test.roundTrip, test.windowCount, test.latency
		if isBusy := f.frontend.IsBusy(); isBusy != test.isBusy {
			t.Errorf("IsBusy is %t with the estimate %v for %+v", isBusy, f.frontend.EstimateWait(), test)
		}
	}
}

func TestLatencyWithoutQueuedRequestsIsNoClusterBacklog(t *testing.T) {
	for name, test := range map[string]struct {
		ownLoad   int
		peerLoads [6]int64
		latency   time.Duration
		expected  bool
	}{
		"one slow request":         {1, [6]int64{1, 1, 1, 1, 1, 1}, 2 * time.Second, false},
		"a backlog here":           {minBacklogLoad, [6]int64{}, 2 * time.Second, true},
		"a backlog at three peers": {1, [6]int64{512, 512, 512}, 2 * time.Second, true},
		"the claims of two peers":  {1, [6]int64{1e6, 1e6}, 2 * time.Second, false},
		"many fast requests":       {750, [6]int64{750, 750, 750, 750, 750, 750}, 40 * time.Millisecond, false},
	} {
		f := newFixture(t)
		for index := range test.ownLoad {
			f.submitRequest(fmt.Append(nil, index))
		}
		for index, other := range f.Peers.List() {
			other.Announced.Load = test.peerLoads[index]
		}
		f.frontend.windowRequests, f.frontend.estimator.latency = test.ownLoad, test.latency
		if hasBacklog := f.frontend.HasClusterBacklog(); hasBacklog != test.expected {
			t.Errorf("%s: HasClusterBacklog is %t, expected %t", name, hasBacklog, test.expected)
		}
	}
}
