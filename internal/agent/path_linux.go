package agent

import "golang.org/x/sys/unix"

// searchFlags open a directory without needing permission to read it.
const searchFlags = unix.O_PATH | unix.O_DIRECTORY
