package disk

import (
	"errors"
	"syscall"
)

const probeName = ".probe"

// ProbeWrite returns an error unless a file of length bytes can be made durable in directory.
// Calls for one directory must not overlap.
func ProbeWrite(directory FS, length int) error {
	return errors.Join(WriteFile(directory, probeName, make([]byte, length), 0o600), RemoveIfExists(directory, probeName))
}

// IsFull reports whether err is a lack of space or quota, which leaves the stored data readable.
func IsFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) || errors.Is(err, syscall.EFBIG)
}
