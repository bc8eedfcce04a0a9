package runner

import (
	"os"
	"os/signal"
	"slices"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// hiddenSignals are those whose inherited action the Go runtime replaces without telling, and whose default ends a process.
// SIGTERM is absent, since findHiddenIgnoredSignals could lose one.
var hiddenSignals = []os.Signal{
	syscall.SIGQUIT, syscall.SIGABRT, syscall.SIGUSR1, syscall.SIGUSR2, syscall.SIGPIPE, syscall.SIGALRM,
	syscall.SIGXCPU, syscall.SIGXFSZ, syscall.SIGVTALRM, syscall.SIGIO, syscall.SIGPWR,
}

// findHiddenIgnoredSignals returns those of hiddenSignals that the caller of this process ignores. It leaves all of them
// ignored, and must precede the first other signal.Ignore and the reaper.
//
// After signal.Ignore, the runtime's handler applies the action that the process has inherited. So a forked copy of
// this process survives a signal only if that was ignored. See journal/bugs/commands/reports-run-signals-that-go-hides.md.
func findHiddenIgnoredSignals() []os.Signal {
	action := getRuntimeAction()
	signal.Ignore(hiddenSignals...)
	return slices.DeleteFunc(slices.Clone(hiddenSignals), func(hidden os.Signal) bool {
		number, _ := hidden.(syscall.Signal)
		pid, errno := forkAndRaise(number, action)
		if errno != 0 { // The command cannot start either.
			return true
		}
		var status syscall.WaitStatus
		_, err := syscall.Wait4(int(pid), &status, 0, nil) // The runtime's handlers restart it.
		return err != nil || !status.Exited() || status.ExitStatus() != 0
	})
}

// forkAndRaise starts a copy of this thread, which sends itself the signal number under action, and then exits with 0.
// The copy has no runtime, so it may make only system calls.
//
//go:nosplit
//go:norace
func forkAndRaise(number syscall.Signal, action *signalAction) (pid uintptr, errno syscall.Errno) {
	pid, _, errno = syscall.RawSyscall(syscall.SYS_CLONE, uintptr(syscall.SIGCHLD), 0, 0)
	if pid != 0 || errno != 0 {
		return pid, errno
	}
	_, _, _ = syscall.RawSyscall(syscall.SYS_PRCTL, unix.PR_SET_DUMPABLE, 0, 0) // no core dump
	unblocked := uint64(1) << uint(number-1)                                    // The caller may have blocked it.
	_, _, _ = syscall.RawSyscall6(syscall.SYS_RT_SIGPROCMASK, unix.SIG_UNBLOCK, uintptr(unsafe.Pointer(&unblocked)), 0, signalSetLength, 0, 0)
	errno = swapSignalAction(number, action, nil)
	if errno == 0 {
		pid, _, _ = syscall.RawSyscall(syscall.SYS_GETPID, 0, 0, 0)
		_, _, errno = syscall.RawSyscall(syscall.SYS_KILL, pid, uintptr(number), 0)
	}
	for {
		_, _, _ = syscall.RawSyscall(syscall.SYS_EXIT_GROUP, uintptr(errno), 0, 0)
	}
}
