package test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/lomafreight/septet/internal/cli/devcluster"
	"github.com/lomafreight/septet/test/harness"
)

// runShell runs script with bash in directory, and stops at the first command that fails.
func runShell(t *testing.T, directory, script string, environment ...string) harness.Result {
	command := exec.CommandContext(harness.NewContext(t), "bash", "-euo", "pipefail", "-c", script)
	command.Dir, command.Env = directory, append(os.Environ(), environment...)
	command.Env = append(command.Env, "PATH="+filepath.Dir(harness.BuildProgram(t, "septet"))+":"+os.Getenv("PATH"))
	return harness.RunCommand(t, command)
}

// startDev runs `septet dev` until it prints the line "ready".
func startDev(t *testing.T, directory string, flags ...string) *devcluster.Process {
	t.Helper()
	logPath := filepath.Join(t.TempDir(), "dev.log")
	process := harness.StartProcess(t, logPath, harness.BuildProgram(t, "septet"), append([]string{"dev", "--dir", directory}, flags...)...)
	harness.WaitUntil(t, "septet dev is ready", func() error {
		if slices.Contains(strings.Split(harness.ReadFile(t, logPath), "\n"), "ready") {
			return nil
		}
		if !process.Running() {
			t.Fatalf("septet dev exited: %v", process.Wait())
		}
		return errors.New("it has not printed the line")
	})
	return process
}

func readPID(t *testing.T, directory, name string) int {
	pid, err := strconv.Atoi(strings.TrimSpace(harness.ReadFile(t, filepath.Join(directory, name, "pid"))))
	harness.Check(t, err)
	return pid
}

func TestReadme(t *testing.T) {
	t.Parallel()
	harness.RequirePrograms(t, "bash", "dig")
	readme := harness.LoadManual(t, "../README.md")
	// The test runs the same program on its own ports, so that it can run beside a real `septet dev`.
	const testCommand = "go test -timeout 2h ./..."
	if block := readme.GetBlock("quick-start"); !strings.HasPrefix(block, "go run ./cmd/septet dev ") || !strings.Contains(block, "\n"+testCommand+" ") {
		t.Fatalf("the README starts with other commands:\n%s", block)
	}
	if !strings.Contains(harness.ReadFile(t, "../.ci/run"), "\trun_step "+testCommand+"\n") {
		t.Errorf(".ci/run does not run %q", testCommand)
	}
	directory := t.TempDir()
	startDev(t, filepath.Join(directory, "septet-dev"), "--base-port", strconv.Itoa(harness.ReservePorts(t)))
	runShell(t, directory, readme.GetBlock("first-steps")).Expect(0, "verified", "\n10.0.0.7:8443 ", "\n127.0.0.1\n", "5 of 7 members are serving")
}

func TestDevResumesAndSuggestsWorkingCommands(t *testing.T) {
	t.Parallel()
	harness.RequirePrograms(t, "bash", "dig", "curl")
	directory, basePort := filepath.Join(t.TempDir(), "it's a cluster"), strconv.Itoa(harness.ReservePorts(t))
	dev := startDev(t, directory, "--base-port", basePort)
	harness.Run(t, harness.BuildProgram(t, "septet"), "dev", "--dir", directory).Expect(exitFailure, "in use")
	harness.Run(t, harness.BuildProgram(t, "septet"), "dev", "--dir", t.TempDir(), "--base-port", basePort).Expect(exitFailure, "another base port")
	runShell(t, directory, "septet replica run --config r2/replica.toml").Expect(exitFailure, "already running")
	runShell(t, directory, `. ./env; set -- $SEPTET_LOG_URLS; echo "$# logs"; curl -fsS --noproxy '*' "$7/checkpoint" "$SEPTET_STATUS_URL/status.json"`).Expect(0, "7 logs")

	var children []int
	for _, name := range []string{"r1", "r2", "r3", "r4", "r5", "r6", "r7", "host"} {
		pid := readPID(t, directory, name)
		if group, err := syscall.Getpgid(pid); err != nil || group != syscall.Getpgrp() {
			t.Errorf("%s is in process group %d, %v, expected that of septet dev", name, group, err)
		}
		children = append(children, pid)
	}
	workingDirectory := t.TempDir()
	suggestions := strings.Split(harness.ReadFile(t, dev.LogPath), "another terminal:\n\n")[1]
	suggestions, _, _ = strings.Cut(suggestions, "\n\n")
	runShell(t, workingDirectory, suggestions, "NO_PROXY=*", "no_proxy=*").Expect(0, "7 of 7 members", "status: NOERROR", "hello, spiffe://")
	harness.WaitUntil(t, "the killed replica is reaped", func() error { return checkExited(children[0]) })
	harness.Check(t, dev.Stop())
	for _, pid := range children {
		harness.Check(t, checkExited(pid))
	}

	startDev(t, directory)
	runShell(t, workingDirectory, `. "$D/env"; septet cert verify w1; septet cert issue web --instance w2 --out w2; cmp w1/bundle.pem w2/bundle.pem`, "D="+directory).Expect(0)
}

func checkExited(pid int) error {
	if _, err := syscall.Getpgid(pid); !errors.Is(err, syscall.ESRCH) {
		return fmt.Errorf("process %d exists", pid)
	}
	return nil
}
