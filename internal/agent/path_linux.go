package agent

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// searchFlags open a directory without needing permission to read it.
const searchFlags = unix.O_PATH | unix.O_DIRECTORY

// getDescriptorPath returns a path at which this process, and a child before its exec, finds the open directory.
func getDescriptorPath(directory *os.File) string {
	return fmt.Sprint("/proc/self/fd/", directory.Fd())
}
