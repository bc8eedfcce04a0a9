package calling_test

import (
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/net/calling"
	"github.com/lomafreight/septet/schema"
)

func acceptAndRefuse(f *fixture, a *attempt) {
	a.Acknowledge()
	refuseWith(schema.Unavailable, 0)(f, a)
}

// startUnservableRequest starts a proxied call that every replica accepts and refuses. It increments attemptCount for each attempt.
func (f *fixture) startUnservableRequest(attemptCount *int) {
	f.caller.Start(&calling.Call[*replica]{IsRedundant: true, IsProxied: true, Send: func(a *attempt) (cancel func()) {
		*attemptCount++
		a.Replica.pending[a], a.Replica.state = true, calling.Connected
		f.After(roundTrip, func() { acceptAndRefuse(f, a) })
		return func() { delete(a.Replica.pending, a) }
	}})
}

func TestUnservableProxiedCallsLeaveOthersTheirHedges(t *testing.T) {
	const callCount, seconds = 32, 20
	f, attemptCount := newFixture(t), 0
	setBehaviour(f.replicas[:2], discardAttempt)
	for range callCount {
		f.startUnservableRequest(&attemptCount)
	}
	f.RunFor(time.Second)
	for number := 1; number < seconds; number++ {
		f.startCall(&calling.Call[*replica]{IsRedundant: true, IsProxied: true})
		f.requireResults(number, 200*time.Millisecond)
		f.RunFor(time.Second)
	}
	f.expectBetween("count of refused attempts", attemptCount, callCount*seconds, 6*callCount*seconds)
}

func TestReplicaThatAloneRefusesProxiedCallsIsDemoted(t *testing.T) {
	f := newFixture(t)
	f.replicas[0].behaviour = acceptAndRefuse
	f.startCall(&calling.Call[*replica]{IsRedundant: true, IsProxied: true})
	f.requireResults(1, 200*time.Millisecond)
	f.expectEqual("rank of the refusing replica", f.getRank(f.replicas[0]), len(f.replicas)-1)
}

func TestProxiedCallIsServedOnceTheReplicasStopRefusingIt(t *testing.T) {
	f := newFixture(t)
	setBehaviour(f.replicas, acceptAndRefuse)
	f.startCall(&calling.Call[*replica]{IsRedundant: true, IsProxied: true})
	f.RunFor(time.Minute)
	setBehaviour(f.replicas, serveAfter(commitLatency))
	f.requireResults(1, 2*time.Second)
}
