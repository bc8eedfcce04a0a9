package cli

import (
	"context"
	"strings"
	"syscall"
	"testing"
)

type failingWriter struct{ err error }

func (w failingWriter) Write([]byte) (int, error) { return 0, w.err }

func TestFailedWriteToStandardOutputFailsTheCommand(t *testing.T) {
	t.Chdir(t.TempDir())
	for _, commandLine := range []string{"key generate a.key", "key show a.key --json", "version", "--version", "--help", "help key", "key"} {
		var stderr strings.Builder
		code := Run(t.Context(), strings.Fields(commandLine), failingWriter{syscall.ENOSPC}, &stderr)
		if code != exitFailure || !strings.HasSuffix(stderr.String(), syscall.ENOSPC.Error()+"\n") {
			t.Errorf("septet %s exited with %d and %q, expected %d and %q", commandLine, code, &stderr, exitFailure, syscall.ENOSPC)
		}
	}
}

func TestUncheckedWriteErrorIsIgnoredAfterAClosedPipeOrASignal(t *testing.T) {
	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	for writeErr, ctx := range map[error]context.Context{syscall.EPIPE: t.Context(), syscall.ENOSPC: cancelled} {
		var stderr strings.Builder
		if code := Run(ctx, []string{"--help"}, failingWriter{writeErr}, &stderr); code != 0 {
			t.Errorf("exit code is %d with the write error %q and the context error %v, expected 0", code, writeErr, ctx.Err())
		}
	}
}
