package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
)

// A busyClock is a Scheduler whose callbacks can take time.
type busyClock struct {
	sched.Virtual
	busyTime time.Duration
}

func (c *busyClock) Now() time.Duration { return c.Virtual.Now() + c.busyTime }

func TestFloodingPeerGetsOnlyItsShareOfTheLoop(t *testing.T) {
	for _, cost := range []time.Duration{100 * time.Microsecond, 5 * time.Millisecond, maxMessageCharge} {
		clock := new(busyClock)
		share := &peerShare{scheduler: clock}
		var handle func()
		handle = func() {
			clock.busyTime += cost
			clock.After(0, func() { share.runMessage(handle) })
		}
		for range 2 * peerGateSize {
			share.runMessage(handle)
		}
		const duration = time.Minute
		clock.RunUntil(duration, func() bool { return clock.Now() >= duration })
		if expected := duration/peerTimeDivisor + peerTimeBurst; (clock.busyTime - expected).Abs() > 2*cost+duration/100 {
			t.Errorf("messages of %v have taken %v in %v, expected about %v", cost, clock.busyTime, duration, expected)
		}
	}
}

func TestOtherCallbacksRunBetweenSlowMessagesAndAStallPausesNoPeer(t *testing.T) {
	for _, cost := range []time.Duration{peerTimeSlice, time.Minute} {
		clock := &busyClock{busyTime: time.Hour}
		share := &peerShare{scheduler: clock}
		var events []string
		clock.After(0, func() { events = append(events, "other") })
		share.runMessage(func() { events, clock.busyTime = append(events, "slow"), clock.busyTime+cost })
		share.runMessage(func() { events = append(events, "second") })
		share.runMessage(func() { events = append(events, "third") })
		clock.RunFor(0)
		if expected := []string{"slow", "other", "second", "third"}; !slices.Equal(events, expected) {
			t.Errorf("after a message of %v the events are %v, expected %v", cost, events, expected)
		}
	}
}
