package runner

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"os/signal"
	"runtime"
	"slices"
	"syscall"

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

// runCommand passes on signals until command has ended, and returns its exit code as a shell would.
func runCommand(ctx context.Context, command *exec.Cmd) (exitCode int, err error) {
	signals := make(chan os.Signal, getMaxSignal())
	for forwarded := syscall.Signal(1); forwarded <= getMaxSignal(); forwarded++ {
		if !slices.Contains(ownSignals, forwarded) && !signal.Ignored(forwarded) { // The command inherits an ignored one, as under nohup.
			signal.Notify(signals, forwarded)
		}
	}
	if errors.Is(ctx.Err(), context.Canceled) { // A signal has preceded Notify.
		return 0, context.Cause(ctx)
	}
	runtime.LockOSThread() // The death signal follows the thread that has started the command.
	defer runtime.UnlockOSThread()
	command.SysProcAttr = program.NewChildAttributes()
	probe := startGroupSignalProbe() // Its process ends with this one.
	if err := command.Start(); err != nil {
		return 0, err
	}
	go func() {
		for received := range signals {
			// Many programs take a second Ctrl-C as an order to abort.
			if !probe.isGroupSignal(received.(syscall.Signal)) || !isInOwnGroup(command.Process) {
				_ = command.Process.Signal(received) // It fails only if the command has ended.
			}
		}
	}()
	if err := command.Wait(); command.ProcessState == nil {
		return 0, err
	}
	if status, _ := command.ProcessState.Sys().(syscall.WaitStatus); status.Signaled() {
		return 128 + int(status.Signal()), nil
	}
	return command.ProcessState.ExitCode(), nil
}

func isInOwnGroup(process *os.Process) bool {
	group, err := syscall.Getpgid(process.Pid)
	return err == nil && group == syscall.Getpgrp()
}
