package disk

import (
	"errors"
	"io/fs"
	"os"
	"syscall"
)

func openDirect(open openFunc, path string) (*os.File, error) {
	return open(path, os.O_RDONLY|syscall.O_DIRECT, 0)
}

// Sync uses fdatasync, which needs no file-system journal commit for an overwrite.
func (f osFile) Sync() error {
	for {
		err := syscall.Fdatasync(int(f.Fd()))
		if err == nil {
			return nil
		}
		if !errors.Is(err, syscall.EINTR) {
			return &fs.PathError{Op: "fdatasync", Path: f.Name(), Err: err}
		}
	}
}
