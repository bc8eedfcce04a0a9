package calling_test

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/net/calling"
	"github.com/lomafreight/septet/schema"
)

func TestRequestGoesToOneReplicaOfEachSiteAtOnce(t *testing.T) {
	f := newFixture(t)
	f.startRequests(1)
	f.requireResults(1, roundTrip+commitLatency)
	if first, second, third := f.replicas[0], f.replicas[1], f.replicas[2]; first.site != "a" || second.site == "a" || third.site == "a" || second.site == third.site {
		t.Errorf("the first sites are %s, %s and %s, expected a and then the two others", first.site, second.site, third.site)
	}
	f.RunFor(time.Minute)
	f.expectEqual("required attempt count", f.replicas[0].requiredCount, 1)
	f.expectEqual("optional attempt count", f.replicas[1].optionalCount+f.replicas[2].optionalCount, 2)
	f.expectEqual("dial count", f.sumCounts().dialCount, 3)
	f.expectEqual("uncancelled attempt count", len(f.replicas[1].pending)+len(f.replicas[2].pending), 0)
	f.expectEqual("rank of a replica that lost the race", f.getRank(f.replicas[1]), 1)
}

func TestTwoFaultyReplicasAddNoLatencyAtALightLoad(t *testing.T) {
	for name, fault := range map[string]behaviour{
		"silent": ignoreAttempt, "discarding": discardAttempt, "claiming load": serveUnderLoad(time.Hour),
		"invalid": failWith(calling.ErrInvalidReply), "rejecting": refuseWith(schema.Expired, 0),
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			setBehaviour(f.replicas[:2], fault)
			for count := 1; count <= 20; count++ {
				f.startRequests(1)
				f.requireResults(count, roundTrip+commitLatency)
			}
		})
	}
}

func TestLoadedClusterGetsEachRequestOnce(t *testing.T) {
	for _, wait := range []time.Duration{10 * time.Second, 10 * time.Minute} {
		f := newFixture(t)
		setBehaviour(f.replicas, serveUnderLoad(wait))
		f.replicas[0].behaviour = serveEvery(wait / 160)
		f.startRequests(160)
		f.requireResults(160, wait+10*roundTrip)
		sum := f.sumCounts()
		f.expectEqual("required attempt count", sum.requiredCount, 160)
		f.expectBetween("declined attempt count", sum.optionalCount, 4, 4+int(wait/time.Second))
		f.expectEqual("dial count", sum.dialCount, 3)
	}
}

func TestDeclinedAttemptsSpendTheBudgetAndLeaveEnoughForADial(t *testing.T) {
	f := newFixture(t)
	setBehaviour(f.replicas, serveUnderLoad(200*time.Millisecond))
	for range 1000 {
		f.startRequests(1)
		f.RunFor(10 * time.Millisecond)
	}
	f.expectBetween("declined attempt count in 10 s", f.sumCounts().optionalCount, 30, 60)
	for index, expected := range []bool{true, true, false} { // The second dial overdraws the budget.
		if isAllowed := f.caller.SpendDial(); isAllowed != expected {
			t.Errorf("dial %d is allowed: %v, expected %v", index, isAllowed, expected)
		}
	}
	f.expectEqual("connection count before the dial", f.countConnections(), 2)
}

func TestLiarThatDeclinesOftenCannotUseUpTheBudget(t *testing.T) {
	f := newFixture(t)
	f.replicas[0].behaviour, f.replicas[1].behaviour, f.replicas[2].behaviour = discardAttempt, refuseWith(schema.Unavailable, 0), serveUnderLoad(time.Hour)
	f.startRequests(1)
	f.RunFor(10 * time.Second)
	f.replicas[2].behaviour = serveAfter(0)
	f.requireResults(1, 4*time.Second)
}

func TestSilentOptionalAttemptDoesNotReplaceAFailedRequiredOne(t *testing.T) {
	f := newFixture(t)
	setBehaviour(f.replicas, serveUnderLoad(time.Minute))
	f.replicas[0].dialErr, f.replicas[1].behaviour = errConnectionRefused, ignoreAttempt
	f.startRequests(1)
	f.requireResults(1, time.Minute+2*roundTrip)
}

