package credentials

import (
	"cmp"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"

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

func TestCrashAfterAnyStepKeepsLinkedFiles(t *testing.T) {
	for completedCount := range len((&regularFileWriter{files: makeFiles("new")}).listSteps()) {
		directory := filepath.Join(t.TempDir(), "tls")
		testutil.RequireNoError(t, os.Mkdir(directory, 0o755))
		targets := map[string]string{CertificateFile: filepath.Join(filepath.Dir(directory), CertificateFile)}
		for name, content := range makeFiles("old") {
			targets[name] = cmp.Or(targets[name], "../"+name)
			testutil.RequireNoError(t, os.WriteFile(filepath.Join(directory, "..", name), content, 0o600))
			testutil.RequireNoError(t, os.Symlink(targets[name], filepath.Join(directory, name)))
		}
		writer := &regularFileWriter{root: testutil.Must(os.OpenRoot(directory)), files: makeFiles("new")}
		for _, step := range writer.listSteps()[:completedCount] {
			testutil.RequireNoError(t, step())
		}
		versions := listVersions(directory)
		if len(versions) != 1 || versions[0] == "" {
			t.Fatalf("after %d steps the files have the versions %q, expected one", completedCount, versions)
		}
		synctest.Test(t, func(t *testing.T) { testutil.RequireNoError(t, writer.replaceLinksWithTargets()) })
		for name, expected := range targets {
			if target, _ := writer.root.Readlink(name); versions[0] == "old" && target != expected {
				t.Errorf("after %d steps and an error %s links to %q, expected %q", completedCount, name, target, expected)
			}
		}
		testutil.RequireNoError(t, writer.root.Close())
	}
}

func TestReaderThatHasReadALinkFindsItsTarget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory := t.TempDir()
		testutil.Must(WriteRegularFiles(t.Context(), directory, makeFiles("old")))
		var writer sync.WaitGroup
		writer.Go(func() { testutil.Must(WriteRegularFiles(t.Context(), directory, makeFiles("new"))) })
		synctest.Wait()
		for _, path := range []string{".", switchLink, oldDirectory} {
			if versions := listVersions(filepath.Join(directory, path)); len(versions) != 1 || versions[0] == "" {
				t.Errorf("right after the write %s has the versions %q, expected one", path, versions)
			}
		}
		writer.Wait()
	})
}

func TestFilesGetTheGroupOfASetGroupIDDirectory(t *testing.T) {
	directory := t.TempDir()
	// Root may choose any group, and another user one of its own.
	if !slices.ContainsFunc(append(testutil.Must(os.Getgroups()), 61001), func(id int) bool { return id != os.Getegid() && os.Chown(directory, -1, id) == nil }) {
		testutil.SkipForMissingRequirement(t, "the test needs root or a supplementary group")
	}
	testutil.RequireNoError(t, os.Chmod(directory, os.ModeSetgid|0o750))
	testutil.Must(WriteRegularFiles(t.Context(), directory, makeFiles("new")))
	getGroupID := func(path string) uint32 { return testutil.Must(os.Stat(path)).Sys().(*syscall.Stat_t).Gid }
	if id, expected := getGroupID(filepath.Join(directory, KeyFile)), getGroupID(directory); id != expected {
		t.Errorf("%s has group %d, expected %d", KeyFile, id, expected)
	}
}
