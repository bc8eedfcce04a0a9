package runner

import (
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// probeScript ends with its standard input, unless a signal ends it first. The traps cover those that a shell may survive.
	probeScript = `ulimit -c 0; trap 'exit 2' INT; trap 'exit 3' QUIT; trap 'exit 28' WINCH; read -r line; exit 0`
	// maxProbeLead bounds how long the probe's signal precedes that of this process. An earlier one was for the probe alone.
	maxProbeLead = 5 * time.Second
)

// A groupSignalProbe distinguishes the signals that reach the whole process group, as those of a terminal do, from those that
// kill(2) sends to this process alone. Go does not report a signal's sender, so the probe is a further process of the group.
// The kernel signals it before this process, which is the older member. See journal/septet-run.md.
type groupSignalProbe struct {
	reaper *reaper
	// shell is nil without /bin/sh.
	shell *shell
	// signalTimes has the signals that have ended a shell, and that this process has yet to handle. Pending signals have no order.
	signalTimes map[syscall.Signal]time.Time
}

func startGroupSignalProbe(r *reaper) *groupSignalProbe {
	return &groupSignalProbe{r, r.startShell(probeScript, nil), map[syscall.Signal]time.Time{}}
}

// stop waits for the end of the shell.
func (p *groupSignalProbe) stop() {
	if p.shell != nil {
		p.shell.stop()
	}
}

// isGroupSignal reports whether the whole process group has got received. Without a shell, it assumes so for the
// terminal's SIGINT and SIGQUIT in its foreground.
func (p *groupSignalProbe) isGroupSignal(received syscall.Signal) bool {
	if p.shell == nil {
		group, err := getForegroundGroup()
		return err == nil && group == unix.Getpgrp() && (received == syscall.SIGINT || received == syscall.SIGQUIT)
	}
	previous := p.shell
	p.shell = p.reaper.startShell(probeScript, nil)
	if exit := previous.stop(); exit.status.Signaled() {
		p.signalTimes[exit.status.Signal()] = exit.reapedAt
	} else {
		p.signalTimes[syscall.Signal(exit.status.ExitStatus())] = exit.reapedAt
	}
	defer delete(p.signalTimes, received)
	return time.Since(p.signalTimes[received]) < maxProbeLead
}

// getForegroundGroup fails without a controlling terminal.
func getForegroundGroup() (int, error) {
	terminal, err := os.OpenFile("/dev/tty", os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err != nil {
		return 0, err
	}
	defer terminal.Close()
	return unix.IoctlGetInt(int(terminal.Fd()), unix.TIOCGPGRP)
}