// The correct replicas stay loaded, and decline every copy. A liar may serve the host's later requests.
func TestLiarsDoNotHoldARequestUnderALastingBacklog(t *testing.T) {
	for _, laterRequestCount := range []int{0, 10} {
		f := newFixture(t)
		setBehaviour(f.replicas, serveUnderLoad(time.Second))
		setBehaviour(f.replicas[:2], discardAttempt)
		f.startRequests(1)
		f.RunFor(time.Second)
		f.replicas[0].behaviour = serveAfter(0)
		expectedDialCount := 3
		for number := range laterRequestCount {
			if f.resultCount > number { // The held request has exposed a liar, which a further request replaces.
				expectedDialCount = 4
			} else {
				f.expectEqual("dial count while the request is held", f.sumCounts().dialCount, 3)
			}
			f.startRequests(1)
			f.RunFor(500 * time.Millisecond)
		}
		f.requireResults(1+laterRequestCount, 8*time.Second-f.Now())
		f.expectEqual("dial count", f.sumCounts().dialCount, expectedDialCount)
	}
}

// A slow refusal makes the call look overdue to each replica that declines it.
func TestSlowRefusalsOfAnOverloadStopAtThreeReplicas(t *testing.T) {
	for seed := range uint64(300) {
		f, random := newSeededFixture(t, seed), rand.New(rand.NewPCG(seed, 1))
		for _, r := range f.replicas {
			r.state = calling.Connected
		}
		setBehaviour(f.replicas, func(f *fixture, a *attempt) {
			f.After(time.Duration(max(random.IntN(1800)-1200, 0))*time.Millisecond, func() { refuseWith(schema.Overloaded, time.Minute)(f, a) })
		})
		f.startRequests(1)
		f.RunFor(2 * time.Second)
		f.expectBetween("required attempt count", f.sumCounts().requiredCount, 1, 3)
	}
}

func TestHostLeavesDiscardingReplicasOnceAnotherHasCapacity(t *testing.T) {
	f := newFixture(t)
	setBehaviour(f.replicas, serveUnderLoad(10*time.Second))
	setBehaviour(f.replicas[:2], discardAttempt)
	f.startRequests(160)
	f.RunFor(5 * time.Second)
	setBehaviour(f.replicas[2:], func(f *fixture, a *attempt) {
		setBehaviour(f.replicas[2:], serveUnderLoad(time.Second)) // the capacity lasts for one attempt
		serveAfter(commitLatency)(f, a)
	})
	f.requireResults(160, 5*time.Second)
	f.expectEqual("attempt count at the faulty replicas", len(f.replicas[0].pending)+len(f.replicas[1].pending), 0)
}

func TestBusyHostLeavesADiscardingReplicaBeforeTheOthersHaveDrained(t *testing.T) {
	f := newFixture(t)
	setBehaviour(f.replicas, func(f *fixture, a *attempt) {
		if a.IsOptional {
			serveUnderLoad(8*time.Second)(f, a)
		} else {
			serveAfter(time.Second)(f, a)
		}
	})
	f.replicas[0].behaviour = discardAttempt
	f.startRequests(160)
	f.requireResults(160, 8*time.Second)
}

func TestHostLeavesAReplicaThatDeliversFewResults(t *testing.T) {
	f := newFixture(t)
	setBehaviour(f.replicas, serveUnderLoad(time.Second))
	f.replicas[0].behaviour = serveEvery(200 * time.Millisecond)
	f.startRequests(160)
	f.requireResults(160, 7*time.Second)
}

func TestHostStaysWithAReplicaThatDeliversResults(t *testing.T) {
	f := newFixture(t)
	setBehaviour(f.replicas, serveUnderLoad(4*time.Second))
	f.replicas[0].behaviour = discardAttempt
	f.startRequests(1)
	f.RunFor(2 * roundTrip)
	f.replicas[0].behaviour = serveEvery(commitLatency)
	f.startRequests(100)
	f.RunFor(2 * time.Second)
	f.replicas[1].behaviour = func(f *fixture, a *attempt) {
		a.Replica.behaviour = serveUnderLoad(time.Minute)
		serveAfter(commitLatency)(f, a)
	}
	f.requireResults(101, 5*time.Second)
	f.expectEqual("required attempt count", f.sumCounts().requiredCount, 101)
}

