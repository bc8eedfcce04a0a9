package credentials

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/lomafreight/septet/internal/testing/testutil"
)

func makeFiles(version string) map[string][]byte {
	files := map[string][]byte{}
	for _, name := range IssuedFiles {
		files[name] = []byte(version + " " + name)
	}
	return files
}

// listVersions returns the distinct versions of the files in directory. An absent file has the version "".
func listVersions(directory string) (versions []string) {
	for _, name := range IssuedFiles {
		content, _ := os.ReadFile(filepath.Join(directory, name))
		version, _, _ := strings.Cut(string(content), " ")
		versions = append(versions, version)
	}
	return slices.Compact(versions)
}

func TestCrashAfterAnyStepLeavesOneWholeSet(t *testing.T) {
	stepCount := len((&regularFileWriter{files: makeFiles("new")}).listSteps())
	for _, hasOldFiles := range []bool{false, true} {
		for completedCount := range stepCount + 1 {
			directory := t.TempDir()
			if hasOldFiles {
				testutil.Must(WriteRegularFiles(t.Context(), directory, makeFiles("old")))
			}
			writer := &regularFileWriter{root: testutil.Must(os.OpenRoot(directory)), files: makeFiles("new")}
			for _, step := range writer.listSteps()[:completedCount] {
				testutil.RequireNoError(t, step())
			}
			if versions := listVersions(directory); len(versions) != 1 || hasOldFiles && versions[0] == "" {
				t.Errorf("after %d steps the files have the versions %q, expected one", completedCount, versions)
			}
			testutil.RequireNoError(t, CheckReplaceable(writer.root, IssuedFiles...))
			testutil.Must(WriteRegularFiles(t.Context(), directory, makeFiles("next")))
			entries := testutil.Must(os.ReadDir(directory))
			if len(entries) != len(IssuedFiles)+1 || !slices.Equal(listVersions(directory), []string{"next"}) ||
				slices.ContainsFunc(entries, func(entry os.DirEntry) bool { return !entry.Type().IsRegular() }) {
				t.Errorf("after %d steps the next write leaves %v, expected only its regular files and the record", completedCount, entries)
			}
			testutil.RequireNoError(t, writer.root.Close())
		}
	}
}

func TestWriteCreatesNoFileBehindALink(t *testing.T) {
	directory, outside := t.TempDir(), t.TempDir()
	testutil.RequireNoError(t, os.Symlink(filepath.Join(outside, "created"), filepath.Join(directory, lockFile)))
	_, err := WriteRegularFiles(t.Context(), directory, makeFiles("new"))
	if entries := testutil.Must(os.ReadDir(outside)); err == nil || len(entries) > 0 {
		t.Errorf("the write has error %v and created %v outside, expected an error and nothing", err, entries)
	}
}
