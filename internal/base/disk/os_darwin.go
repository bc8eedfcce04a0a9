package disk

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

func openDirect(open openFunc, path string) (*os.File, error) {
	file, err := open(path, os.O_RDONLY, 0)
	if err != nil {
		return nil, err
	}
	if _, err := unix.FcntlInt(file.Fd(), unix.F_NOCACHE, 1); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}
