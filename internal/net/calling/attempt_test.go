package calling_test

import (
	"errors"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/net/calling"
	"github.com/lomafreight/septet/schema"
)

func newConnectedFixture(t *testing.T) *fixture {
	f := newFixture(t)
	for _, r := range f.replicas {
		r.state = calling.Connected
	}
	return f
}

func TestOnlyAFailedVerificationIsAnInvalidReply(t *testing.T) {
	for err, expected := range map[error]bool{nil: false, schema.Refuse(schema.Conflict, "other tree"): false, errors.New("bad signature"): true} {
		if isInvalid := errors.Is(calling.ClassifyVerification(err), calling.ErrInvalidReply); isInvalid != expected {
			t.Errorf("error %v is an invalid reply: %v, expected %v", err, isInvalid, expected)
		}
	}
}

func TestRefusalThatNoOtherReplicaContradictsIsNoFault(t *testing.T) {
	f := newFixture(t)
	setBehaviour(f.replicas, refuseWith(schema.Conflict, 0))
	f.startRequests(1)
	f.RunFor(2 * roundTrip)
	f.expectEqual("rank after a rejection", f.getRank(f.replicas[0]), 0)

	setBehaviour(f.replicas[1:], discardAttempt)
	f.startRequests(1)
	f.RunFor(2 * roundTrip)
	f.replicas[0].behaviour = serveAfter(0)
	f.requireResults(1, time.Second)
	f.expectEqual("rank after the refuser's own result", f.getRank(f.replicas[0]), 0)
}

func TestFailedRequiredAttemptIsNotRepeatedBesideAnAcknowledgedOne(t *testing.T) {
	f := newConnectedFixture(t)
	setBehaviour(f.replicas, discardAttempt)
	f.replicas[0].behaviour = func(f *fixture, a *attempt) { f.After(roundTrip, func() { f.finishAttempt(a, errConnectionRefused) }) }
	f.startRequests(1)
	f.RunFor(4 * time.Second) // the penalty ends meanwhile
	f.expectEqual("required attempt count", f.sumCounts().requiredCount, 1)
	f.expectEqual("optional attempt count", f.sumCounts().optionalCount, 3)
}

func TestDeclinesBeforeThePrimaryRespondsCauseNoDuplicate(t *testing.T) {
	f := newFixture(t)
	setBehaviour(f.replicas, serveUnderLoad(time.Minute))
	f.replicas[0].behaviour = func(f *fixture, a *attempt) { f.After(time.Second, func() { f.finishAttempt(a, nil) }) }
	f.startRequests(1)
	f.requireResults(1, 2*time.Second)
	f.expectEqual("required attempt count", f.sumCounts().requiredCount, 1)
}

func TestRefusedOverdueAttemptWaitsForRetryAfter(t *testing.T) {
	f := newFixture(t)
	setBehaviour(f.replicas, refuseWith(schema.Overloaded, time.Second))
	f.replicas[0].behaviour = ignoreAttempt
	f.startRequests(1)
	f.RunFor(4 * time.Second)
	f.expectBetween("required attempt count at one replica", f.replicas[1].requiredCount, 1, 4)
}

func TestReplicaThatAlwaysLosesTheRaceKeepsItsRankAndWindow(t *testing.T) {
	f := newFixture(t)
	f.replicas[0].behaviour = serveAfter(2 * commitLatency)
	f.replicas[1].behaviour = func(f *fixture, a *attempt) { f.After(2*commitLatency, a.Acknowledge) }
	for range 10 {
		f.startRequests(1)
		f.RunFor(time.Second)
	}
	f.expectEqual("rank of the slower primary", f.getRank(f.replicas[0]), 0)
	f.expectEqual("rank of the distant replica", f.getRank(f.replicas[1]), 1)
	f.startRequests(20)
	f.RunFor(commitLatency)
	f.expectEqual("unacknowledged attempt count", len(f.replicas[1].pending), 1)
}

