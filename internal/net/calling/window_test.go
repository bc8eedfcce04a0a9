package calling_test

import (
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/net/calling"
)

func TestBacklogLeavesAtMost32UnacknowledgedCallsAheadOfASync(t *testing.T) {
	const requestCount, handlingInterval = 400, 50 * time.Millisecond
	f := newFixture(t)
	f.startUrgentCall()
	f.requireResults(1, time.Second)
	setBehaviour(f.replicas, serveUnderLoad(time.Minute))
	var idleAt time.Duration
	var unhandledCount, maxUnhandledCount int
	f.replicas[0].behaviour = func(f *fixture, a *attempt) {
		unhandledCount++
		idleAt, maxUnhandledCount = max(idleAt, f.Now())+handlingInterval, max(maxUnhandledCount, unhandledCount)
		f.After(idleAt-f.Now(), func() {
			unhandledCount--
			serveAfter(commitLatency)(f, a)
		})
	}
	f.startRequests(requestCount)
	f.requireResults(1+requestCount, requestCount*handlingInterval+time.Second)
	f.expectEqual("largest unhandled call count", maxUnhandledCount, 32)
}

// Two replicas acknowledge too slowly for the load, but before each result, so neither is penalized.
func TestSlowAcknowledgementsOfThePrimaryDelayNoRequest(t *testing.T) {
	const warmUpCount, requestCount = 200, 2000
	f := newFixture(t)
	f.startUrgentCall()
	f.requireResults(1, time.Second)
	for number := range warmUpCount + requestCount {
		if number == warmUpCount {
			setBehaviour(f.replicas[:2], func(f *fixture, a *attempt) { f.After(commitLatency-roundTrip, a.Acknowledge) })
		}
		f.startRequests(1)
		f.RunFor(time.Millisecond)
		if pendingCount := number + 2 - f.resultCount; number > warmUpCount && time.Duration(pendingCount)*time.Millisecond > 2*roundTrip+commitLatency {
			t.Fatalf("%d requests are pending after request %d, expected those of the last %v", pendingCount, number, 2*roundTrip+commitLatency)
		}
	}
}

// The liar accepts each copy while the correct primary's window is still opening.
func TestAcceptedCopyDoesNotReplaceTheRequiredAttempt(t *testing.T) {
	f := newFixture(t)
	setBehaviour(f.replicas, serveUnderLoad(time.Second))
	f.replicas[1].behaviour = discardAttempt
	f.startRequests(100)
	f.requireResults(100, time.Second+10*roundTrip)
	f.expectEqual("required attempt count of the primary", f.replicas[0].requiredCount, 100)
}

func TestQueuedRequestsOfABacklogHaveNoCopies(t *testing.T) {
	f := newFixture(t)
	setBehaviour(f.replicas, discardAttempt)
	f.replicas[0].behaviour = ignoreAttempt
	f.startRequests(calling.MaxAttemptsPerReplica + 1)
	f.RunFor(9 * roundTrip)
	f.expectBetween("optional attempt count", f.sumCounts().optionalCount, 2, 6)
}
