package harness

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/cli/devcluster"
)

// A Result is the outcome of a command that has ended.
type Result struct {
	Stdout, Stderr string
	// ExitCode is -1 if the command did not start or was killed.
	ExitCode int

	t           testing.TB
	commandLine string
}

// NewContext returns a context that ends with the test or after Timeout.
func NewContext(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), Timeout)
	t.Cleanup(cancel)
	return ctx
}

// Run runs a program to its end.
func Run(t testing.TB, program string, arguments ...string) Result {
	return RunCommand(t, exec.CommandContext(NewContext(t), program, arguments...))
}

// RunCommand runs command to its end. It may be called from any goroutine.
func RunCommand(t testing.TB, command *exec.Cmd) Result {
	var stdout, stderr bytes.Buffer
	command.Stdout, command.Stderr, command.WaitDelay = &stdout, &stderr, time.Second
	// By default a program with the race detector sleeps for a second before it exits.
	command.Env = append(command.Environ(), "GORACE=atexit_sleep_ms=0")
	if err := command.Run(); command.ProcessState == nil {
		stderr.WriteString(err.Error())
	}
	return Result{stdout.String(), stderr.String(), command.ProcessState.ExitCode(), t, command.String()}
}

// Match returns an error unless the command had exitCode and its output contains each of fragments.
func (r Result) Match(exitCode int, fragments ...string) error {
	matches := r.ExitCode == exitCode
	for _, fragment := range fragments {
		matches = matches && strings.Contains(r.Stdout+r.Stderr, fragment)
	}
	if matches {
		return nil
	}
	return fmt.Errorf("%s exited with %d, expected %d and output with %q:\n%s%s", r.commandLine, r.ExitCode, exitCode, fragments, r.Stdout, r.Stderr)
}

// Expect ends the test unless Match succeeds.
func (r Result) Expect(exitCode int, fragments ...string) Result {
	r.t.Helper()
	Check(r.t, r.Match(exitCode, fragments...))
	return r
}

// DecodeJSON expects success and decodes the standard output into target.
func (r Result) DecodeJSON(target any) {
	r.t.Helper()
	Check(r.t, json.Unmarshal([]byte(r.Expect(0).Stdout), target))
}

// StartProcess starts a program that is stopped when the test ends.
func StartProcess(t testing.TB, logPath, program string, arguments ...string) *devcluster.Process {
	t.Helper()
	process, err := devcluster.StartProcess(logPath, program, arguments...)
	Check(t, err)
	t.Cleanup(func() {
		_ = process.Stop() // The test may have killed it.
		inspectLogs(t, process)
	})
	return process
}

// inspectLogs fails the test if a process panicked or had a data race, and prints the end of each
// log if the test has failed. A nil process is skipped.
func inspectLogs(t testing.TB, processes ...*devcluster.Process) {
	const reportLength, tailLineCount = 6000, 25
	processes = slices.DeleteFunc(processes, func(process *devcluster.Process) bool { return process == nil })
	for _, process := range processes {
		content, _ := os.ReadFile(process.LogPath)
		for _, marker := range []string{"WARNING: DATA RACE", "\npanic: ", "\nfatal error: "} {
			if index := bytes.Index(content, []byte(marker)); index >= 0 {
				t.Errorf("%s:\n%s", process.LogPath, content[index:min(len(content), index+reportLength)])
			}
		}
	}
	if t.Failed() {
		for _, process := range processes {
			t.Logf("end of %s:\n%s", process.LogPath, process.ReadLogTail(tailLineCount))
		}
	}
}
