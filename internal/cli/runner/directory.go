package runner

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"
)

const (
	directoryPrefix = "septet-run-"
	// lockDelay bounds the time between the creation of a directory and its lock.
	lockDelay = time.Minute
)

// A privateDirectory holds the files of one command. It is locked while its process runs.
type privateDirectory struct {
	path string
	lock *os.File
}

// createDirectory prefers $XDG_RUNTIME_DIR, which is in memory. After su or sudo that may be another user's.
func createDirectory() (*privateDirectory, error) {
	path, err := os.MkdirTemp(cmp.Or(os.Getenv("XDG_RUNTIME_DIR"), os.TempDir()), directoryPrefix)
	if err != nil {
		path, err = os.MkdirTemp("", directoryPrefix)
	}
	if err != nil {
		return nil, fmt.Errorf("create the directory of the credentials, which $TMPDIR can set: %w", err)
	}
	lock, lockErr := lockDirectory(path)
	absolutePath, absoluteErr := filepath.Abs(path)
	resolvedPath, resolveErr := filepath.EvalSymlinks(absolutePath)
	if err := errors.Join(lockErr, absoluteErr, resolveErr); err != nil {
		return nil, errors.Join(err, os.Remove(path))
	}
	return &privateDirectory{resolvedPath, lock}, nil
}

func lockDirectory(path string) (*os.File, error) {
	file, err := os.OpenFile(path, os.O_RDONLY|syscall.O_DIRECTORY|syscall.O_NOFOLLOW, 0)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func (d *privateDirectory) remove() {
	_ = os.RemoveAll(d.path) // A later process removes what remains.
	d.lock.Close()
}

// removeAbandonedSiblings deletes the keys that killed processes of this user have left.
func (d *privateDirectory) removeAbandonedSiblings() {
	entries, _ := os.ReadDir(filepath.Dir(d.path))
	for _, entry := range entries {
		if suffix, hasPrefix := strings.CutPrefix(entry.Name(), directoryPrefix); !hasPrefix || suffix == "" || strings.Trim(suffix, "0123456789") != "" {
			continue
		}
		info, err := entry.Info()
		if err != nil || time.Since(info.ModTime()) < lockDelay {
			continue
		}
		if status, _ := info.Sys().(*syscall.Stat_t); int(status.Uid) != os.Geteuid() {
			continue
		}
		path := filepath.Join(filepath.Dir(d.path), entry.Name())
		if lock, err := lockDirectory(path); err == nil {
			(&privateDirectory{path, lock}).remove()
		}
	}
}
