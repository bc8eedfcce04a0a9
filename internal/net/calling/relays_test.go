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
