package agent

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/agent/credentials"
	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/internal/testing/testutil"
)

func newTestStore(t *testing.T, settings config.Files) *fileStore {
	settings.Directory = filepath.Join(t.TempDir(), "tls")
	testutil.RequireNoError(t, os.Mkdir(settings.Directory, directoryMode))
	return newUnsharedStore(&settings)
}

func makeGeneration(number int) map[string][]byte {
	content := []byte(strings.Repeat(strconv.Itoa(number)+"\n", 100))
	return map[string][]byte{credentials.CertificateFile: content, credentials.KeyFile: content}
}

func TestReadersSeeWholeGenerations(t *testing.T) {
	store := newTestStore(t, config.Files{})
	testutil.RequireNoError(t, store.write(makeGeneration(0)))
	var isDone atomic.Bool
	var reader sync.WaitGroup
	reader.Go(func() {
		for !isDone.Load() {
			generation := credentials.ResolveGeneration(store.settings.Directory)
			certificate, certificateErr := os.ReadFile(filepath.Join(generation, credentials.CertificateFile))
			key, keyErr := os.ReadFile(filepath.Join(generation, credentials.KeyFile))
			// A reader that sleeps through two renewals gets an error, never wrong content.
			if certificateErr == nil && keyErr == nil && (string(certificate) != string(key) || strings.Count(string(key), "\n") != 100) {
				t.Errorf("read certificate %.10q with key %.10q", certificate, key)
				return
			}
		}
	})
	for number := 1; number <= 50; number++ {
		testutil.RequireNoError(t, store.write(makeGeneration(number)))
	}
	isDone.Store(true)
	reader.Wait()
	generations, _ := filepath.Glob(store.getPath(generationPrefix + "*"))
	for _, generation := range generations {
		testutil.RequireNoError(t, os.Chtimes(generation, time.Time{}, time.Now().Add(-time.Minute)))
	}
	testutil.RequireNoError(t, store.write(makeGeneration(51)))
	if generations, _ := filepath.Glob(store.getPath(generationPrefix + "*")); len(generations) != 2 {
		t.Errorf("found generations %v, expected the current and the previous", generations)
	}
}

func TestWriteSkipsOnlyIdenticalFiles(t *testing.T) {
	store := newTestStore(t, config.Files{})
	writeAndResolve := func() string {
		testutil.RequireNoError(t, store.write(makeGeneration(1)))
		return credentials.ResolveGeneration(store.settings.Directory)
	}
	first, repeated := writeAndResolve(), writeAndResolve()
	store.settings.KeyMode = "0640"
	withNewMode := writeAndResolve()
	testutil.RequireNoError(t, os.Remove(store.getPath(credentials.KeyFile)))
	if relinked := writeAndResolve(); repeated != first || withNewMode == first || relinked == withNewMode {
		t.Errorf("the generations are %q, expected only the first two to be equal", []string{first, repeated, withNewMode, relinked})
	}
}

func TestWriteReplacesRegularFilesAndRemainsOfACrash(t *testing.T) {
	store := newTestStore(t, config.Files{KeyMode: "0440", Owner: strconv.Itoa(os.Getuid())})
	testutil.Must(credentials.WriteRegularFiles(t.Context(), store.settings.Directory, map[string][]byte{credentials.KeyFile: []byte("from cert issue")}))
	testutil.RequireNoError(t, os.Symlink("absent", store.getPath(".link.tmp")))
	testutil.RequireNoError(t, os.Mkdir(store.getPath(generationPrefix+"partial"), 0o700))
	testutil.RequireNoError(t, store.write(makeGeneration(1)))
	info, err := os.Stat(store.getPath(credentials.KeyFile))
	testutil.RequireNoError(t, err)
	if entries, _ := os.ReadDir(store.settings.Directory); info.Mode() != 0o440 || info.Size() != 200 || len(entries) != 5 {
		t.Errorf("key has mode %v and size %d among %v, expected 0440 and 200 among three links, one generation and the record of generated keys", info.Mode(), info.Size(), entries)
	}
}

func TestFailedWriteKeepsTheCurrentGeneration(t *testing.T) {
	store := newTestStore(t, config.Files{})
	testutil.RequireNoError(t, store.write(makeGeneration(1)))
	files := makeGeneration(2)
	files[strings.Repeat("n", 300)] = nil
	if err := store.write(files); err == nil {
		t.Fatal("wrote a file whose name is too long")
	}
	if content, _ := os.ReadFile(store.getPath(credentials.KeyFile)); !strings.HasPrefix(string(content), "1\n") {
		t.Errorf("key is %.10q, expected generation 1", content)
	}
}

func TestFailedDirectorySyncIsNotForgotten(t *testing.T) {
	store := newTestStore(t, config.Files{})
	restarted := newUnsharedStore(store.settings)
	for _, failing := range []*fileStore{store, store, restarted} {
		failing.syncDirectory = func(*os.File) error { return syscall.EIO }
		expectError(t, failing.write(makeGeneration(1)), syscall.EIO.Error())
	}
	// A repeated fsync may succeed without writing what the failed one lost.
	unsynced := credentials.ResolveGeneration(store.settings.Directory)
	store.syncDirectory = (*os.File).Sync
	testutil.RequireNoError(t, store.write(makeGeneration(1)))
	if credentials.ResolveGeneration(store.settings.Directory) == unsynced {
		t.Errorf("the current generation is still %s, whose link was not synced", unsynced)
	}
}

func TestWriteTakesOverADirectoryThatTheFirstReleaseIssuedInto(t *testing.T) {
	store := newTestStore(t, config.Files{})
	testutil.RequireNoError(t, os.WriteFile(store.getPath(credentials.KeyFile), []byte("from cert issue"), 0o600))
	testutil.RequireNoError(t, os.WriteFile(store.getPath(credentials.ReceiptFile), nil, 0o600))
	testutil.RequireNoError(t, store.checkWritable())
	failing := makeGeneration(1)
	failing[strings.Repeat("n", 300)] = nil
	expectError(t, store.write(failing), syscall.ENAMETOOLONG.Error())
	testutil.RequireNoError(t, store.write(makeGeneration(1)))
	testutil.RequireNoError(t, store.write(makeGeneration(2)))
	backupPaths, _ := filepath.Glob(store.getPath(credentials.KeyFile + ".*"))
	if len(backupPaths) != 1 {
		t.Fatalf("found the backups %q, expected one", backupPaths)
	}
	backup, _ := os.ReadFile(backupPaths[0])
	key, _ := os.ReadFile(store.getPath(credentials.KeyFile))
	if string(backup) != "from cert issue" || !strings.HasPrefix(string(key), "2\n") {
		t.Errorf("backup is %.20q and key is %.10q, expected the previous key and generation 2", backup, key)
	}
}

func TestReplacedGenerationOutlastsLaterWritesOfAnyStore(t *testing.T) {
	store := newTestStore(t, config.Files{})
	testutil.RequireNoError(t, store.write(makeGeneration(1)))
	resolved := credentials.ResolveGeneration(store.settings.Directory)
	testutil.RequireNoError(t, os.Chtimes(resolved, time.Time{}, time.Now().Add(-time.Hour)))
	startedAt := time.Now()
	testutil.RequireNoError(t, store.write(makeGeneration(2)))
	testutil.RequireNoError(t, newUnsharedStore(store.settings).write(makeGeneration(3)))
	if _, err := os.Stat(filepath.Join(resolved, credentials.KeyFile)); err != nil && time.Since(startedAt) < 5*time.Second {
		t.Errorf("a generation was removed within 5 s of its replacement: %v", err)
	}
}
