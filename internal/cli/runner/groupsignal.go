package runner

import (
	"io"
	"os"
	"os/exec"
	"syscall"

	"golang.org/x/sys/unix"
)

// probeScript ends with its standard input. Its exit code is the number of a SIGINT or SIGQUIT that has preceded that.
const probeScript = `trap 'exit 2' INT; trap 'exit 3' QUIT; read -r line`

// A groupSignalProbe distinguishes the terminal's SIGINT and SIGQUIT, which reach the whole process group, from those that
// kill(2) sends to this process alone. Go does not report a signal's sender, so the probe is a further process of the group.
// The kernel signals it before this process, which is the older member. See journal/septet-run.md.
type groupSignalProbe struct {
	// process is nil without a controlling terminal, and without /bin/sh.
	process *exec.Cmd
	input   io.Closer
}

func startGroupSignalProbe() groupSignalProbe {
	if _, err := getForegroundGroup(); err != nil {
		return groupSignalProbe{}
	}
	process := exec.Command("/bin/sh", "-c", probeScript)
	process.Env = []string{}
	input, err := process.StdinPipe()
	if err != nil || process.Start() != nil {
		return groupSignalProbe{}
	}
	return groupSignalProbe{process, input}
}

// isGroupSignal reports whether the whole process group has got received. Without a process, it assumes so in the terminal's foreground.
func (p *groupSignalProbe) isGroupSignal(received syscall.Signal) bool {
	if received != syscall.SIGINT && received != syscall.SIGQUIT {
		return false
	}
	if p.process == nil {
		group, err := getForegroundGroup()
		return err == nil && group == unix.Getpgrp()
	}
	previous := *p
	*p = startGroupSignalProbe()
	status := previous.stopProcess()
	return status.ExitStatus() == int(received) || status.Signal() == received
}

func (p *groupSignalProbe) stopProcess() (status syscall.WaitStatus) {
	if p.process == nil {
		return 0
	}
	p.input.Close()
	_ = p.process.Process.Signal(syscall.SIGCONT) // Job control may have stopped it.
	if _ = p.process.Wait(); p.process.ProcessState != nil {
		status, _ = p.process.ProcessState.Sys().(syscall.WaitStatus)
	}
	return status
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
