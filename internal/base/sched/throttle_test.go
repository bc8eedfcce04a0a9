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
