package disk_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/base/disk"
)

type slowFS struct {
	disk.FS
	onSync func()
}

func (s slowFS) Sync() error {
	s.onSync()
	return nil
}

func TestMonitorMeasuresAWriteInProgress(t *testing.T) {
	var now, stall time.Duration
	monitor := disk.NewMonitor(func() time.Duration { return now })
	err := monitor.Wrap(slowFS{onSync: func() {
		now += time.Minute
		stall = monitor.MeasureStall()
	}}, "data").Sync()
	if err != nil || stall != time.Minute || monitor.MeasureStall() != 0 {
		t.Errorf("stall is %v during the sync and %v after it (error %v), expected 1m0s and 0s", stall, monitor.MeasureStall(), err)
	}
}

func TestMonitorListsOnlyOpenFilesThatOthersDeleted(t *testing.T) {
	path, monitor := t.TempDir(), disk.NewMonitor(func() time.Duration { return 0 })
	directory, err := monitor.Wrap(disk.Directory(path), "data").Sub("log")
	if err != nil {
		t.Fatal(err)
	}
	files := map[string]disk.File{}
	for _, name := range []string{"open", "closed", "removed", "temporary"} {
		files[name], err = directory.Create(name, 0o600)
		if err != nil {
			t.Fatal(err)
		}
		defer files[name].Close()
	}
	err = errors.Join(files["closed"].Close(), directory.Remove("removed"), directory.Rename("temporary", "renamed"))
	if deleted := monitor.ListDeletedFiles(); err != nil || len(deleted) > 0 {
		t.Fatalf("deleted files are %v (error %v), expected none", deleted, err)
	}
	err = os.RemoveAll(filepath.Join(path, "log"))
	if deleted, expected := monitor.ListDeletedFiles(), []string{"data/log/open", "data/log/renamed"}; err != nil || !slices.Equal(deleted, expected) {
		t.Errorf("deleted files are %v (error %v), expected %v", deleted, err, expected)
	}
}
