package agent

import (
	"io"
	"os"
	"os/exec"
	"syscall"
	"time"
)

const (
	// maxOutputLength bounds the output of a command that an error quotes.
	maxOutputLength = 500
	// outputTimeout is how long after a command's exit its output is still read.
	outputTimeout = time.Second
)

// runWithBoundedOutput returns the beginning of command's standard output and error. A daemon that
// command has started can go on writing to them.
func runWithBoundedOutput(command *exec.Cmd) (output []byte, err error) {
	reader, writer, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	outputs := make(chan []byte)
	go func() {
		defer reader.Close()
		output, _ := io.ReadAll(io.LimitReader(reader, maxOutputLength))
		_, err := io.Copy(io.Discard, reader)
		if err == nil {
			outputs <- output
			return
		}
		waitForEOF := startDiscarding(reader)
		outputs <- output
		waitForEOF()
	}()
	command.Stdout, command.Stderr = writer, writer
	err = command.Run()
	writer.Close()
	_ = reader.SetReadDeadline(time.Now().Add(outputTimeout)) // It fails only after EOF.
	return <-outputs, err
}

// startDiscarding gives reader to a process that outlives the agent, since a write to a pipe without
// a reader would end the daemon with SIGPIPE. Without that program the reload server reads it.
func startDiscarding(reader *os.File) (waitForEOF func()) {
	command := exec.Command("cat")
	command.Stdin, command.SysProcAttr = reader, &syscall.SysProcAttr{Setpgid: true}
	if command.Start() == nil {
		return func() { _ = command.Wait() }
	}
	_ = reader.SetReadDeadline(time.Time{})
	return func() { _, _ = io.Copy(io.Discard, reader) }
}
