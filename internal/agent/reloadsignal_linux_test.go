package agent

import (
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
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
			workload := exec.CommandContext(t.Context(), "sh", "-c", startScript+"; : >started; read line; trap ': >reloaded' USR1; echo $$ >pid; while sleep 0.1; do :; done")
			workload.Dir = directory
			input := testutil.Must(workload.StdinPipe())
			testutil.RequireNoError(t, workload.Start())
			t.Cleanup(func() { _ = workload.Wait() })
			waitForFile("started")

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

func TestReloadSignalIsNotRetriedForAProcessWithoutAHandler(t *testing.T) {
	files := &config.Files{ReloadSignal: "USR1", PIDFile: filepath.Join(t.TempDir(), "pid")}
	workload := exec.CommandContext(t.Context(), "cat")
	input := testutil.Must(workload.StdinPipe())
	testutil.RequireNoError(t, workload.Start())
	testutil.RequireNoError(t, os.WriteFile(files.PIDFile, []byte(strconv.Itoa(workload.Process.Pid)), 0o600))
	if !testutil.Must(sendReloadSignal(files, true)) {
		t.Error("the signal is no longer pending")
	}
	testutil.RequireNoError(t, input.Close())
	testutil.RequireNoError(t, workload.Wait())
}
