package replica

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/testing/testutil"
)

// openVoterDirectory returns a voter's open data directory, a volume with an earlier copy of it, and a function that mounts the volume.
func openVoterDirectory(t *testing.T) (data *dataDirectory, volume string, mountVolume func()) {
	root := t.TempDir()
	data = &dataDirectory{path: disk.Directory(root + "/data"), keys: disk.Directory(root + "/keys"), logger: slog.New(slog.DiscardHandler)}
	testutil.Must(Init(string(data.keys), string(data.path)))
	volume = root + "/volume"
	testutil.RequireNoError(t, errors.Join(os.CopyFS(volume, os.DirFS(string(data.path))), data.open()))
	t.Cleanup(data.close)
	return data, volume, func() {
		testutil.RequireNoError(t, errors.Join(os.Rename(string(data.path), root+"/hidden"), os.Rename(volume, string(data.path))))
	}
}

func TestVoterCarriesItsDataToAVolume(t *testing.T) {
	t.Parallel()
	data, volume, mountVolume := openVoterDirectory(t)
	log, otherVolume := testutil.Must(data.pinned.Sub("log")), t.TempDir()
	for _, name := range []string{"kept", "overwritten", "replaced", "removed"} {
		testutil.RequireNoError(t, disk.WriteFile(log, name, []byte("old"), 0o600))
		testutil.RequireNoError(t, os.Chtimes(string(data.path)+"/log/"+name, time.Time{}, time.Unix(1, 0)))
	}
	testutil.RequireNoError(t, errors.Join(os.Symlink(otherVolume, string(data.path)+"/snapshots"), os.WriteFile(otherVolume+"/1", []byte("linked"), 0o600)))
	testutil.RequireNoError(t, errors.Join(os.WriteFile(volume+"/dropped-branch", []byte("earlier"), 0o600), os.WriteFile(volume+"/notes", []byte("unrelated"), 0o600)))
	mountVolume()
	if !data.prepareSwitch() || data.getFault() == nil {
		t.Fatalf("prepareSwitch failed or left no fault; the fault is %v", data.getFault())
	}
	file := testutil.Must(log.Open("overwritten"))
	testutil.Must(file.WriteAt([]byte("new"), 0))
	testutil.RequireNoError(t, errors.Join(file.Close(), disk.WriteFile(log, "replaced", []byte("new"), 0o600), log.Remove("removed")))

	testutil.RequireNoError(t, errors.Join(data.switchToVolume(), data.getFault()))
	for pattern, expected := range map[string]string{
		"log/kept": "old", "log/overwritten": "new", "log/replaced": "new", "log/removed": "", "snapshots/1": "linked",
		"dropped-branch": "", replacedPrefix + "*/dropped-branch": "earlier", "notes": "unrelated", stagingName: "",
	} {
		var content []byte
		for _, path := range testutil.Must(filepath.Glob(filepath.Join(string(data.path), pattern))) {
			content = testutil.Must(os.ReadFile(path))
		}
		if string(content) != expected {
			t.Errorf("%s holds %q, expected %q", pattern, content, expected)
		}
	}
	if data.pinned.IsReplaced() {
		t.Error("the hidden directory is still in use")
	}
}

func TestVoterStaysOffAnUnusableVolume(t *testing.T) {
	t.Parallel()
	for expectedFault, prepareVolume := range map[string]func(t *testing.T, volume string){
		"no replica's data": func(t *testing.T, volume string) { testutil.RequireNoError(t, os.Remove(volume+"/wal")) },
		"another key directory": func(t *testing.T, volume string) {
			testutil.RequireNoError(t, os.Remove(volume+"/wal"))
			testutil.Must(Init(t.TempDir(), volume))
		},
		"in use by another process": func(t *testing.T, volume string) {
			lock := testutil.Must(disk.Directory(volume).Lock())
			t.Cleanup(func() { testutil.RequireNoError(t, lock.Close()) })
		},
	} {
		t.Run(expectedFault, func(t *testing.T) {
			data, volume, mountVolume := openVoterDirectory(t)
			prepareVolume(t, volume)
			namesBefore := testutil.Must(disk.Directory(volume).List())
			mountVolume()
			testutil.RequireNoError(t, data.switchToVolume())
			names := testutil.Must(data.path.List())
			if fault := data.getFault(); !strings.Contains(fmt.Sprint(fault), expectedFault) || !data.pinned.IsReplaced() || len(names) != len(namesBefore) {
				t.Errorf("the fault is %v and the volume holds %v, expected %q and %v", fault, names, expectedFault, namesBefore)
			}
		})
	}
}
