package agent

import (
	"os"

	"golang.org/x/sys/unix"
)

// searchFlags open a directory. Darwin has no O_PATH, so that needs permission to read it.
const searchFlags = unix.O_RDONLY | unix.O_DIRECTORY

func findOwnExecutable() (string, error) { return os.Executable() }

// isProcessFileSystem is false, since Darwin has no /proc.
func isProcessFileSystem(*os.File) bool { return false }

// identifyFile also returns an ID that differs between mounts.
func identifyFile(path string) (id fileID, mountID uint64, err error) {
	id, err = getFileID(path)
	return id, uint64(id.device), err
}
