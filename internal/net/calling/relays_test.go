package calling_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/net/calling"
	"github.com/lomafreight/septet/internal/net/protocol"
)

// A laggingScheduler runs each timer lag late.
type laggingScheduler struct {
	*sched.Virtual
	lag time.Duration
}

func (s laggingScheduler) After(delay time.Duration, callback func()) {
	s.Virtual.After(delay+s.lag, callback)
}

func TestSilentRelaysGetOneFurtherDialUnlessTheLoopLags(t *testing.T) {
	for lag, expected := range map[time.Duration]int{0: 3, time.Second: 2} {
		f := &fixture{T: t}
		var relays []calling.Replica[*replica]
		for rank := range 8 {
			relays = append(relays, calling.Replica[*replica]{Key: &replica{dropsDials: true, pending: map[*attempt]bool{}}, Rank: rank})
		}
		f.caller = calling.New(calling.Config[*replica]{
			Scheduler: laggingScheduler{&f.Virtual, lag}, Random: rand.New(rand.NewPCG(1, 2)), SilenceTimeout: 750 * time.Millisecond,
			GetConnectionState: func(r *replica) calling.ConnectionState { return r.state }, Disconnect: func(*replica) {},
		}, relays, 1)
		f.startCall(&calling.Call[*replica]{IsRedundant: true})
		f.RunFor(time.Minute)
		dialCount := 0
		for _, relay := range relays {
			dialCount += relay.Key.dialCount
		}
		if dialCount != expected {
			t.Errorf("%d dials at a lag of %v, expected %d", dialCount, lag, expected)
		}
	}
}

// The ranks change when the log's list of relays does, and the penalty of a dead relay ends.
func TestRequestDoesNotWaitForDialsBesideAWorkingRelay(t *testing.T) {
	f := &fixture{T: t}
	var relays []calling.Replica[*replica]
	for rank := range 3 {
		relays = append(relays, calling.Replica[*replica]{Key: &replica{dropsDials: true, pending: map[*attempt]bool{}}, Rank: rank})
	}
	working := relays[2].Key
	working.dropsDials, working.state, working.behaviour = false, calling.Connected, serveAfter(commitLatency)
	f.caller = calling.New(calling.Config[*replica]{
		Scheduler: &f.Virtual, Random: rand.New(rand.NewPCG(1, 2)), SilenceTimeout: 750 * time.Millisecond,
		GetConnectionState: func(r *replica) calling.ConnectionState { return r.state }, Disconnect: func(*replica) {},
	}, relays, 1)
	f.startRequests(1)
	f.requireResults(1, roundTrip+commitLatency)
	f.expectBetween("dials of the preferred relay", relays[0].Key.dialCount, 1, 1)
}

// The host's relay is slow. The other one has a backlog until drainedAt, in which a long wait is normal.
func TestHostMovesToItsOtherRelayWhenThatHasDrained(t *testing.T) {
	const drainedAt, requestCount = 30 * time.Second, 10
	for seed := range uint64(20) {
		f := &fixture{T: t}
		slow := &replica{state: calling.Connected, behaviour: discardAttempt, pending: map[*attempt]bool{}}
		other := &replica{state: calling.Connected, pending: map[*attempt]bool{}, behaviour: func(f *fixture, a *attempt) {
			if remaining := drainedAt - f.Now(); remaining > 0 {
				f.finishAttempt(a, protocol.DeclineHedge(max(remaining, f.Now()), max(remaining/3*2, time.Second)))
			} else {
				serveAfter(commitLatency)(f, a)
			}
		}}
		f.caller = calling.New(calling.Config[*replica]{
			Scheduler: &f.Virtual, Random: rand.New(rand.NewPCG(seed, 2)), SilenceTimeout: 750 * time.Millisecond,
			GetConnectionState: func(r *replica) calling.ConnectionState { return r.state }, Disconnect: func(*replica) {},
		}, []calling.Replica[*replica]{{Key: slow}, {Key: other, Rank: 1}}, 1)
		f.startRequests(requestCount)
		f.RunFor(drainedAt)
		f.expectBetween("declined attempt count", other.optionalCount, 1, 7)
		f.expectEqual("required attempt count of the other relay", other.requiredCount, 0)
		f.requireResults(requestCount, 2*time.Second)
	}
}
