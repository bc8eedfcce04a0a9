package disk

import (
	"errors"
	"fmt"
	"syscall"
)

const probeName = ".probe"

// ProbeWrite returns an error unless a file of length bytes can be made durable in directory.
// Calls for one directory must not overlap.
func ProbeWrite(directory FS, length int) error {
	return errors.Join(WriteFile(directory, probeName, make([]byte, length), 0o600), RemoveIfExists(directory, probeName))
}

// ProbeSpace is ProbeWrite while fileCount other files of one byte exist, so it also fails for a lack of inodes.
func ProbeSpace(directory FS, length, fileCount int) error {
	if fileCount == 0 {
		return ProbeWrite(directory, length)
	}
	name := fmt.Sprint(probeName, fileCount)
	err := WriteFile(directory, name, []byte{0}, 0o600)
	if err == nil {
		err = ProbeSpace(directory, length, fileCount-1)
	}
	return errors.Join(err, RemoveIfExists(directory, name))
}

// IsFull reports whether err is a lack of space, inodes or quota, which leaves the stored data readable.
func IsFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) || errors.Is(err, syscall.EFBIG)
}