func TestLastingLoadDoesNotLeaveARequestAtAFaultyReplica(t *testing.T) {
	for name, testCase := range map[string]struct {
		fault   behaviour
		timeout time.Duration
	}{"discarding": {discardAttempt, 6 * time.Second}, "silent": {ignoreAttempt, 1500 * time.Millisecond}} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			setBehaviour(f.replicas, serveUnderLoad(time.Second))
			f.replicas[0].behaviour = testCase.fault
			f.startRequests(1)
			f.requireResults(1, testCase.timeout)
			f.expectEqual("required attempt count", f.sumCounts().requiredCount, 2)
		})
	}
}

func TestDeadReplicasCostOneRoundTripEachUnderLoad(t *testing.T) {
	f := newFixture(t)
	setBehaviour(f.replicas, serveUnderLoad(time.Minute))
	setDialError([]*replica{f.replicas[0], f.replicas[3]}, errConnectionRefused)
	f.startRequests(1)
	f.requireResults(1, time.Minute+3*roundTrip)
}

func TestPenaltyDependsOnTheFailure(t *testing.T) {
	for name, testCase := range map[string]struct {
		fault   behaviour
		penalty time.Duration
	}{
		"unavailable": {refuseWith(schema.Unavailable, 0), time.Second},
		"silent":      {ignoreAttempt, 30 * time.Second},
		"invalid":     {failWith(calling.ErrInvalidReply), 30 * time.Second},
		"rejecting":   {refuseWith(schema.Unauthorized, 0), 30 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			primary := f.replicas[0]
			for _, r := range f.replicas {
				r.state = calling.Connected
			}
			for _, factor := range []int{1, 2, 4, 0, 1} { // 0 is a result, which resets the doubling
				penalty := time.Duration(factor) * testCase.penalty
				primary.behaviour = testCase.fault
				if factor == 0 {
					primary.behaviour = serveAfter(0)
				}
				for range 3 {
					f.startRequests(2)
					f.RunFor(2*roundTrip + commitLatency)
				}
				f.RunFor(max(0, penalty-250*time.Millisecond))
				f.expectEqual("rank during the penalty", f.getRank(primary), 6*min(factor, 1))
				f.RunFor(penalty/2 + 250*time.Millisecond)
				f.expectEqual("rank after the penalty", f.getRank(primary), 0)
			}
		})
	}
}

func TestOneRefusalCausesNoDial(t *testing.T) {
	f := newFixture(t)
	f.replicas[0].behaviour = refuseWith(schema.Unavailable, 0)
	for count := 1; count <= 5; count++ {
		f.startRequests(1)
		f.requireResults(count, time.Second)
	}
	f.expectEqual("dial count", f.sumCounts().dialCount, 3)
}

func TestOutageCostsOneDialASecondAndEndsWithinASecond(t *testing.T) {
	for _, outage := range []time.Duration{5 * time.Second, 10 * time.Minute} {
		f := newFixture(t)
		f.startRequests(1)
		f.RunFor(time.Minute)
		setDialError(f.replicas, errConnectionRefused)
		f.startRequests(160)
		f.RunFor(outage + 2*roundTrip)
		f.expectBetween("dial count", f.sumCounts().dialCount-3, int(outage/time.Second), 5+int(outage/time.Second))
		setDialError(f.replicas, nil)
		f.requireResults(161, 1200*time.Millisecond)
		f.expectEqual("required attempt count", f.sumCounts().requiredCount, 161)
		for _, r := range f.replicas {
			f.expectBetween("dial count of one replica", r.dialCount, 1, 3+int(outage/time.Second)/7)
		}
	}
}

func TestLostQuorumCostsFewRetriesAndHandshakes(t *testing.T) {
	f := newFixture(t)
	setBehaviour(f.replicas, refuseWith(schema.Unavailable, 0))
	f.startRequests(160)
	f.RunFor(20 * time.Second)
	sum := f.sumCounts()
	f.expectBetween("retry count", sum.requiredCount+sum.optionalCount-160, 40, 4*20+30)
	f.expectEqual("dial count", sum.dialCount, 4)
	f.expectEqual("connection count", f.countConnections(), 3)
	setBehaviour(f.replicas, serveAfter(commitLatency))
	f.requireResults(160, time.Second)
}

func TestOverloadOfThreeReplicasDelaysRetriesAtTheOthers(t *testing.T) {
	f := newFixture(t)
	for _, r := range f.replicas {
		r.behaviour, r.state = refuseWith(schema.Overloaded, time.Hour), calling.Connected
	}
	f.startRequests(1)
	f.RunFor(time.Second)
	f.expectEqual("required attempt count", f.sumCounts().requiredCount, 3)
	setBehaviour(f.replicas, serveAfter(0))
	f.requireResults(1, 3*time.Second)
}

