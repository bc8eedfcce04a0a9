package sched

import (
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// maxWallDrift is the change of the wall clock against the monotonic clock above which BootTime
// asks the kernel again. It bounds the suspension that BootTime can miss.
const maxWallDrift = time.Millisecond

// A calibration relates the clocks of package time to the kernel's suspend-aware clock.
type calibration struct {
	// Each is the named clock's reading less the monotonic time since clockOrigin.
	wallOffset, bootOffset time.Duration
}

var (
	clockOrigin     = time.Now()
	lastCalibration atomic.Pointer[calibration]
)

// BootTime returns monotonic time that, unlike that of package time, counts system suspension.
//
// Every name lookup reads it, and Go reads the suspend-aware clock only by a system call. A
// suspension advances the wall clock against the monotonic one, so the call is needed only when
// their difference has changed.
func BootTime() time.Duration {
	for {
		monotonic, wallOffset := readFastClocks()
		last := lastCalibration.Load()
		if last != nil && (wallOffset-last.wallOffset).Abs() <= maxWallDrift {
			return monotonic + last.bootOffset
		}
		// The offset is never overestimated, because the monotonic clock is read last. It never
		// decreases, so neither does the result.
		boot := readSuspendAwareClock()
		next := &calibration{wallOffset, boot - time.Since(clockOrigin)}
		if last != nil {
			next.bootOffset = max(next.bootOffset, last.bootOffset)
		}
		// A preemption between the readings would hide that much of a suspension.
		if readSuspendAwareClock()-boot <= maxWallDrift {
			lastCalibration.CompareAndSwap(last, next)
		}
	}
}

func readFastClocks() (monotonic, wallOffset time.Duration) {
	now := time.Now()
	monotonic = now.Sub(clockOrigin)
	return monotonic, time.Duration(now.UnixNano()) - monotonic
}

func readSuspendAwareClock() time.Duration {
	var now unix.Timespec
	if err := unix.ClockGettime(suspendAwareClock, &now); err != nil {
		panic("sched: clock_gettime: " + err.Error())
	}
	return time.Duration(now.Nano())
}
