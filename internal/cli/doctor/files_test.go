package doctor

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"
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
