package agent

import (
	"bufio"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/internal/testing/mockcluster"
	"github.com/lomafreight/septet/internal/testing/testutil"
)

func TestWorkloadGetsTheReloadSignalThatItMissed(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	waitForFile := func(name string) {
		waitUntil(t, "the file "+name+" exists", func() bool {
			_, err := os.Stat(filepath.Join(directory, name))
			return err == nil
		})
	}
	workload := exec.CommandContext(t.Context(), "sh", "-c", "trap '' USR1; echo $$ >pid; : >started; read line; trap ': >reloaded' USR1; while sleep 0.1; do :; done")
	workload.Dir = directory
	input := testutil.Must(workload.StdinPipe())
	testutil.RequireNoError(t, workload.Start())
	t.Cleanup(func() { _ = workload.Wait() })
	waitForFile("started")
	time.Sleep(clockTick)

	files := &config.Files{Directory: filepath.Join(directory, "tls"), ReloadSignal: "USR1", PIDFile: filepath.Join(directory, "pid")}
	host := &config.Host{Services: []config.Service{{Name: "web", Instance: "w1", KeyType: "p256", Files: files}}}
	c := newTestClient(t, mockcluster.Start(t, time.Hour), client.GenerateSigningKey())
	getStatus := runWithStatusListener(t, newTestAgent(host, c))
	waitForFiles(t, c, files.Directory, 0)
	waitUntil(t, "the agent is ready", func() bool { return len(getStatus().Problems) == 0 })

	testutil.Must(input.Write([]byte("\n")))
	waitForFile("reloaded")
}

func TestReloadSignalIsRepeatedOnlyOnceTheProcessHandlesIt(t *testing.T) {
	const setHandler, awaitRetry = "signal(SIGHUP, lambda *_: os._exit(0)); ", "print(); input(); "
	for name, script := range map[string]string{
		"no handler": "signal(SIGHUP, SIG_IGN); print(); input(); signal(SIGHUP, SIG_DFL); " + awaitRetry + setHandler,
		"blocked signal": setHandler + "pthread_sigmask(SIG_BLOCK, [SIGHUP]); print(); input(); assert sigtimedwait([SIGHUP], 0); " +
			awaitRetry + "assert not sigpending(); pthread_sigmask(SIG_UNBLOCK, [SIGHUP]); ",
	} {
		t.Run(name, func(t *testing.T) {
			files := &config.Files{ReloadSignal: "HUP", PIDFile: filepath.Join(t.TempDir(), "pid")}
			workload := exec.CommandContext(t.Context(), "python3", "-uc", "import os; from signal import *; "+script+awaitRetry+"print(); exit(1)")
			input, output := testutil.Must(workload.StdinPipe()), bufio.NewReader(testutil.Must(workload.StdoutPipe()))
			testutil.RequireNoError(t, workload.Start())
			testutil.RequireNoError(t, os.WriteFile(files.PIDFile, []byte(strconv.Itoa(workload.Process.Pid)), 0o600))
			var signal reloadSignal
			for attempt, expectsPending := range []bool{true, true, false} {
				_, err := output.ReadString('\n')
				testutil.RequireNoError(t, err)
				testutil.RequireNoError(t, signal.sendSignal(files, attempt > 0))
				if signal.isPending != expectsPending {
					t.Errorf("isPending is %t after attempt %d, expected %t", signal.isPending, attempt, expectsPending)
				}
				_, _ = input.Write([]byte("\n")) // The next read or Wait reports an exit.
			}
			testutil.RequireNoError(t, workload.Wait())
		})
	}
}

func TestReloadSignalIsRepeatedOnlyForTheProcessThatSurvivedIt(t *testing.T) {
	for name, hasPredecessor := range map[string]bool{"absent pid file": false, "pid file of another process": true} {
		t.Run(name, func(t *testing.T) {
			files := &config.Files{ReloadSignal: "HUP", PIDFile: filepath.Join(t.TempDir(), "pid")}
			startWorkload := func(script string) (writePIDFile func()) {
				workload := exec.Command("bash", "-c", script+"; echo; read line")
				input, output := testutil.Must(workload.StdinPipe()), testutil.Must(workload.StdoutPipe())
				testutil.RequireNoError(t, workload.Start())
				t.Cleanup(func() {
					_, _ = input.Write([]byte("\n")) // Wait reports an earlier exit.
					testutil.RequireNoError(t, workload.Wait())
				})
				testutil.Must(bufio.NewReader(output).ReadString('\n'))
				return func() {
					testutil.RequireNoError(t, os.WriteFile(files.PIDFile, []byte(strconv.Itoa(workload.Process.Pid)), 0o600))
				}
			}
			writePIDFile := startWorkload("trap : EXIT") // bash catches HUP for the trap, and exits on it.
			if hasPredecessor {
				startWorkload("trap '' HUP")()
			}
			var signal reloadSignal
			testutil.RequireNoError(t, signal.sendSignal(files, false))
			if signal.isPending != hasPredecessor {
				t.Errorf("isPending is %t after the first signal, expected %t", signal.isPending, hasPredecessor)
			}
			writePIDFile()
			testutil.RequireNoError(t, signal.sendSignal(files, true))
			if signal.isPending {
				t.Error("isPending is set for a process that has had no signal")
			}
		})
	}
}

func TestFailedPollOfThePIDFileRepeatsNoCommand(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	files := &config.Files{
		Directory: filepath.Join(directory, "tls"), ReloadSignal: "HUP", PIDFile: filepath.Join(directory, "pid"),
		ReloadCommand: []string{"sh", "-c", "readlink current >>../reloads"},
	}
	// The agent polls while the workload ignores the signal.
	workload := exec.CommandContext(t.Context(), "sh", "-c", `trap '' HUP; echo $$ >"$0"; echo; exec sleep 600`, files.PIDFile)
	output := testutil.Must(workload.StdoutPipe())
	testutil.RequireNoError(t, workload.Start())
	t.Cleanup(func() { _ = workload.Wait() })
	testutil.Must(bufio.NewReader(output).ReadString('\n'))
	host := &config.Host{Services: []config.Service{{Name: "web", Instance: "w1", KeyType: "p256", Files: files}}}
	c := newTestClient(t, mockcluster.Start(t, time.Hour), client.GenerateSigningKey())
	getStatus := runWithStatusListener(t, newTestAgent(host, c))
	waitForFiles(t, c, files.Directory, 0)
	waitUntil(t, "the agent is ready", func() bool { return len(getStatus().Problems) == 0 })

	testutil.RequireNoError(t, os.WriteFile(files.PIDFile, []byte("-1\n"), 0o600))
	time.Sleep(6 * minDeliveryDelay)
	generations := strings.Fields(string(testutil.Must(os.ReadFile(filepath.Join(directory, "reloads")))))
	if len(generations) > 1 && generations[1] == generations[0] {
		t.Errorf("reload_command ran for generations %q, expected one run for the first", generations)
	}
}
