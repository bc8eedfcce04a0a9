package agent

import (
	"errors"
	"io"
	"io/fs"
	"os"

	"github.com/lomafreight/septet/internal/agent/credentials"
)

// maxKeyFileSize is far above the size of any file with a private key that the agent writes.
const maxKeyFileSize = 1 << 20

// A fileAccess says who may use a file.
type fileAccess struct {
	owner ownership
	mode  fs.FileMode
}

func getAccess(info fs.FileInfo) fileAccess { return fileAccess{getOwnership(info), info.Mode()} }

// intersectAccess returns an access that lets only the agent and the readers of both previous and current read.
func intersectAccess(previous, current fileAccess) fileAccess {
	if previous.mode&0o444 == 0o444 {
		return current
	}
	access := fileAccess{current.owner, previous.mode & current.mode}
	if previous.owner.userID != current.owner.userID {
		access.owner.userID = defaultID
	}
	if previous.owner.groupID != current.owner.groupID {
		access.owner.groupID, access.mode = defaultID, access.mode&0o700
	}
	return access
}

// replaceWithRestrictedCopy keeps name in generation for those readers that current still allows. The copy gives
// nobody new access and the original is not modified, since a workload may have put any file there.
func (d *credentialDirectory) replaceWithRestrictedCopy(generation, name string, current fileAccess) error {
	directory, err := d.root.OpenRoot(generation)
	if err != nil {
		return err
	}
	defer directory.Close()
	file, err := credentials.OpenRegularFile(directory, name)
	if err != nil {
		return err
	}
	defer file.Close()
	opened, statErr := file.Stat()
	entry, entryErr := directory.Lstat(name)
	content, readErr := io.ReadAll(io.LimitReader(file, maxKeyFileSize))
	if err := errors.Join(statErr, entryErr, readErr); err != nil {
		return err
	}
	if !os.SameFile(opened, entry) {
		return errors.New(name + " is a link")
	}
	_ = directory.Remove(temporaryLinkName) // It exists only after a crash.
	err = createFile(directory, temporaryLinkName, content, intersectAccess(getAccess(opened), current))
	if err == nil {
		err = directory.Rename(temporaryLinkName, name)
	}
	if err != nil {
		_ = directory.Remove(temporaryLinkName)
	}
	return err
}
