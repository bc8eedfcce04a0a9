package agent

import (
	"os"

	"golang.org/x/sys/unix"
)

// searchFlags open a directory. Darwin has no O_PATH, so that needs permission to read it.
const searchFlags = unix.O_RDONLY | unix.O_DIRECTORY

// getDescriptorPath returns the resolved path of the open directory, since Darwin cannot enter /dev/fd/N.
func getDescriptorPath(directory *os.File) string { return directory.Name() }
