package agent

import (
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

func TestAncestorsNeedOnlySearchPermission(t *testing.T) {
	requireRoot(t)
	home := t.TempDir()
	directory, pidPath := filepath.Join(home, "tls"), filepath.Join(home, "pid")
	requireNoError(t, os.Mkdir(directory, 0o700))
	requireNoError(t, os.Chown(directory, workloadID, workloadID))
	requireNoError(t, os.WriteFile(pidPath, []byte("1\n"), 0o600))
	requireNoError(t, os.Chown(pidPath, workloadID, workloadID))
	requireNoError(t, os.Chmod(home, 0o711))
	requireNoError(t, os.Chmod(filepath.Dir(home), 0o711))

	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	requireNoError(t, unix.Setfsuid(workloadID)) // It applies to this thread alone.
	defer func() { requireNoError(t, unix.Setfsuid(0)) }()
	root, err := (&pathResolver{onAbsent: createDirectory}).openDirectory(filepath.Join(directory, "web"))
	requireNoError(t, err)
	requireNoError(t, root.Close())
	_, _, err = readPIDFile(pidPath)
	requireNoError(t, err)
}
