package cli

import (
	"log/slog"
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lomafreight/septet/internal/testing/testutil"
)

func TestPIDFileIsWrittenOnceThereIsSpace(t *testing.T) {
	path, logger := t.TempDir()+"/pid", slog.New(slog.DiscardHandler)
	synctest.Test(t, func(t *testing.T) {
		var hasSpace atomic.Bool
		lockFile := func() (*os.File, error) {
			if !hasSpace.Load() {
				return nil, syscall.ENOSPC
			}
			return lockPIDFile(path)
		}
		release, err := holdPIDFile(lockFile, logger)
		testutil.RequireNoError(t, err)
		defer release()
		time.Sleep(time.Minute)
		hasSpace.Store(true)
		time.Sleep(pidFileRetryInterval)
		synctest.Wait()
		if content, err := os.ReadFile(path); strings.TrimSpace(string(content)) != strconv.Itoa(os.Getpid()) {
			t.Errorf("the file holds %q after %v, expected %d", content, err, os.Getpid())
		}
		if _, err := holdPIDFile(lockFile, logger); err == nil {
			t.Error("a second start has locked the file")
		}
	})
}

func TestDeletedPIDFileIsWrittenAgain(t *testing.T) {
	path := t.TempDir() + "/pid"
	synctest.Test(t, func(t *testing.T) {
		release, err := holdPIDFile(func() (*os.File, error) { return lockPIDFile(path) }, slog.New(slog.DiscardHandler))
		testutil.RequireNoError(t, err)
		defer release()
		testutil.RequireNoError(t, os.Remove(path))
		time.Sleep(pidFileRetryInterval)
		synctest.Wait()
		if content, err := os.ReadFile(path); strings.TrimSpace(string(content)) != strconv.Itoa(os.Getpid()) {
			t.Errorf("the file holds %q after %v, expected %d", content, err, os.Getpid())
		}
	})
}
