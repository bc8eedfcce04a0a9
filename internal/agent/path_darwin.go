package agent

import "golang.org/x/sys/unix"

// searchFlags open a directory. Darwin has no O_PATH, so that needs permission to read it.
const searchFlags = unix.O_RDONLY | unix.O_DIRECTORY