func TestOnlyAnEarlierAttemptLosesItsRankToAHedge(t *testing.T) {
	f := newFixture(t)
	setBehaviour(f.replicas, replyAfter(time.Second))
	f.replicas[0].behaviour = ignoreAttempt
	f.startUrgentCall()
	f.requireResults(1, 2*time.Second)
	f.expectEqual("rank of the silent primary", f.getRank(f.replicas[0]), 6)

	f = newConnectedFixture(t)
	setBehaviour(f.replicas, replyAfter(500*time.Millisecond))
	f.replicas[0].behaviour = func(f *fixture, a *attempt) {
		f.After(time.Second, func() { f.finishAttempt(a, errConnectionRefused) })
	}
	f.startUrgentCall()
	f.requireResults(1, 2*time.Second)
	f.expectEqual("rank of the only replica that failed", f.getRank(f.replicas[0]), 6)
}

func TestPrimaryThatMissesACommitIsReplacedInItsSite(t *testing.T) {
	f := newFixture(t)
	f.replicas[0].behaviour = ignoreAttempt
	f.startRequests(1)
	f.RunFor(time.Second)
	if local := f.caller.RankReplicas()[1]; local == f.replicas[0] || local.site != "a" {
		t.Errorf("the second replica is %d in site %s, expected another one of site a", local.id, local.site)
	}
}

func TestCancelOmitsSilenceAndFailuresThatAreOver(t *testing.T) {
	f := newConnectedFixture(t)
	f.replicas[1].behaviour = ignoreAttempt
	f.startRequests(1)
	f.RunFor(time.Second)
	f.replicas[6].behaviour = discardAttempt
	f.caller.ReportFailure(f.replicas[6], errConnectionRefused)
	f.startCall(&calling.Call[*replica]{FirstRank: 6})
	f.RunFor(2 * roundTrip)
	f.expectEqual("failure count", len(f.startRequests(1).Cancel()), 0)
}

func TestNewRequestIsSentWhileRetriesWait(t *testing.T) {
	f := newConnectedFixture(t)
	setBehaviour(f.replicas, refuseWith(schema.Overloaded, time.Hour))
	f.startRequests(1)
	f.RunFor(time.Second)
	setBehaviour(f.replicas, serveAfter(0))
	f.startRequests(1)
	f.requireResults(1, roundTrip)
}

func TestLoadedReplicasGetOneCopyOfTheQueuedRequests(t *testing.T) {
	f := newFixture(t)
	setBehaviour(f.replicas, serveUnderLoad(time.Second))
	f.replicas[0].behaviour = ignoreAttempt
	f.startRequests(20)
	f.RunFor(9 * roundTrip)
	f.expectEqual("optional attempt count", f.sumCounts().optionalCount, 2)
	f.RunFor(time.Second - f.Now())
	// Each replica gets one more after each delay that it has stated, and the delays double.
	f.expectBetween("optional attempt count after 1 s", f.sumCounts().optionalCount, 2, 2*3)
	f.expectEqual("dial count", f.sumCounts().dialCount, 3)
}

// No result exposes the silent primary, as during a change of the leader.
func TestRequestsBehindASilentPrimaryMoveToConnectedReplicas(t *testing.T) {
	for _, isLoaded := range []bool{false, true} {
		f := newFixture(t)
		setBehaviour(f.replicas, discardAttempt)
		if isLoaded {
			setBehaviour(f.replicas, serveUnderLoad(time.Minute))
		}
		f.replicas[0].behaviour = ignoreAttempt
		f.startRequests(20)
		f.RunFor(20 * roundTrip)
		if isLoaded {
			f.expectEqual("required attempt count of the second replica", f.replicas[1].requiredCount, 19)
		} else {
			f.expectEqual("pending attempt count of the second replica", len(f.replicas[1].pending), 20)
			f.expectEqual("pending attempt count of the third replica", len(f.replicas[2].pending), 20)
		}
		f.expectEqual("dial count", f.sumCounts().dialCount, 3)
	}
}

