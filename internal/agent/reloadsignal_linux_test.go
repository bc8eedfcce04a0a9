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
	for name, startScript := range map[string]string{
		"absent pid file": ":",
		"stale pid file":  "echo 2147483647 >pid",
		"ignored signal":  "trap '' USR1; echo $$ >pid",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			directory := t.TempDir()
			waitForFile := func(name string) {
				waitUntil(t, "the file "+name+" exists", func() bool {
					_, err := os.Stat(filepath.Join(directory, name))
					return err == nil
				})
			}
			workload := exec.CommandContext(t.Context(), "sh", "-c", startScript+"; : >started; read line; trap ': >reloaded' USR1; echo $$ >pid; touch -d '20 seconds ago' pid; while sleep 0.1; do :; done")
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
		})
	}
}

func TestReloadSignalIsRetriedOnlyForAnEarlierProcessThatAcceptsIt(t *testing.T) {
	const exitTrapScript = "trap : EXIT; echo; read line" // bash catches HUP for the trap, and exits on it.
	const blockingScript = "exec python3 -uc 'import signal; signal.pthread_sigmask(signal.SIG_BLOCK, [1]); print(); "
	for name, test := range map[string]struct {
		script              string
		isStartedAfterWrite bool
		pidFileAge          time.Duration
		expectsSignal       bool
	}{
		"no handler":            {script: "exec python3 -uc 'print(); input()'", pidFileAge: minPIDFileAge},
		"new pid file":          {script: exitTrapScript},
		"start after the write": {script: exitTrapScript, isStartedAfterWrite: true, pidFileAge: minPIDFileAge},
		"blocked signal":        {script: blockingScript + "input(); signal.sigwait([1])'", pidFileAge: minPIDFileAge, expectsSignal: true},
		"sigwait":               {script: blockingScript + "signal.sigwait([1]); input()'", pidFileAge: minPIDFileAge, expectsSignal: true},
	} {
		t.Run(name, func(t *testing.T) {
			files := &config.Files{ReloadSignal: "HUP", PIDFile: filepath.Join(t.TempDir(), "pid")}
			signal := reloadSignal{writtenAt: readProcessClock()}
			workload := exec.CommandContext(t.Context(), "bash", "-c", test.script)
			input, output := testutil.Must(workload.StdinPipe()), testutil.Must(workload.StdoutPipe())
			testutil.RequireNoError(t, workload.Start())
			testutil.Must(bufio.NewReader(output).ReadString('\n'))
			if !test.isStartedAfterWrite {
				signal.writtenAt = readProcessClock() + clockTick
			}
			testutil.RequireNoError(t, os.WriteFile(files.PIDFile, []byte(strconv.Itoa(workload.Process.Pid)), 0o600))
			testutil.RequireNoError(t, os.Chtimes(files.PIDFile, time.Time{}, time.Now().Add(-test.pidFileAge)))
			retrySignal := func() (isSent bool) {
				testutil.RequireNoError(t, signal.sendSignal(files, true))
				return signal.signalledPID != 0
			}
			if test.expectsSignal {
				waitUntil(t, "the signal is sent", retrySignal)
			} else if retrySignal() || signal.isPending == test.isStartedAfterWrite {
				t.Errorf("state is %+v, expected no signal and isPending = %t", signal, !test.isStartedAfterWrite)
			}
			testutil.Must(input.Write([]byte("\n")))
			testutil.RequireNoError(t, workload.Wait())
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
