package agent

import (
	"os"
	"path/filepath"
	"runtime"
	"strings"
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

// A child of a process with a file on a hung FUSE volume would block in execve(2).
func TestParentOfAReloadCommandHasNoFileOfTheAgent(t *testing.T) {
	testutil.RequireNoError(t, sharedReloadServer.start())
	settings := &config.Files{Directory: t.TempDir(), ReloadCommand: []string{"sh", "-c", "ls -l /proc/$PPID/fd > descriptors 2> /dev/null; true"}}
	file := testutil.Must(os.Create(filepath.Join(settings.Directory, "workload.key")))
	defer file.Close()
	testutil.RequireNoError(t, runReloadCommand(t.Context(), settings))
	descriptors := string(testutil.Must(os.ReadFile(filepath.Join(settings.Directory, "descriptors"))))
	if strings.Contains(descriptors, "workload.key") || !strings.Contains(descriptors, "pipe:") {
		t.Errorf("the parent has these descriptors, expected the command's pipe and not workload.key:\n%s", descriptors)
	}
}

func TestKilledReloadServerIsStartedAgain(t *testing.T) {
	settings := &config.Files{Directory: t.TempDir(), ReloadCommand: []string{"sh", "-c", "kill -KILL $PPID"}}
	expectError(t, runReloadCommand(t.Context(), settings), reloadServerName)
	settings.ReloadCommand = []string{"true"}
	waitUntil(t, "a reload command succeeds", func() bool { return runReloadCommand(t.Context(), settings) == nil })
}