// The other replicas decline the copies of the first requests, which the primary then skips while it serves a steady load.
func TestRequestsThatThePrimarySkipsGetTheirCopies(t *testing.T) {
	f := newFixture(t)
	setBehaviour(f.replicas, serveUnderLoad(400*time.Millisecond))
	f.replicas[0].behaviour = discardAttempt
	f.startRequests(10)
	f.RunFor(5 * roundTrip)
	f.replicas[0].behaviour = serveAfter(0)
	for number := range 100 {
		if f.startRequests(1); number == 30 {
			setBehaviour(f.replicas[1:], serveAfter(commitLatency))
		}
		f.RunFor(roundTrip)
	}
	f.requireResults(110, roundTrip)
}

// After a stall of the cluster, a late copy wins by a moment.
func TestReplicaThatDrainsItsCallsAfterAStallStaysThePrimary(t *testing.T) {
	f := newFixture(t)
	setBehaviour(f.replicas, serveUnderLoad(time.Second))
	f.replicas[0].behaviour = discardAttempt
	f.startRequests(20)
	f.RunFor(200 * time.Millisecond)
	setBehaviour(f.replicas[1:], serveAfter(0))
	f.requireResults(1, time.Second)
	for _, held := range slices.Collect(maps.Keys(f.replicas[0].pending)) {
		f.finishAttempt(held, nil)
	}
	f.RunFor(time.Second)
	f.expectEqual("rank of the primary", f.getRank(f.replicas[0]), 0)
}

func TestReplicaThatAcceptsEveryOptionalAttemptGetsABoundedNumber(t *testing.T) {
	f := newConnectedFixture(t)
	setBehaviour(f.replicas, serveUnderLoad(time.Minute))
	f.replicas[2].behaviour = discardAttempt
	f.startRequests(2 * calling.MaxAttemptsPerReplica)
	f.RunFor(time.Second)
	f.expectEqual("pending attempt count", len(f.replicas[2].pending), calling.MaxAttemptsPerReplica)
}

func TestReadDialsBeyondThreeReplicasThatRefuse(t *testing.T) {
	f := newFixture(t)
	setBehaviour(f.replicas[:6], refuseWith(schema.Unavailable, 0))
	f.startRead()
	f.requireResults(1, 7*roundTrip+commitLatency)
	f.expectEqual("hedge count, since each attempt restarts the timer", f.sumCounts().optionalCount, 0)
}

func TestRetryRestartsTheHedgeTimer(t *testing.T) {
	f := newFixture(t)
	setBehaviour(f.replicas, ignoreAttempt)
	f.replicas[0].behaviour = func(f *fixture, a *attempt) {
		f.After(time.Second, func() { f.finishAttempt(a, errConnectionRefused) })
	}
	f.startCall(&calling.Call[*replica]{MinTimeout: 2 * time.Second})
	f.RunFor(3 * time.Second)
	f.expectEqual("hedge count", f.sumCounts().optionalCount, 0)
}

func TestSlowReplicaDoesNotLengthenTheTimeout(t *testing.T) {
	for slowRank := range 2 {
		f := newFixture(t)
		f.replicas[slowRank].behaviour = func(f *fixture, a *attempt) { f.After(time.Second, func() { f.finishAttempt(a, nil) }) }
		for rank := range 2 {
			f.startCall(&calling.Call[*replica]{FirstRank: rank, MinTimeout: time.Minute})
		}
		f.requireResults(2, 2*time.Second)
		f.startCall(&calling.Call[*replica]{FirstRank: slowRank})
		f.requireResults(3, 250*time.Millisecond)
	}
}

func TestReplacementClosesOnlyAnIdleConnection(t *testing.T) {
	f := newFixture(t)
	setBehaviour(f.replicas, discardAttempt)
	f.startRequests(1)
	f.RunFor(6 * time.Second)
	f.expectEqual("connection count", f.countConnections(), 4)
}

func TestCallerAcceptsFewAndUnknownReplicas(t *testing.T) {
	f := newFixture(t)
	f.caller.SetReplicas([]calling.Replica[*replica]{{Key: f.replicas[0]}}, 2)
	f.caller.ReportFailure(f.replicas[0], errConnectionRefused)
	f.caller.ReportFailure(f.replicas[1], errConnectionRefused)
	f.startRequests(1)
	f.requireResults(1, time.Second)
}

