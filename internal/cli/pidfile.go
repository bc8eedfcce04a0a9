package cli

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lomafreight/septet/internal/base/disk"
)

const pidFileRetryInterval = 2 * time.Second

// holdPIDFile keeps the result of lockFile until release is called. It repeats lockFile in the background after the file
// is deleted or replaced, and on a full disk, since the replica must serve reads meanwhile. The locks of its directories exclude a second process.
func holdPIDFile(lockFile func() (*os.File, error), logger *slog.Logger) (release func(), err error) {
	lock, err := lockFile()
	if disk.IsFull(err) {
		logger.Warn("continuing without pid_file until the disk has free space", "error", err)
	} else if err != nil {
		return nil, err
	}
	released := make(chan struct{})
	var holder sync.WaitGroup
	holder.Go(func() {
		for {
			select {
			case <-released:
				_ = lock.Close() // it only releases the lock, and fails if lock is nil
				return
			case <-time.After(pidFileRetryInterval):
			}
			if lock == nil || !isFileAtItsPath(lock) {
				_ = lock.Close()
				lock, _ = lockFile()
			}
		}
	})
	return func() {
		close(released)
		holder.Wait()
	}, nil
}

func isFileAtItsPath(file *os.File) bool {
	opened, _ := file.Stat()
	named, _ := os.Stat(file.Name())
	return os.SameFile(opened, named)
}

// lockPIDFile writes the process ID to path and holds a lock on it until the result is closed, so
// that a second start fails without overwriting the ID of the first.
func lockPIDFile(path string) (*os.File, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, publicMode)
	if err != nil {
		return nil, err
	}
	err = unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB)
	if errors.Is(err, unix.EWOULDBLOCK) {
		err = errors.New("the replica is already running")
	}
	if err == nil {
		line := strconv.Itoa(os.Getpid()) + "\n"
		_, err = file.WriteString(line)
		err = errors.Join(err, file.Truncate(int64(len(line))))
	}
	if err != nil {
		file.Close()
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return file, nil
}
