package sched

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestThrottlePausesInProportionAndOnlyWhileOn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var throttle Throttle
		for _, step := range []struct {
			isOn               bool
			duration, expected time.Duration
		}{{false, time.Millisecond, time.Millisecond}, {true, time.Millisecond, 10 * time.Millisecond}, {true, time.Second, time.Second + maxPause}} {
			start := time.Now()
			pause := throttle.StartJob()
			throttle.Set(step.isOn)
			time.Sleep(step.duration)
			if pause(); time.Since(start) != step.expected {
				t.Errorf("a step of %v with isOn=%t takes %v, expected %v", step.duration, step.isOn, time.Since(start), step.expected)
			}
		}
	})
}

// A stopped Loop waits for its jobs, and no longer calls Set.
func TestThrottleExpiresWithoutFurtherCallsOfSet(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const stepCount, stepDuration, maxDelay = 1000, 10 * time.Millisecond, 3 * time.Second
		var throttle Throttle
		throttle.Set(true)
		start, pause := time.Now(), throttle.StartJob()
		for range stepCount {
			time.Sleep(stepDuration)
			pause()
		}
		if delay := time.Since(start) - stepCount*stepDuration; delay > maxDelay {
			t.Errorf("the job has paused for %v, expected at most %v", delay, maxDelay)
		}
	})
}
