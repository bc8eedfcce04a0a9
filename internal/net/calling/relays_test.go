package calling_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/net/calling"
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
