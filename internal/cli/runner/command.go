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

	"golang.org/x/sys/unix"

	"github.com/lomafreight/septet/internal/base/program"
)

var (
	// terminalSignals reach every process of the terminal's foreground group.
	terminalSignals  = []os.Signal{syscall.SIGINT, syscall.SIGQUIT, syscall.SIGWINCH}
	forwardedSignals = append([]os.Signal{syscall.SIGHUP, syscall.SIGTERM, syscall.SIGUSR1, syscall.SIGUSR2, syscall.SIGALRM}, terminalSignals...)
)

// runCommand passes on signals until command has ended, and returns its exit code as a shell would.
func runCommand(ctx context.Context, command *exec.Cmd) (exitCode int, err error) {
	signals := make(chan os.Signal, 4*len(forwardedSignals))
	for _, forwarded := range forwardedSignals {
		if !signal.Ignored(forwarded) { // The command inherits that, as under nohup.
			signal.Notify(signals, forwarded)
		}
	}
	if errors.Is(ctx.Err(), context.Canceled) { // A signal has preceded Notify.
		return 0, context.Cause(ctx)
	}
	runtime.LockOSThread() // The death signal follows the thread that has started the command.
	defer runtime.UnlockOSThread()
	command.SysProcAttr = program.NewChildAttributes()
	if err := command.Start(); err != nil {
		return 0, err
	}
	go func() {
		for received := range signals {
			if !slices.Contains(terminalSignals, received) || !isInForeground() {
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

// isInForeground reports whether the command gets Ctrl-C from the terminal. Many programs take a second one as an order to abort.
func isInForeground() bool {
	group, err := unix.IoctlGetInt(unix.Stdin, unix.TIOCGPGRP)
	return err == nil && group == unix.Getpgrp()
}
