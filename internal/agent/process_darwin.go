package agent

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// inspectProcess returns the real user and group of a process, and when it started.
func inspectProcess(pid int) (ownership, time.Time, error) {
	process, err := unix.SysctlKinfoProc("kern.proc.pid", pid)
	if err != nil {
		return ownership{}, time.Time{}, err
	}
	return ownership{int(process.Eproc.Pcred.P_ruid), int(process.Eproc.Pcred.P_rgid)}, time.Unix(process.Proc.P_starttime.Unix()), nil
}

// inspectSignalTarget leaves isBlocked unset, since the kernel does not report blocked signals.
func inspectSignalTarget(pid int, signal syscall.Signal) (signalTarget, error) {
	process, err := unix.SysctlKinfoProc("kern.proc.pid", pid)
	if err != nil {
		return signalTarget{}, err
	}
	return signalTarget{startedAt: time.Duration(process.Proc.P_starttime.Nano()), isCaught: process.Proc.P_sigcatch&(1<<(signal-1)) != 0}, nil
}
