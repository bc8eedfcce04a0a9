package disk

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"
)

// lockPollInterval is the pause between attempts, since no context can cancel a blocking flock.
const lockPollInterval = 5 * time.Millisecond

// CreatePath atomically and durably creates the file at path, whose directory exists. It fails with
// fs.ErrExist if path exists, so exactly one of several concurrent calls succeeds.
func CreatePath(path string, data []byte, mode fs.FileMode) error {
	directory, temporaryName := Directory(filepath.Dir(path)), ".create-"+rand.Text()
	file, err := directory.Create(temporaryName, mode)
	if err != nil {
		return fmt.Errorf("create %s: %w", path, err)
	}
	_, err = file.WriteAt(data, 0)
	err = errors.Join(err, file.Sync(), file.Close())
	if err == nil {
		err = renameExclusively(directory.join(temporaryName), path)
	}
	if err := errors.Join(err, RemoveIfExists(directory, temporaryName)); err != nil {
		return fmt.Errorf("create %s: %w", path, err)
	}
	return directory.Sync()
}

// renameExclusively gives the file at oldPath the name newPath, unless that exists. OldPath may remain.
func renameExclusively(oldPath, newPath string) error {
	err := os.Link(oldPath, newPath)
	if err == nil || errors.Is(err, fs.ErrExist) {
		return err
	}
	// A file system without hard links, such as FAT, shows an empty file until the rename.
	placeholder, err := os.OpenFile(newPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(placeholder.Close(), os.Rename(oldPath, newPath))
}

// UpdatePath replaces the file at path, which processes share, with the result of update. No other
// UpdatePath changes the file between the start of update, which reads it, and the write. A nil result
// leaves the file as it is. Update runs again if another process creates the file first.
func UpdatePath(ctx context.Context, path string, mode fs.FileMode, update func() ([]byte, error)) error {
	lock, err := LockPath(ctx, path, 0)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if lock != nil {
		defer lock.Close()
	}
	data, err := update()
	if err != nil || data == nil {
		return err
	}
	if lock == nil {
		err = CreatePath(path, data, mode)
		if !errors.Is(err, fs.ErrExist) {
			return err
		}
		if _, err := os.Stat(path); err == nil {
			return UpdatePath(ctx, path, mode, update)
		}
		// Path is a dangling symbolic link.
	}
	return WritePath(path, data, mode)
}

// LockPath waits for the exclusive lock on the file at path, until ctx is done. The lock ends when the
// result is closed, or when the holder replaces or removes the file. Flags are added to those of the open, such as os.O_CREATE.
func LockPath(ctx context.Context, path string, flags int) (*os.File, error) {
	for {
		file, err := os.OpenFile(path, os.O_RDWR|flags, 0o600) // NFS locks only a file that is open for writing.
		if flags == 0 && (errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EROFS)) {
			file, err = os.Open(path)
		}
		if err != nil {
			return nil, err
		}
		err = syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
		if err == nil && isFileAtPath(file, path) {
			return file, nil
		}
		file.Close()
		if err != nil && !errors.Is(err, syscall.EWOULDBLOCK) {
			return nil, &fs.PathError{Op: "lock", Path: path, Err: err}
		}
		select {
		case <-ctx.Done():
			return nil, fmt.Errorf("another process holds the lock on %s", path)
		case <-time.After(lockPollInterval):
		}
	}
}

func isFileAtPath(file *os.File, path string) bool {
	opened, openedErr := file.Stat()
	current, currentErr := os.Stat(path)
	return openedErr == nil && currentErr == nil && os.SameFile(opened, current)
}
