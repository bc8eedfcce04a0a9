package runner

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"runtime"
	"slices"
	"syscall"
	"time"

	"github.com/lomafreight/septet/internal/base/program"
)

// ownSignals concern this process: those of job control, of its child and its output, and of the Go runtime.
var ownSignals = []syscall.Signal{
	syscall.SIGTSTP, syscall.SIGTTIN, syscall.SIGTTOU, syscall.SIGCONT, syscall.SIGCHLD, syscall.SIGPIPE, syscall.SIGURG, syscall.SIGPROF,
}

// getMaxSignal includes the real-time signals of Linux. Notify ignores a signal that cannot be caught.
func getMaxSignal() syscall.Signal {
	if runtime.GOOS == "linux" {
		return 64
	}
	return 31
}

// watchdogScript reads a process ID, and kills that process unless a second line precedes the end of the input.
const watchdogScript = `read -r pid && { read -r line || kill -KILL "$pid"; }`

// ignoredSignals are those that the caller ignores. Go reveals only these two, and only before the first Notify.
var ignoredSignals = slices.DeleteFunc([]os.Signal{syscall.SIGHUP, syscall.SIGINT}, func(s os.Signal) bool { return !signal.Ignored(s) })

// runCommand passes on signals until command has ended. A process may call it once, and must have no other child that it waits for.
func runCommand(ctx context.Context, command *exec.Cmd) (syscall.WaitStatus, error) {
	inheritedSignals := slices.Concat(ignoredSignals, findHiddenIgnoredSignals())
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE) // A write to a closed pipe must not end this process.
	signals := make(chan os.Signal, getMaxSignal())
	for forwarded := syscall.Signal(1); forwarded <= getMaxSignal(); forwarded++ {
		if !slices.Contains(ownSignals, forwarded) {
			signal.Notify(signals, forwarded)
		}
	}
	reservedSignals := make(chan os.Signal) // Its backlog must not fill signals, since Notify then drops the others.
	runWithInheritedAction, err := notifyReservedSignal(reservedSignals)
	if err != nil {
		return 0, err
	}
	if errors.Is(ctx.Err(), context.Canceled) { // A signal has preceded Notify.
		return 0, context.Cause(ctx)
	}
	runtime.LockOSThread() // The death signal follows the thread that has started the command.
	defer runtime.UnlockOSThread()
	command.SysProcAttr = program.NewChildAttributes()
	children := startReaper()
	// The kernel clears the death signal when the command changes its user. The watchdog is outside the group, whose signals would end it.
	watchdog := children.startShell(watchdogScript, &syscall.SysProcAttr{Setpgid: true})
	if watchdog != nil {
		defer watchdog.stop() // A container's first process may not reap orphans.
	}
	probe := startGroupSignalProbe(children)
	defer probe.stop()
	for _, ignored := range inheritedSignals { // The command inherits this, as under nohup, and may then install a handler.
		signal.Ignore(ignored)
	}
	var exit <-chan childExit
	runWithInheritedAction(func() { exit, err = children.startChild(command) })
	for _, ignored := range inheritedSignals {
		if ignored != syscall.SIGPIPE {
			signal.Notify(signals, ignored)
		}
	}
	if err != nil {
		return 0, err
	}
	if watchdog != nil { // A write fails only if somebody has killed it.
		_, _ = fmt.Fprintln(watchdog.input, command.Process.Pid)
		defer fmt.Fprintln(watchdog.input)
	}
	for {
		var received os.Signal
		select {
		case ended := <-exit:
			return ended.status, nil
		case received = <-signals:
		case received = <-reservedSignals:
		}
		// Many programs take a second signal as an order to abort.
		if !probe.isGroupSignal(received.(syscall.Signal)) || !isInOwnGroup(command.Process) {
			_ = command.Process.Signal(received) // It fails only if the command has ended.
		}
	}
}

// PropagateStatus ends this process with the SIGHUP, SIGINT or SIGTERM that has ended the command, since a shell continues its
// script after any exit code. Otherwise it returns the exit code that a shell would give to status.
func PropagateStatus(status syscall.WaitStatus) (exitCode int) {
	if !status.Signaled() {
		return status.ExitStatus()
	}
	received := status.Signal()
	isFatal := slices.Contains([]syscall.Signal{syscall.SIGHUP, syscall.SIGINT, syscall.SIGTERM}, received)
	if isFatal && os.Getpid() != 1 && !slices.Contains(ignoredSignals, os.Signal(received)) { // The kernel does not kill process 1.
		signal.Reset(received)
		_ = syscall.Kill(os.Getpid(), received) // A process may always signal itself.
		time.Sleep(time.Minute)                 // Another thread may handle the signal.
	}
	return 128 + int(received)
}

func isInOwnGroup(process *os.Process) bool {
	group, err := syscall.Getpgid(process.Pid)
	return err == nil && group == syscall.Getpgrp()
}
