package agent

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/lomafreight/septet/internal/agent/credentials"
	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
)

func expectGeneration(t *testing.T, store *fileStore, number int) {
	t.Helper()
	if key, err := os.ReadFile(store.getPath(credentials.KeyFile)); string(key) != string(makeGeneration(number)[credentials.KeyFile]) {
		t.Errorf("key is %.10q with error %v, expected generation %d", key, err, number)
	}
}

func TestWriteDoesNotFollowALinkThatAWorkloadCanReplace(t *testing.T) {
	for name, giveAccess := range map[string]func(t *testing.T, directory string) error{
		"mode": func(_ *testing.T, directory string) error { return os.Chmod(directory, 0o775) },
		"owner": func(t *testing.T, directory string) error {
			requireRoot(t)
			return os.Chown(directory, workloadID, workloadID)
		},
	} {
		t.Run(name, func(t *testing.T) {
			other, parent := newTestStore(t, config.Files{}), t.TempDir()
			testutil.RequireNoError(t, other.write(makeGeneration(1)))
			testutil.RequireNoError(t, giveAccess(t, parent))
			testutil.RequireNoError(t, os.Symlink(other.settings.Directory, filepath.Join(parent, "last")))
			testutil.RequireNoError(t, os.Symlink(filepath.Dir(other.settings.Directory), filepath.Join(parent, "ancestor")))
			for _, path := range []string{"last", "ancestor/tls"} {
				store := newUnsharedStore(&config.Files{Directory: filepath.Join(parent, path)})
				expectError(t, store.write(makeGeneration(2)), "symbolic link")
			}
			expectGeneration(t, other, 1)
		})
	}
}

func TestWriteFollowsATrustedLinkUnlessItLeadsToAnotherInstance(t *testing.T) {
	first := newTestStore(t, config.Files{})
	second := first.claims.newFileStore(schema.InstanceName{Service: "web", Instance: "b"}, &config.Files{Directory: t.TempDir() + "/"})
	testutil.RequireNoError(t, os.Chmod(filepath.Dir(first.settings.Directory), 0o755))
	testutil.RequireNoError(t, os.Rename(first.settings.Directory, first.settings.Directory+".moved"))
	testutil.RequireNoError(t, os.Symlink("tls.moved", first.settings.Directory))
	testutil.RequireNoError(t, first.write(makeGeneration(1)))
	testutil.RequireNoError(t, second.write(makeGeneration(2)))
	expectGeneration(t, first, 1)
	for target, expectedError := range map[string]string{second.settings.Directory: "another instance", "tls": syscall.ELOOP.Error()} {
		testutil.RequireNoError(t, os.Remove(first.settings.Directory))
		testutil.RequireNoError(t, os.Symlink(target, first.settings.Directory))
		expectError(t, first.write(makeGeneration(3)), expectedError)
	}
	expectGeneration(t, second, 2)
}

func TestLinksInTheDirectoryDoNotLeadOutside(t *testing.T) {
	store, other := newTestStore(t, config.Files{}), newTestStore(t, config.Files{})
	testutil.RequireNoError(t, other.write(makeGeneration(1)))
	for _, name := range []string{credentials.CurrentLink, generationPrefix + "1", ".link.tmp"} {
		testutil.RequireNoError(t, os.Symlink(credentials.ResolveGeneration(other.settings.Directory), store.getPath(name)))
	}
	testutil.RequireNoError(t, store.write(makeGeneration(1)))
	expectGeneration(t, other, 1)
	key, _ := os.Stat(store.getPath(credentials.KeyFile))
	if otherKey, _ := os.Stat(other.getPath(credentials.KeyFile)); os.SameFile(key, otherKey) {
		t.Error("the key is a hard link to a file of the other directory")
	}
}

func TestModesDoNotDependOnTheUmask(t *testing.T) {
	store := newUnsharedStore(&config.Files{Directory: filepath.Join(t.TempDir(), "billing", "tls"), KeyMode: "0640"})
	defer syscall.Umask(syscall.Umask(0o077))
	testutil.RequireNoError(t, store.write(makeGeneration(1)))
	for name, expected := range map[string]os.FileMode{"..": 0o755, ".": 0o755, credentials.CurrentLink: 0o755, credentials.CertificateFile: 0o644, credentials.KeyFile: 0o640} {
		info, err := os.Stat(store.getPath(name))
		testutil.RequireNoError(t, err)
		if info.Mode().Perm() != expected {
			t.Errorf("%s has mode %v, expected %v", name, info.Mode().Perm(), expected)
		}
	}
}