func TestDeadReplicaIsReplacedAmongTheFirstThree(t *testing.T) {
	f := newFixture(t)
	f.replicas[1].dialErr = errConnectionRefused
	f.startRequests(1)
	f.requireResults(1, time.Second)
	f.expectEqual("rank", f.getRank(f.replicas[1]), 6)
	f.expectEqual("connection count", f.countConnections(), 3)
}

func TestRunOfDeclinesCausesOneDuplicate(t *testing.T) {
	f := newFixture(t)
	setBehaviour(f.replicas, serveUnderLoad(time.Hour))
	f.startRequests(160)
	f.RunFor(10 * time.Second)
	acceptedCount := 0
	f.replicas[1].behaviour = func(f *fixture, a *attempt) {
		acceptedCount++
		if acceptedCount > 64 && a.IsOptional {
			refuseWith(schema.Overloaded, time.Second)(f, a)
		} else {
			a.Acknowledge()
		}
	}
	f.RunUntil(time.Minute, func() bool { return f.replicas[1].requiredCount > 0 })
	f.RunFor(time.Second / 2)
	f.expectEqual("duplicate count", f.replicas[1].requiredCount, 1)
}

func TestBacklogThatDrainsIsNotCopiedToAnIdleReplica(t *testing.T) {
	f := newFixture(t)
	setBehaviour(f.replicas, serveUnderLoad(8*time.Second))
	f.replicas[0].behaviour = serveEvery(commitLatency)
	f.startRequests(160)
	f.RunFor(4 * time.Second)
	setBehaviour(f.replicas[1:], serveAfter(time.Second))
	f.requireResults(160, 5*time.Second)
	f.expectEqual("required attempt count", f.sumCounts().requiredCount, 160)
	f.expectBetween("optional attempt count", f.sumCounts().optionalCount, 2, 10)
}

func TestCallThatADrainedBacklogLeavesBehindIsHedged(t *testing.T) {
	f := newFixture(t)
	setBehaviour(f.replicas, serveUnderLoad(time.Second))
	f.replicas[0].behaviour = func(_ *fixture, a *attempt) {
		a.Acknowledge()
		a.Replica.behaviour = serveAfter(0)
	}
	f.startRequests(2)
	f.requireResults(1, time.Second)
	setBehaviour(f.replicas, serveAfter(0))
	f.requireResults(2, 2*time.Second+roundTrip)
}

func TestSteadyResultsDoNotHideOneDiscardedCall(t *testing.T) {
	f := newFixture(t)
	setBehaviour(f.replicas, serveUnderLoad(time.Second))
	f.replicas[0].behaviour = discardAttempt
	f.startRequests(1)
	f.RunFor(2 * roundTrip)
	f.replicas[0].behaviour = serveAfter(0)
	for range 200 {
		f.startRequests(1)
		f.RunFor(100 * time.Millisecond)
	}
	f.expectEqual("result count", f.resultCount, 201)
}

func TestChangeOfRankAddsNoFourthAttempt(t *testing.T) {
	f := newConnectedFixture(t)
	setBehaviour(f.replicas, discardAttempt)
	f.startRequests(1)
	f.RunFor(time.Second)
	f.caller.ReportFailure(f.replicas[1], errConnectionRefused)
	f.RunFor(time.Second)
	f.expectEqual("optional attempt count", f.sumCounts().optionalCount, 2)
}

func TestOnlyCallsThatAReplicaCanTakeWaitForItsWindow(t *testing.T) {
	for _, replicaCount := range []int{1, 3} {
		f := newConnectedFixture(t)
		setBehaviour(f.replicas, serveUnderLoad(time.Minute))
		f.startRequests(replicaCount * calling.MaxAttemptsPerReplica)
		f.RunFor(12 * roundTrip) // Each window doubles nine times.
		for rank, r := range f.replicas {
			f.expectEqual("required attempt count", r.requiredCount, calling.MaxAttemptsPerReplica*min(max(replicaCount-rank, 0), 1))
		}
	}
}
