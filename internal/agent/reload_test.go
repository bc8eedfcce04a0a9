package agent

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/internal/testing/testutil"
)

func TestReloadCommandReportsItsFailure(t *testing.T) {
	settings := &config.Files{Directory: t.TempDir(), ReloadCommand: []string{"sh", "-c", "echo invalid configuration; exit 3"}}
	err := reloadWorkload(t.Context(), settings, new(reloadSignal))
	expectError(t, err, "exit status 3: invalid configuration")
}

func TestReloadSignalReachesOnlyTheWorkload(t *testing.T) {
	giveToWorkload := func(path string) error { return os.Chown(path, workloadID, workloadID) }
	for name, test := range map[string]struct {
		content                    string
		changeFile                 func(path string) error
		needsRoot, hasWorkloadUser bool
		expectsSignal              bool
		expectedError              string
	}{
		"one line":   {content: "PID\r\n", expectsSignal: true},
		"PostgreSQL": {content: "PID\n/var/lib/postgresql/15/main\n1700000000\n5432\n", expectsSignal: true},
		"empty":      {},
		"absent":     {changeFile: os.Remove},
		"exited":     {content: "2147483647"},
		"text":       {content: "pid=PID", expectedError: "not a positive process ID"},
		"stale": {content: "PID", expectedError: "after the file was written", changeFile: func(path string) error {
			return os.Chtimes(path, time.Time{}, time.Now().Add(-time.Hour))
		}},
		"writable by all": {content: "PID", expectedError: "every user", changeFile: func(path string) error { return os.Chmod(path, 0o666) }},
		"FIFO": {expectedError: "not a regular file", changeFile: func(path string) error {
			return errors.Join(os.Remove(path), syscall.Mkfifo(path, 0o644))
		}},
		"same user":    {content: "PID", needsRoot: true, hasWorkloadUser: true, changeFile: giveToWorkload, expectsSignal: true},
		"another user": {content: "PID", needsRoot: true, changeFile: giveToWorkload, expectedError: "the process has user 0"},
		"another group": {content: "PID", needsRoot: true, expectedError: "the process has group", changeFile: func(path string) error {
			return errors.Join(os.Chown(path, 0, workloadID), os.Chmod(path, 0o664))
		}},
		"link of another user": {content: "PID", needsRoot: true, expectedError: "symbolic link", changeFile: func(path string) error {
			return errors.Join(os.Rename(path, path+".other"), os.Symlink(path+".other", path), giveToWorkload(filepath.Dir(path)))
		}},
	} {
		t.Run(name, func(t *testing.T) {
			if test.needsRoot {
				requireRoot(t)
			}
			process := exec.CommandContext(t.Context(), "sleep", "600")
			if test.hasWorkloadUser {
				process.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: workloadID, Gid: workloadID}}
			}
			testutil.RequireNoError(t, process.Start())
			settings := &config.Files{ReloadSignal: "usr1", PIDFile: filepath.Join(t.TempDir(), "pid")}
			testutil.RequireNoError(t, os.WriteFile(settings.PIDFile, []byte(strings.Replace(test.content, "PID", strconv.Itoa(process.Process.Pid), 1)), 0o644))
			if test.changeFile != nil {
				testutil.RequireNoError(t, test.changeFile(settings.PIDFile))
			}
			err := reloadWorkload(t.Context(), settings, new(reloadSignal))
			expectError(t, err, test.expectedError)
			// Either signal ends the process, and the first is its exit status.
			testutil.RequireNoError(t, process.Process.Signal(syscall.SIGUSR2))
			result := fmt.Sprint(process.Wait())
			if strings.Contains(result, syscall.SIGUSR1.String()) != test.expectsSignal {
				t.Errorf("the process ended with %q, and expectsSignal is %t", result, test.expectsSignal)
			}
		})
	}
}

func TestParsePIDRejectsProcessGroups(t *testing.T) {
	for _, text := range []string{"", "0", "-1", "12x", "99999999999"} {
		if pid, ok := parsePID(text); ok {
			t.Errorf("%q gave process ID %d", text, pid)
		}
	}
}
