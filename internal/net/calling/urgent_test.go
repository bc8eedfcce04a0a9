package calling_test

import (
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/net/calling"
	"github.com/lomafreight/septet/schema"
)

func (f *fixture) startUrgentCall() {
	f.startCall(&calling.Call[*replica]{HedgeInterval: 600 * time.Millisecond, MaxAttempts: 3})
}

func TestUrgentCallDoesNotWaitBehindRequests(t *testing.T) {
	f := newFixture(t)
	setBehaviour(f.replicas, discardAttempt)
	f.startRequests(8 * calling.MaxAttemptsPerReplica)
	f.RunFor(time.Second)
	setBehaviour(f.replicas, serveAfter(0))
	f.startUrgentCall()
	f.requireResults(1, roundTrip)
}

func TestUrgentCallsDoNotDelayARequest(t *testing.T) {
	f := newFixture(t)
	f.replicas[0].behaviour = ignoreAttempt
	for range 4 {
		f.startUrgentCall()
	}
	f.startRequests(1)
	f.requireResults(1, roundTrip+commitLatency)
}

func TestUrgentCallHasAtMostMaxAttempts(t *testing.T) {
	f := newFixture(t)
	setBehaviour(f.replicas, ignoreAttempt)
	f.startUrgentCall()
	f.RunFor(time.Minute)
	f.expectEqual("dial count", f.sumCounts().dialCount, 3)
}

func TestUrgentCallsWithoutAQuorumKeepThreeConnections(t *testing.T) {
	f := newFixture(t)
	setBehaviour(f.replicas, refuseWith(schema.Unavailable, 0))
	f.startUrgentCall()
	f.RunFor(20 * time.Second)
	f.expectEqual("dial count", f.sumCounts().dialCount, 4)
	f.expectEqual("connection count", f.countConnections(), 3)

	f.replicas[6].behaviour = serveAfter(0)
	f.startCall(&calling.Call[*replica]{HedgeInterval: time.Second, MaxAttempts: len(f.replicas)})
	f.requireResults(1, 10*time.Second)
}

func TestUrgentCallsNeitherNeedNorOpenTheWindow(t *testing.T) {
	f := newConnectedFixture(t)
	setBehaviour(f.replicas, ignoreAttempt)
	f.startRequests(20)
	f.RunFor(time.Second)
	call := f.startCall(&calling.Call[*replica]{HedgeInterval: time.Minute})
	f.RunFor(time.Second)
	call.Cancel()
	f.RunFor(time.Second)
	f.expectEqual("required attempt count", f.replicas[0].requiredCount, 2)
}

func TestHedgeUsesAPenalizedConnectionRatherThanAFourth(t *testing.T) {
	f := newFixture(t)
	f.startRequests(1)
	f.RunFor(time.Second)
	setBehaviour(f.replicas[:2], ignoreAttempt)
	f.caller.ReportFailure(f.replicas[2], errConnectionRefused)
	f.startCall(&calling.Call[*replica]{HedgeInterval: 200 * time.Millisecond, MaxAttempts: 3})
	f.requireResults(2, 500*time.Millisecond)
	f.expectEqual("dial count", f.sumCounts().dialCount, 3)
}

func TestUrgentCallPassesTwoSilentReplicasDespiteDeclinedCopies(t *testing.T) {
	f := newFixture(t)
	setBehaviour(f.replicas, serveUnderLoad(time.Minute))
	f.startRequests(1)
	f.RunFor(time.Second)
	setBehaviour(f.replicas, serveAfter(commitLatency))
	setBehaviour(f.replicas[:2], ignoreAttempt)
	f.startUrgentCall()
	f.requireResults(2, 3100*time.Millisecond)
}

func TestSharedWindowCoversTheRequestsInTransit(t *testing.T) {
	f := newFixture(t)
	setBehaviour(f.replicas, func(f *fixture, a *attempt) { f.After(60*time.Millisecond, func() { serveAfter(0)(f, a) }) })
	f.startUrgentCall()
	f.RunFor(time.Second)
	setBehaviour(f.replicas[1:], refuseWith(schema.Overloaded, time.Hour))
	f.startRequests(2000)
	f.requireResults(2001, 1500*time.Millisecond)
}
