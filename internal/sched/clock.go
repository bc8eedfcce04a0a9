package sched

import (
	"time"

	"golang.org/x/sys/unix"
)

// BootTime returns monotonic time that, unlike that of package time, counts system suspension.
func BootTime() time.Duration {
	var now unix.Timespec
	if err := unix.ClockGettime(suspendAwareClock, &now); err != nil {
		panic("sched: clock_gettime: " + err.Error())
	}
	return time.Duration(now.Nano())
}
