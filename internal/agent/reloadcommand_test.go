package agent

import (
	"context"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/internal/testing/testutil"
)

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
