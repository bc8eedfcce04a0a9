package agent

import (
	"os"
	"sync"
	"syscall"
)

// commandMutex is held for reading while a reload command runs, so that reapOrphans cannot take its exit status.
var commandMutex sync.RWMutex

// reapOrphans collects the exit status of the processes that reload commands have left behind. The
// agent inherits them if it is the first process of a container, and each zombie would keep a process ID.
func reapOrphans() {
	if os.Getpid() != 1 || !commandMutex.TryLock() {
		return
	}
	defer commandMutex.Unlock()
	for {
		if pid, _ := syscall.Wait4(-1, nil, syscall.WNOHANG, nil); pid <= 0 {
			return
		}
	}
}
