package agent

import (
	"os"
	"syscall"
)

// reapOrphans collects the exit status of the processes that reload commands have left behind. The
// agent inherits them if it is the first process of a container, and each zombie would keep a process ID.
// Its only other child is the reload server, whose exit status it does not need.
func reapOrphans() {
	if os.Getpid() != 1 {
		return
	}
	for {
		if pid, _ := syscall.Wait4(-1, nil, syscall.WNOHANG, nil); pid <= 0 {
			return
		}
	}
}
