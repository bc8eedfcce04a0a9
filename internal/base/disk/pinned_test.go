package disk_test

import (
	"errors"
	"os"
	"testing"

	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/testing/testutil"
)

func TestPinnedDirectoryFollowsALinkedFile(t *testing.T) {
	root := t.TempDir()
	testutil.RequireNoError(t, errors.Join(os.Mkdir(root+"/data", 0o700), os.WriteFile(root+"/target", []byte("content"), 0o600)))
	testutil.RequireNoError(t, errors.Join(os.Symlink(root+"/target", root+"/data/absolute"), os.Symlink("../target", root+"/data/relative")))
	pinned := testutil.Must(disk.Directory(root + "/data").Pin())
	defer pinned.Close()
	for _, name := range []string{"absolute", "relative"} {
		if content, err := pinned.ReadFile(name); err != nil || string(content) != "content" {
			t.Errorf("ReadFile(%q) returned %q and %v", name, content, err)
		}
		file, err := pinned.Open(name)
		testutil.RequireNoError(t, err)
		testutil.RequireNoError(t, file.Close())
	}
}
