package disk_test

import (
	"io"
	"io/fs"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/testing/memdisk"
	"github.com/lomafreight/septet/internal/testing/testutil"
)

// A quotaFS is one directory that fails with EDQUOT beyond maxLength bytes or maxFileCount files.
type quotaFS struct {
	disk.FS
	maxLength, maxFileCount int
}

func (d quotaFS) Create(name string, mode fs.FileMode) (disk.File, error) {
	if len(testutil.Must(d.List())) >= d.maxFileCount {
		return nil, syscall.EDQUOT
	}
	file, err := d.FS.Create(name, mode)
	return quotaFile{file, d}, err
}

type quotaFile struct {
	disk.File
	directory quotaFS
}

func (f quotaFile) WriteAt(data []byte, offset int64) (int, error) {
	freeLength := f.directory.maxLength
	for _, name := range testutil.Must(f.directory.List()) {
		freeLength -= len(testutil.Must(f.directory.ReadFile(name)))
	}
	length := testutil.Must(f.File.WriteAt(data[:min(len(data), freeLength)], offset))
	if length < len(data) {
		return length, syscall.EDQUOT
	}
	return length, nil
}

func TestOptionalFileYieldsItsSpaceToAConcurrentWrite(t *testing.T) {
	for _, test := range []struct {
		optionalLength, requiredLength int
		expectedNames                  string
	}{{40, 40, "log snapshot"}, {90, 40, "log"}, {200, 40, "log"}, {40, 200, ""}} {
		directory := disk.NewPreemptor("snapshot").Wrap(quotaFS{memdisk.New(1), 100, 10})
		var requiredErr error
		optionalErr := disk.WriteStream(directory, "snapshot", 0o600, func(output io.Writer) error {
			_, err := output.Write(make([]byte, test.optionalLength))
			requiredErr = disk.WriteFile(directory, "log", make([]byte, test.requiredLength), 0o600)
			return err
		})
		names := testutil.Must(directory.List())
		if strings.Join(names, " ") != test.expectedNames {
			t.Errorf("%+v leaves the files %v", test, names)
		}
		for name, err := range map[string]error{"log": requiredErr, "snapshot": optionalErr} {
			if disk.IsFull(err) == slices.Contains(names, name) {
				t.Errorf("%+v leaves the files %v, and the write of %s returns %v", test, names, name, err)
			}
		}
	}
}

func TestProbeSpaceNeedsEveryInodeAndLeavesNoFile(t *testing.T) {
	for maxFileCount, expectedIsFull := range map[int]bool{0: true, 3: true, 4: false} {
		directory := quotaFS{memdisk.New(1), 100, maxFileCount}
		err := disk.ProbeSpace(directory, 10, 3)
		if names := testutil.Must(directory.List()); disk.IsFull(err) != expectedIsFull || len(names) > 0 {
			t.Errorf("with %d inodes the probe returns %v and leaves %v", maxFileCount, err, names)
		}
	}
}
