package memdisk

import (
	"bytes"
	"errors"
	"syscall"
	"testing"

	"github.com/lomafreight/septet/internal/base/disk"
)

func openSyncedFile(t *testing.T, d *Disk, content string) disk.File {
	t.Helper()
	writeErr := disk.WriteFile(d, "file", []byte(content), 0o600)
	file, err := d.Open("file")
	if err := errors.Join(writeErr, err); err != nil {
		t.Fatal(err)
	}
	return file
}

func requireContent(t *testing.T, d *Disk, expected string) {
	t.Helper()
	if content, err := d.ReadFile("file"); err != nil || string(content) != expected {
		t.Fatalf("ReadFile returned %q and %v, expected %q", content, err, expected)
	}
}

func TestCrashReachesEveryOutcomeDeterministically(t *testing.T) {
	data := bytes.Repeat([]byte("x"), 4*sectorSize)
	crashAfterWrite := func(seed uint64) (content []byte, name string) {
		d := New(seed)
		file := openSyncedFile(t, d, "")
		_, err := file.WriteAt(data, 0)
		if err := errors.Join(err, d.Rename("file", "renamed")); err != nil {
			t.Fatal(err)
		}
		d.Crash()
		if err := file.Sync(); !errors.Is(err, ErrPowerLoss) {
			t.Fatalf("Sync of a file from before the crash returned %v", err)
		}
		name = d.ListPaths()[0]
		content, err = d.ReadFile(name)
		if err != nil {
			t.Fatal(err)
		}
		return content, name
	}
	outcomes := map[string]bool{}
	for seed := range uint64(100) {
		content, name := crashAfterWrite(seed)
		if secondContent, secondName := crashAfterWrite(seed); !bytes.Equal(content, secondContent) || name != secondName {
			t.Fatalf("seed %d gave two results", seed)
		}
		outcomes[name] = true
		switch {
		case len(content) == 0:
			outcomes["lost"] = true
		case bytes.Equal(content, data):
			outcomes["kept"] = true
		case bytes.HasPrefix(data, content):
			outcomes["prefix"] = true
		default:
			outcomes["hole"] = true
		}
	}
	if len(outcomes) != 6 {
		t.Errorf("outcomes are %v, expected 6", outcomes)
	}
}

func TestFailedSyncLosesReadableData(t *testing.T) {
	d := New(1)
	file := openSyncedFile(t, d, "old")
	d.FailAt(0, SyncFailure)
	_, err := file.WriteAt([]byte("new"), 0)
	if syncErr := file.Sync(); err != nil || !errors.Is(syncErr, syscall.EIO) || file.Sync() != nil {
		t.Fatalf("WriteAt returned %v and Sync %v, expected one EIO from Sync", err, syncErr)
	}
	requireContent(t, d, "new")
	d.Crash()
	requireContent(t, d, "old")
}

func TestCloneIsIndependentOfBitFlips(t *testing.T) {
	d := New(1)
	openSyncedFile(t, d, "b")
	clone := d.Clone()
	if err := d.FlipBit("file", 0); err != nil {
		t.Fatal(err)
	}
	d.Crash()
	clone.Crash()
	requireContent(t, d, "c")
	requireContent(t, clone, "b")
}