func TestRetryWaitsForRetryAfterAndDelaysNoNewCall(t *testing.T) {
	f := newFixture(t)
	setBehaviour(f.replicas, refuseWith(schema.Unavailable, time.Hour))
	for _, r := range f.replicas {
		r.state = calling.Connected
	}
	f.startRead()
	f.RunFor(time.Second)
	f.expectEqual("required attempt count", f.sumCounts().requiredCount, 7)
	setBehaviour(f.replicas, serveAfter(0))
	f.startRead()
	f.requireResults(1, roundTrip)
}

func TestRejectionNeedsThreeMembersWithOneCode(t *testing.T) {
	for name, testCase := range map[string]struct {
		editThird     func(*replica)
		expectedCount int
	}{
		"same code":    {func(*replica) {}, 1},
		"another code": {func(r *replica) { r.behaviour = refuseWith(schema.Conflict, 0) }, 0},
		"no member":    {func(r *replica) { r.id = 0 }, 0},
		"alias":        {func(r *replica) { r.id = 99 }, 0},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			setBehaviour(f.replicas[:3], refuseWith(schema.Expired, 0))
			setDialError(f.replicas[3:], errConnectionRefused)
			f.replicas[0].id = 99
			testCase.editThird(f.replicas[2])
			f.startRequests(1)
			f.RunFor(10 * time.Second)
			f.expectEqual("rejection count", len(f.rejections), testCase.expectedCount)
			f.expectBetween("attempt count at the primary", f.replicas[0].requiredCount, 1, 12)
		})
	}
}

func TestRefusalOfARemovedMemberDoesNotCount(t *testing.T) {
	f := newFixture(t)
	setBehaviour(f.replicas, discardAttempt)
	setBehaviour(f.replicas[:2], refuseWith(schema.Expired, 0))
	f.startRequests(1)
	f.RunFor(2 * roundTrip)
	f.replicas[3].behaviour = refuseWith(schema.Expired, 0)
	f.caller.SetReplicas([]calling.Replica[*replica]{{Key: f.replicas[1]}, {Key: f.replicas[2]}, {Key: f.replicas[3]}}, 2)
	f.RunFor(time.Minute)
	f.expectEqual("rejection count", len(f.rejections), 0)
}

func TestRejectionPassesTwoSilentReplicas(t *testing.T) {
	f := newFixture(t)
	setBehaviour(f.replicas, refuseWith(schema.Superseded, 0))
	setBehaviour(f.replicas[:2], discardAttempt)
	f.startRequests(1)
	f.RunFor(time.Second)
	f.expectEqual("rejection count", len(f.rejections), 1)
}

func TestRequestPassesMoreThanTwoSilentReplicas(t *testing.T) {
	f := newFixture(t)
	setBehaviour(f.replicas[:3], ignoreAttempt)
	f.startRequests(1)
	f.RunFor(4 * time.Second)
	f.expectEqual("dial count", f.sumCounts().dialCount, 3)
	f.requireResults(1, 2*time.Second)
}

func TestReadIsHedgedOnlyAfterItsTimeout(t *testing.T) {
	f := newFixture(t)
	f.startRead()
	f.RunFor(time.Minute)
	f.expectEqual("dial count", f.sumCounts().dialCount, 1)

	setBehaviour(f.replicas[:4], ignoreAttempt)
	call := f.startCall(&calling.Call[*replica]{MinTimeout: time.Minute, FirstRank: 1})
	f.RunFor(time.Minute - time.Second)
	f.expectEqual("attempt count at the first rank", f.replicas[1].requiredCount, 1)
	f.expectEqual("hedge count", f.sumCounts().optionalCount, 0)
	call.Cancel()

	f.startRead()
	f.requireResults(2, 3*time.Second)
	f.expectBetween("rank of the silent primary", f.getRank(f.replicas[0]), 3, 6)
}

