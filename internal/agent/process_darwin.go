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

// isSignalHandled reports whether a process has a handler for signal. The kernel does not report blocked signals.
func isSignalHandled(pid int, signal syscall.Signal) (bool, error) {
	process, err := unix.SysctlKinfoProc("kern.proc.pid", pid)
	return err == nil && process.Proc.P_sigcatch&(1<<(signal-1)) != 0, err
}
