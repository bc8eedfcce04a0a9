package cli

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lomafreight/septet/internal/base/disk"
)

const pidFileRetryInterval = 2 * time.Second

// holdPIDFile keeps the result of lockFile until release is called. On a full disk it repeats lockFile in the
// background, since the replica must serve reads meanwhile. The locks of its directories exclude a second process.
func holdPIDFile(lockFile func() (io.Closer, error), logger *slog.Logger) (release func(), err error) {
	lock, err := lockFile()
	if disk.IsFull(err) {
		logger.Warn("continuing without pid_file until the disk has free space", "error", err)
	} else if err != nil {
		return nil, err
	}
	released := make(chan struct{})
	var holder sync.WaitGroup
	holder.Go(func() {
		for lock == nil {
			select {
			case <-released:
				return
			case <-time.After(pidFileRetryInterval):
				lock, _ = lockFile()
			}
		}
		<-released
		_ = lock.Close() // it only releases the lock
	})
	return func() {
		close(released)
		holder.Wait()
	}, nil
}

// lockPIDFile writes the process ID to path and holds a lock on it until the result is closed, so
// that a second start fails without overwriting the ID of the first.
func lockPIDFile(path string) (io.Closer, error) {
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