func TestReadTimeoutFollowsTheFastestReplica(t *testing.T) {
	f := newFixture(t)
	setBehaviour(f.replicas, func(f *fixture, a *attempt) { f.After(400*time.Millisecond, func() { f.finishAttempt(a, nil) }) })
	f.startRead()
	f.requireResults(1, time.Second)
	hedgeCount := f.sumCounts().optionalCount
	f.startRead()
	f.requireResults(2, time.Second)
	f.expectEqual("hedge count on a slow network", f.sumCounts().optionalCount, hedgeCount)

	f.replicas[1].behaviour = serveAfter(0)
	f.startCall(&calling.Call[*replica]{FirstRank: 1})
	f.requireResults(3, roundTrip)
	f.startRead()
	f.requireResults(4, 200*time.Millisecond)
}

func TestDeclinedHedgesStopAtThreeReplicas(t *testing.T) {
	f := newFixture(t)
	f.replicas[0].behaviour = ignoreAttempt
	setBehaviour(f.replicas[1:], serveUnderLoad(time.Hour))
	f.startRead()
	f.RunFor(time.Minute)
	for rank, r := range f.replicas {
		f.expectEqual("whether the replica was dialled", min(r.dialCount, 1), 1-min(rank/3, 1))
	}
}

func TestLargeBacklogIsSpreadOverReplicas(t *testing.T) {
	f := newFixture(t)
	setBehaviour(f.replicas, serveUnderLoad(time.Minute))
	f.startRequests(5 * calling.MaxAttemptsPerReplica)
	f.RunFor(time.Second)
	for _, r := range f.replicas[:5] {
		f.expectEqual("required attempt count", r.requiredCount, calling.MaxAttemptsPerReplica)
	}
}

func TestCancelDescribesEachReplica(t *testing.T) {
	f := newFixture(t)
	unavailable := schema.Refuse(schema.Unavailable, "no quorum")
	expected := map[*replica]error{f.replicas[0]: calling.ErrNoResult, f.replicas[1]: calling.ErrNoResponse, f.replicas[2]: unavailable, f.replicas[6]: errConnectionRefused}
	f.replicas[0].behaviour, f.replicas[1].behaviour, f.replicas[2].behaviour = discardAttempt, ignoreAttempt, failWith(unavailable)
	f.caller.ReportFailure(f.replicas[5], errConnectionRefused)
	f.RunFor(time.Minute)
	call := f.startRequests(1)
	f.RunFor(roundTrip / 2)
	f.expectEqual("failure count before a round trip", len(call.Cancel()), 0)

	call = f.startRequests(1)
	f.caller.ReportFailure(f.replicas[6], errConnectionRefused)
	f.RunFor(time.Second)
	failures := call.Cancel()
	f.expectEqual("failure count", len(failures), len(expected))
	for _, failure := range failures {
		if !errors.Is(failure.Err, expected[failure.Replica]) || len(failure.Replica.pending) > 0 {
			t.Errorf("error is %v with %d pending attempts, expected %v and none", failure.Err, len(failure.Replica.pending), expected[failure.Replica])
		}
	}
}

func TestSetReplicasKeepsRecordsAndRanksFallbacksLate(t *testing.T) {
	f := newFixture(t)
	failed, fallback := f.replicas[0], new(replica)
	f.caller.ReportFailure(failed, errConnectionRefused)
	f.caller.SetReplicas([]calling.Replica[*replica]{
		{Key: failed, Site: "c"}, calling.DescribeReplica(fallback, nil, "a"), {Key: f.replicas[1], Site: "a"}, {Key: f.replicas[2], Site: "a"},
	}, 1)
	f.expectEqual("rank of the fallback", f.getRank(fallback), 2)
	f.expectEqual("rank of the failed replica", f.getRank(failed), 3)
}

func TestBudgetAllowsOneDialASecond(t *testing.T) {
	f, dialCount := newFixture(t), 0
	for ; f.Now() < time.Minute; f.RunFor(10 * time.Millisecond) {
		if f.caller.SpendDial() {
			dialCount++
		}
	}
	f.expectEqual("dial count", dialCount, 60+len(f.replicas))
}

func TestProbeSpendsTheBudget(t *testing.T) {
	f := newFixture(t)
	f.caller.ReportFailure(f.replicas[0], errConnectionRefused)
	for range 2 * len(f.replicas) {
		if f.caller.SpendProbe(f.replicas[0]) || !f.caller.SpendProbe(f.replicas[1]) {
			t.Fatal("expected a probe of only the replica that has not failed")
		}
	}
	if f.caller.SpendDial() {
		t.Error("expected no dial after the probes")
	}
}
