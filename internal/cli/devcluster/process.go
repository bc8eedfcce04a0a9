package devcluster

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"time"

	"github.com/lomafreight/septet/internal/base/program"
)

// stopTimeout is how long Stop waits between SIGTERM and SIGKILL.
const stopTimeout = 10 * time.Second

// A Process is a child in the caller's process group. It is reaped as soon as it exits, and it is
// never restarted. On Linux it is killed if the caller dies.
type Process struct {
	// LogPath receives the standard output and error of the process.
	LogPath string

	command *exec.Cmd
	exited  chan struct{}
	exitErr error
}

// StartProcess starts executable and appends its output to the file at logPath.
func StartProcess(logPath, executable string, arguments ...string) (*Process, error) {
	logFile, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	command := exec.Command(executable, arguments...)
	command.Stdout, command.Stderr, command.SysProcAttr = logFile, logFile, program.NewChildAttributes()
	if err := command.Start(); err != nil {
		return nil, err
	}
	process := &Process{LogPath: logPath, command: command, exited: make(chan struct{})}
	go func() {
		process.exitErr = command.Wait()
		close(process.exited)
	}()
	return process, nil
}

// PID returns the process ID.
func (p *Process) PID() int { return p.command.Process.Pid }

// Running reports whether the process has not exited. A paused process is running.
func (p *Process) Running() bool {
	select {
	case <-p.exited:
		return false
	default:
		return true
	}
}

// Wait waits for the process to exit, and returns nil if its exit code was 0.
func (p *Process) Wait() error {
	<-p.exited
	return p.exitErr
}

// Pause sends SIGSTOP.
func (p *Process) Pause() { p.sendSignal(syscall.SIGSTOP) }

// Resume sends SIGCONT.
func (p *Process) Resume() { p.sendSignal(syscall.SIGCONT) }

// Kill sends SIGKILL and waits for the exit.
func (p *Process) Kill() {
	p.sendSignal(syscall.SIGKILL)
	<-p.exited
}

// Stop sends SIGTERM, then SIGKILL after a timeout, and returns the result of Wait.
func (p *Process) Stop() error {
	p.sendSignal(syscall.SIGTERM)
	p.Resume()
	defer time.AfterFunc(stopTimeout, p.Kill).Stop()
	return p.Wait()
}

func (p *Process) sendSignal(signal os.Signal) {
	_ = p.command.Process.Signal(signal) // It fails only if the process has exited.
}

// ReadLogTail returns the last lineCount lines of the log, or the reason that it is unreadable.
func (p *Process) ReadLogTail(lineCount int) string {
	const maxTailSize = 64 << 10
	file, err := os.Open(p.LogPath)
	if err != nil {
		return err.Error()
	}
	defer file.Close()
	_, _ = file.Seek(-maxTailSize, io.SeekEnd) // A shorter file is read from its start.
	tail, err := io.ReadAll(file)
	if err != nil {
		return err.Error()
	}
	lines := strings.Split(strings.TrimSpace(string(tail)), "\n")
	return strings.Join(lines[max(0, len(lines)-lineCount):], "\n")
}

// describeExit returns the exit status and the end of the log of a process that has exited.
func (p *Process) describeExit() error {
	return fmt.Errorf("process ended with %v; the end of %s:\n%s", p.command.ProcessState, p.LogPath, p.ReadLogTail(5))
}
