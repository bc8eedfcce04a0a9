package agent

import (
	"bytes"
	"context"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/agent/credentials"
	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/internal/testing/mockcluster"
	"github.com/lomafreight/septet/internal/testing/testutil"
)

func TestReloadCommandReportsItsFailure(t *testing.T) {
	settings := &config.Files{Directory: t.TempDir(), ReloadCommand: []string{"sh", "-c", "echo invalid configuration; exit 3"}}
	expectError(t, runReloadCommand(t.Context(), settings), "exit status 3: invalid configuration")
}

// The server reads its CRL, a revocation is delivered while it starts, and only then can it be reloaded.
func TestStartingServerGetsTheFilesThatItHasMissed(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	files := &config.Files{Directory: filepath.Join(directory, "tls"), ReloadCommand: []string{"sh", "-c", "test -e ../started && cp crl.pem ../loaded.pem"}}
	waitForFiles(t, revokeAfterFirstWrite(t, files), files.Directory, 1)
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(directory, "started"), nil, 0o644))
	waitUntil(t, "the server has the latest CRL", func() bool {
		loaded, _ := os.ReadFile(filepath.Join(directory, "loaded.pem"))
		return bytes.Equal(loaded, testutil.Must(os.ReadFile(filepath.Join(files.Directory, credentials.RevocationListFile))))
	})
}

func TestInstanceWithAReloadSignalGetsItsFilesAndNoSignal(t *testing.T) {
	t.Parallel()
	service, pidPath := makeFileService("a", t.TempDir()), filepath.Join(t.TempDir(), "pid")
	service.Files.RemovedReloadSignal, service.Files.RemovedPIDFile = "USR1", pidPath
	workload := exec.CommandContext(t.Context(), "sleep", "600")
	testutil.RequireNoError(t, workload.Start())
	testutil.RequireNoError(t, os.WriteFile(pidPath, []byte(strconv.Itoa(workload.Process.Pid)), 0o600))
	a := newTestAgent(&config.Host{Services: []config.Service{service}}, newTestClient(t, mockcluster.Start(t, time.Hour), client.GenerateSigningKey()))
	getStatus := runWithStatusListener(t, a)
	waitUntil(t, "the files are delivered", func() bool { return getStatus().Instances[0].Index != 0 })
	waitForProblem(t, getStatus, "replace them with a reload_command")
	testutil.RequireNoError(t, workload.Process.Signal(syscall.SIGUSR2)) // Either signal ends it, and the first is its exit status.
	expectError(t, workload.Wait(), syscall.SIGUSR2.String())
}

func TestDaemonOfAReloadCommandCanWriteToItsOutput(t *testing.T) {
	t.Parallel()
	script := `(while [ -d "$PWD" ] && [ ! -e started ]; do sleep 0.02; done; (head -c 1000000 /dev/zero); echo $? > result.tmp; mv result.tmp result) &`
	settings := &config.Files{Directory: t.TempDir(), ReloadCommand: []string{"sh", "-c", script}}
	testutil.RequireNoError(t, runReloadCommand(t.Context(), settings))
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(settings.Directory, "started"), nil, 0o644))
	var result []byte
	waitUntil(t, "the daemon has written", func() bool {
		result, _ = os.ReadFile(filepath.Join(settings.Directory, "result"))
		return result != nil
	})
	if string(result) != "0\n" {
		t.Errorf("the daemon's write had exit status %s", result)
	}
}

func TestOutputOfACommandIsBounded(t *testing.T) {
	output, err := runWithBoundedOutput(exec.CommandContext(t.Context(), "head", "-c", "1000000", "/dev/zero"))
	if err != nil || len(output) != maxOutputLength {
		t.Errorf("the output has %d bytes with error %v, expected %d", len(output), err, maxOutputLength)
	}
}

func TestInterruptedReloadCommandLeavesNoChild(t *testing.T) {
	t.Parallel()
	settings := &config.Files{Directory: t.TempDir(), ReloadCommand: []string{"sh", "-c", "sleep 100 > fifo; true"}}
	path := filepath.Join(settings.Directory, "fifo")
	testutil.RequireNoError(t, syscall.Mkfifo(path, 0o600))
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error)
	go func() { result <- runReloadCommand(ctx, settings) }()
	fifo := testutil.Must(os.Open(path)) // This returns once the child has the other end.
	defer fifo.Close()
	cancel()
	expectError(t, <-result, "killed")
	if _, err := callWithTimeout(30*time.Second, func() error { _, err := io.Copy(io.Discard, fifo); return err }); err != nil {
		t.Error("the command's child is still running")
	}
}

// A leader of a process group cannot call setsid(2), so setsid(1) would fork and exit with 0.
func TestReloadCommandLeadsNoProcessGroup(t *testing.T) {
	t.Parallel()
	settings := &config.Files{Directory: t.TempDir(), ReloadCommand: []string{"sh", "-c", "kill -0 -$$ && exit 0; exit 7"}}
	expectError(t, runReloadCommand(t.Context(), settings), "exit status 7")
}
