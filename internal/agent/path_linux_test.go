package agent

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/internal/testing/testutil"
)

func TestAncestorsNeedOnlySearchPermission(t *testing.T) {
	requireRoot(t)
	home := t.TempDir()
	directory := filepath.Join(home, "tls")
	testutil.RequireNoError(t, os.Mkdir(directory, 0o700))
	testutil.RequireNoError(t, os.Chown(directory, workloadID, workloadID))
	testutil.RequireNoError(t, os.Chmod(home, 0o711))
	testutil.RequireNoError(t, os.Chmod(filepath.Dir(home), 0o711))

	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	testutil.RequireNoError(t, unix.Setfsuid(workloadID)) // It applies to this thread alone.
	defer func() { testutil.RequireNoError(t, unix.Setfsuid(0)) }()
	root, err := (&pathResolver{onAbsent: createDirectory}).openDirectory(filepath.Join(directory, "web"))
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, root.Close())
}

// The link's text is "/", which in the agent's mount namespace is another directory than in a container's.
func TestDirectoryInTheRootOfAProcessIsRefused(t *testing.T) {
	store := newUnsharedStore(&config.Files{Directory: fmt.Sprintf("/proc/%d/root%s", os.Getpid(), t.TempDir())})
	expectError(t, store.checkWritable(), "mount namespace of a process")
	expectError(t, store.write(makeGeneration(1)), "mount namespace of a process")
}
