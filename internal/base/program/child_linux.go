package program

import "syscall"

// NewChildAttributes makes the kernel kill a child process when the thread that has started it ends.
func NewChildAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
}
