package agent

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// clockTick is the unit of the times in /proc, 1/USER_HZ.
const clockTick = 10 * time.Millisecond

// inspectProcess returns the real user and group of a process, and when it started.
func inspectProcess(pid int) (ownership, time.Time, error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return ownership{}, time.Time{}, err
	}
	status, statusErr := process.NewStatus()
	statistics, statisticsErr := process.Stat()
	startTime := time.Unix(0, min(initialBootTimestamp, getBootTimestamp())).Add(time.Duration(statistics.Starttime) * clockTick)
	return ownership{int(status.UIDs[0]), int(status.GIDs[0])}, startTime, errors.Join(statusErr, statisticsErr)
}

func inspectSignalTarget(pid int, signal syscall.Signal) (target signalTarget, err error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return target, err
	}
	statistics, statisticsErr := process.Stat()
	status, statusErr := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	if err := errors.Join(statisticsErr, statusErr); err != nil {
		return target, err
	}
	target.startedAt = time.Duration(statistics.Starttime) * clockTick
	_, masks, hasMasks := strings.Cut(string(status), "\nSigBlk:")
	if !hasMasks { // gVisor omits them.
		target.isCaught = true
		return target, nil
	}
	var blocked, ignored, caught uint64
	if _, err := fmt.Sscanf(masks, "%x\nSigIgn: %x\nSigCgt: %x", &blocked, &ignored, &caught); err != nil {
		return target, fmt.Errorf("parse its signal masks: %w", err)
	}
	target.isCaught = caught&(1<<(signal-1)) != 0
	target.isBlocked = blocked&(1<<(signal-1)) != 0
	return target, nil
}

// initialBootTimestamp keeps a later forward step of the clock from making a workload younger than its pid file.
var initialBootTimestamp = getBootTimestamp()

// getBootTimestamp returns the time of the boot by the present wall clock, in Unix nanoseconds.
func getBootTimestamp() int64 {
	var uptime unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &uptime) // It fails only for an unknown clock.
	return time.Now().UnixNano() - uptime.Nano()
}
