package calling_test

import (
	"errors"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/net/calling"
	"github.com/lomafreight/septet/schema"
)

func (f *fixture) startUrgentCall() {
	f.startCall(&calling.Call[*replica]{HedgeInterval: 600 * time.Millisecond, RequiredAt: f.Now() + 2*time.Second, MaxAttempts: 3})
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

func TestUrgentCallPassesTwoSilentReplicasDespiteDeclinedDials(t *testing.T) {
	f := newFixture(t)
	setBehaviour(f.replicas[:2], ignoreAttempt)
	setDialError(f.replicas, calling.ErrDialDeclined)
	f.startUrgentCall()
	f.RunFor(2 * time.Second)
	f.expectEqual("connection count before RequiredAt", f.countConnections(), 1)
	f.requireResults(1, 1100*time.Millisecond)
}

func TestUrgentCallHasAtMostMaxAttempts(t *testing.T) {
	f := newFixture(t)
	setBehaviour(f.replicas, ignoreAttempt)
	f.startUrgentCall()
	f.RunFor(time.Minute)
	f.expectEqual("dial count", f.sumCounts().dialCount, 3)
}

func TestUrgentCallsMakeNoHandshakeInASaturatedCluster(t *testing.T) {
	for _, primary := range []behaviour{ignoreAttempt, refuseWith(schema.Unavailable, 0)} {
		f := newFixture(t)
		f.replicas[0].behaviour = ignoreAttempt
		setDialError(f.replicas, errors.Join(calling.ErrDialDeclined, calling.ErrSaturated))
		for range 3 {
			f.startUrgentCall()
			f.RunFor(3 * time.Second)
			f.replicas[0].behaviour = primary
		}
		f.expectEqual("connection count", f.countConnections(), 1)
	}
}

func TestOneClaimOfSaturationDoesNotHoldAnUrgentCall(t *testing.T) {
	f := newFixture(t)
	setBehaviour(f.replicas[:2], ignoreAttempt)
	setDialError(f.replicas, calling.ErrDialDeclined)
	f.replicas[1].dialErr = errors.Join(calling.ErrDialDeclined, calling.ErrSaturated)
	f.startUrgentCall()
	f.requireResults(1, 3100*time.Millisecond)
}
