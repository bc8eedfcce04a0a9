package agent

import (
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/internal/testing/testutil"
)

// A write lease blocks execve(2), as a hung volume would. The kernel breaks it after 45 s, by which the command has timed out.
func TestBlockedReloadProgramDoesNotStopTheGarbageCollector(t *testing.T) {
	settings := &config.Files{Directory: t.TempDir(), ReloadCommand: []string{"./reload"}}
	path := filepath.Join(settings.Directory, "reload")
	testutil.RequireNoError(t, os.WriteFile(path, []byte("#!/bin/sh\n"), 0o700))
	program := testutil.Must(os.Open(path))
	defer program.Close()
	// It fails while the child of another goroutine has the descriptor of the write.
	waitUntil(t, "the test has the lease", func() bool {
		_, err := unix.FcntlInt(program.Fd(), unix.F_SETLEASE, unix.F_WRLCK)
		return err == nil
	})
	result := make(chan error, 1)
	go func() { result <- runReloadCommand(t.Context(), settings) }()
	waitUntil(t, "execve waits for the lease", func() bool {
		return testutil.Must(unix.FcntlInt(program.Fd(), unix.F_GETLEASE, 0)) != unix.F_WRLCK
	})
	runtime.GC()
	testutil.Must(unix.FcntlInt(program.Fd(), unix.F_SETLEASE, unix.F_UNLCK))
	expectError(t, <-result, "")
}
