package sched

import (
	"testing"
	"time"
)

func TestBootTimeFollowsTheKernelAcrossASuspension(t *testing.T) {
	checkBootTime := func() {
		t.Helper()
		before, actual, after := readSuspendAwareClock(), BootTime(), readSuspendAwareClock()
		if actual < before-2*maxWallDrift || actual > after {
			t.Fatalf("BootTime is %v, expected %v to %v", actual, before, after)
		}
	}
	checkBootTime()
	// This is the calibration that a process has after an hour of suspension.
	last := lastCalibration.Load()
	lastCalibration.Store(&calibration{last.wallOffset - time.Hour, last.bootOffset - time.Hour})
	checkBootTime()
}
