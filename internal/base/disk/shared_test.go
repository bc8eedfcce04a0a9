package disk_test

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/testing/testutil"
)

const writerCount = 16

func TestOneConcurrentCreatePathSucceeds(t *testing.T) {
	path := filepath.Join(t.TempDir(), "key")
	var successCount atomic.Int64
	var writers sync.WaitGroup
	for number := range byte(writerCount) {
		writers.Go(func() {
			err := disk.CreatePath(path, []byte{number}, 0o600)
			if err == nil {
				successCount.Add(1)
			}
			if content, _ := os.ReadFile(path); len(content) != 1 || (content[0] == number) != (err == nil) || err != nil && !errors.Is(err, fs.ErrExist) {
				t.Errorf("writer %d has error %v and reads %v", number, err, content)
			}
		})
	}
	writers.Wait()
	if entries := testutil.Must(os.ReadDir(filepath.Dir(path))); successCount.Load() != 1 || len(entries) != 1 {
		t.Errorf("%d writers succeeded and left %v, expected one of each", successCount.Load(), entries)
	}
}

func TestUpdatePathLosesNoConcurrentUpdate(t *testing.T) {
	path := filepath.Join(t.TempDir(), "shared")
	appendByte := func() ([]byte, error) {
		content, _ := os.ReadFile(path)
		return append(content, 1), nil
	}
	var writers sync.WaitGroup
	for range writerCount {
		writers.Go(func() {
			if err := disk.UpdatePath(t.Context(), path, 0o644, appendByte); err != nil {
				t.Error(err)
			}
		})
	}
	writers.Wait()
	defer testutil.Must(disk.LockPath(t.Context(), path, 0)).Close()
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if err := disk.UpdatePath(ctx, path, 0o644, appendByte); err == nil {
		t.Error("updated a file that is locked")
	}
	if content := testutil.Must(os.ReadFile(path)); len(content) != writerCount {
		t.Errorf("the file has %d updates, expected %d", len(content), writerCount)
	}
}
