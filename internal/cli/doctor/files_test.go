package doctor

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/internal/testing/testutil"
)

func TestOnlyTheFileSystemsOwnDirectoryMayHaveAnotherOwner(t *testing.T) {
	const serviceUser = 1000
	getOwner := func(info fs.FileInfo) uint32 {
		if info.Name() == "lost+found" || info.Name() == "foreign" {
			return 0
		}
		return serviceUser
	}
	for path, expectedCount := range map[string]int{"lost+found/foreign": 0, "log/lost+found": 1, "foreign": 1} {
		directory, report := t.TempDir(), new(Report)
		if err := os.MkdirAll(filepath.Join(directory, path), 0o700); err != nil {
			t.Fatal(err)
		}
		if report.checkOwnedBy(directory, serviceUser, getOwner); len(report.Findings) != expectedCount {
			t.Errorf("with %s the findings are %v, expected %d", path, report.Findings, expectedCount)
		}
	}
}

func TestKeyAndDataDirectoriesMustHaveOneOwner(t *testing.T) {
	for _, test := range []struct {
		keyOwner, dataOwner uint32
		dataMode            fs.FileMode
		expectedCount       int
	}{
		{1000, 1000, 0o700, 0}, {0, 0, 0o700, 0}, {1000, 0, 0o770, 0},
		{1000, 0, 0o755, 1}, {0, 1000, 0o700, 1}, {1000, 1001, 0o700, 1},
	} {
		directory, report := t.TempDir(), new(Report)
		keyPath, dataPath, linkPath := filepath.Join(directory, "keys"), filepath.Join(directory, "data"), filepath.Join(directory, "link")
		testutil.RequireNoError(t, errors.Join(os.Mkdir(keyPath, 0o700), os.Mkdir(dataPath, 0o700), os.Chmod(dataPath, test.dataMode), os.Symlink(dataPath, linkPath)))
		owners := map[string]uint32{"keys": test.keyOwner, "data": test.dataOwner}
		report.checkOwners(func(info fs.FileInfo) uint32 { return owners[info.Name()] }, keyPath, linkPath)
		if len(report.Findings) != test.expectedCount {
			t.Errorf("with %+v the findings are %v", test, report.Findings)
		}
	}
}

func TestFileOfRootInAGroupWritableDirectoryMustBeGroupWritable(t *testing.T) {
	for mode, expectedCount := range map[fs.FileMode]int{0o660: 0, 0o644: 1} {
		keyPath, dataPath, report := filepath.Join(t.TempDir(), "keys"), t.TempDir(), new(Report)
		path := filepath.Join(dataPath, "checkpoint")
		testutil.RequireNoError(t, errors.Join(os.Mkdir(keyPath, 0o700), os.Chmod(dataPath, 0o770), os.WriteFile(path, nil, mode), os.Chmod(path, mode)))
		owners := map[string]uint32{"keys": 1000}
		report.checkOwners(func(info fs.FileInfo) uint32 { return owners[info.Name()] }, keyPath, dataPath)
		if len(report.Findings) != expectedCount {
			t.Errorf("with mode %04o the findings are %v, expected %d", mode, report.Findings, expectedCount)
		}
	}
}

func TestWorldWritableServiceFilesAreReported(t *testing.T) {
	for name, isExpected := range map[string]bool{".": true, "web.toml": true, "db.TOML": true, ".web.toml": false, "notes": false} {
		host, report := new(config.Host), new(Report)
		host.Agent.ServiceDirectory = t.TempDir()
		path := filepath.Join(host.Agent.ServiceDirectory, name)
		if name != "." {
			testutil.RequireNoError(t, os.WriteFile(path, nil, 0o600))
		}
		testutil.RequireNoError(t, os.Chmod(path, 0o777|fs.ModeSticky))
		report.checkHostModes(filepath.Join(t.TempDir(), "septet.toml"), host)
		if strings.Contains(fmt.Sprint(report.Findings), "chmod o-w "+path) != isExpected {
			t.Errorf("findings for %s are %v, expected a failure: %t", name, report.Findings, isExpected)
		}
	}
}

func TestReadableKeyBehindSymbolicLinkIsReported(t *testing.T) {
	settings, report, target := &config.Replica{KeyDirectory: t.TempDir()}, new(Report), filepath.Join(t.TempDir(), "key")
	linkPath := filepath.Join(settings.KeyDirectory, "key")
	testutil.RequireNoError(t, errors.Join(os.WriteFile(target, nil, 0o600), os.Chmod(target, 0o644), os.Symlink(target, linkPath)))
	report.checkReplicaModes(filepath.Join(t.TempDir(), "replica.toml"), settings)
	if !strings.Contains(fmt.Sprint(report.Findings), "chmod go= "+linkPath) {
		t.Errorf("findings are %v, expected a failure for %s", report.Findings, linkPath)
	}
}
