package admission

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestWindowLimitFollowsTheDrainRate(t *testing.T) {
	var limit WindowLimit
	var now time.Duration
	for _, rate := range []int{100_000, 30, 500, 5, 100_000} {
		// A first-in, first-out server that is given a new request whenever the window has room.
		var latency time.Duration
		var admitted []time.Duration
		for step := range 50_000 {
			for len(admitted) < limit.Get(now) {
				admitted = append(admitted, now)
			}
			now += time.Second / time.Duration(rate)
			latency, admitted = now-admitted[0], admitted[1:]
			limit.ObserveAnswer(now, latency, 0)
			if step > 2*maxUnansweredRequests && (latency > severeLatency || limit.Get(now) < min(rate/2, maxUnansweredRequests) || rate >= 30 && latency > 2*targetLatency) {
				t.Fatalf("at %d requests a second the limit is %d and the latency %v", rate, limit.Get(now), latency)
			}
		}
	}
}

func TestWindowLimitReturnsToItsBaseAfterABacklog(t *testing.T) {
	var limit WindowLimit
	for range 10_000 {
		limit.ObserveAnswer(0, time.Millisecond, 0)
	}
	if busy, idle := limit.Get(0), limit.Get(2*time.Hour); busy != maxUnansweredRequests || idle != maxBaseRequests {
		t.Errorf("limit is %d and later %d, expected %d and %d", busy, idle, maxUnansweredRequests, maxBaseRequests)
	}
}

func TestWindowThatIsAnsweredAtOnceStaysShort(t *testing.T) {
	const rate = 400
	var limit WindowLimit
	var now, latency time.Duration
	for range 50 {
		count := limit.Get(now)
		latency = time.Duration(count) * time.Second / rate
		now += latency
		for range count {
			limit.ObserveAnswer(now, latency, 0)
		}
	}
	if latency > targetLatency {
		t.Errorf("latency is %v, expected at most %v", latency, targetLatency)
	}
}

func TestWindowOpensWithinSecondsAcrossRegions(t *testing.T) {
	const networkTime, timeout = 420 * time.Millisecond, 5 * time.Second
	var limit WindowLimit
	random, latenciesByEnd, count := rand.New(rand.NewPCG(1, 2)), map[time.Duration][]time.Duration{}, 0
	for now := time.Duration(0); count < maxUnansweredRequests*3/4; now += time.Millisecond {
		if now > timeout {
			t.Fatalf("the window holds %d requests after %v, expected at least %d", count, timeout, maxUnansweredRequests*3/4)
		}
		for _, latency := range latenciesByEnd[now] {
			limit.ObserveAnswer(now, latency, networkTime)
			count--
		}
		for ; count < limit.Get(now); count++ {
			latency := time.Duration(600+random.IntN(200)) * time.Millisecond
			latenciesByEnd[now+latency] = append(latenciesByEnd[now+latency], latency)
		}
	}
}
