package agent

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"sync"

	"github.com/lomafreight/septet/internal/base/disk"
)

// A stateDirectory is the directory whose lock excludes a second agent.
type stateDirectory struct {
	path string
	// stateFile is the path of the client's file in it.
	stateFile string
	// Only ensureLock and restoreStateDirectory use lockedInfo and hadStateFile. They never run concurrently.
	lockedInfo   fs.FileInfo
	hadStateFile bool

	// mutex is never held during a call that a hung volume can block.
	mutex    sync.Mutex
	lock     io.Closer
	isClosed bool
}

// ensureLock creates and locks the directory, unless the one at the path is the one that is locked.
func (s *stateDirectory) ensureLock() error {
	if info, err := os.Stat(s.path); err == nil && os.SameFile(info, s.lockedInfo) { // The lock keeps its inode from being reused.
		return nil
	}
	directory, err := disk.MakeDirectory(s.path)
	if err != nil {
		return err
	}
	info, err := os.Stat(s.path)
	if err != nil {
		return err
	}
	lock, err := directory.Lock()
	if err != nil {
		return fmt.Errorf("another agent may be running: %w", err)
	}
	s.lockedInfo = info
	s.replaceLock(lock, false)
	return nil
}

// replaceLock releases the previous lock, or lock itself after close.
func (s *stateDirectory) replaceLock(lock io.Closer, isClosing bool) {
	s.mutex.Lock()
	if !s.isClosed {
		s.lock, lock, s.isClosed = lock, s.lock, isClosing
	}
	s.mutex.Unlock()
	if lock != nil {
		lock.Close()
	}
}

func (s *stateDirectory) close() { s.replaceLock(nil, true) }

// restoreStateDirectory creates the directory, the state file and the ACME accounts again if they have been deleted.
func (a *agent) restoreStateDirectory() error {
	s := a.stateDirectory
	if s == nil {
		return nil
	}
	if err := s.ensureLock(); err != nil {
		return err
	}
	if _, err := os.Stat(s.stateFile); err == nil {
		s.hadStateFile = true
	} else if errors.Is(err, fs.ErrNotExist) && a.client.Chain() != nil {
		// An agent that has never been able to write the file works without it.
		if err := a.client.RewriteStateFile(); err != nil && s.hadStateFile {
			return err
		}
	}
	if server := a.acmeBindings.server.Load(); server != nil {
		return server.RestoreAccountFiles()
	}
	return nil
}
