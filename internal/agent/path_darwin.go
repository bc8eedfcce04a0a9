package agent

import (
	"os"

	"golang.org/x/sys/unix"
)

// searchFlags open a directory. Darwin has no O_PATH, so that needs permission to read it.
const searchFlags = unix.O_RDONLY | unix.O_DIRECTORY

// getDescriptorPath returns the resolved path of the open directory, since Darwin cannot enter /dev/fd/N.
func getDescriptorPath(directory *os.File) string { return directory.Name() }

// isProcessFileSystem is false, since Darwin has no /proc.
func isProcessFileSystem(*os.File) bool { return false }

// identifyFile also returns an ID that differs between mounts.
func identifyFile(path string) (id fileID, mountID uint64, err error) {
	id, err = getFileID(path)
	return id, uint64(id.device), err
}
