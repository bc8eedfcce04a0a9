//go:build !linux

package program

import "syscall"

// NewChildAttributes returns nil, since only Linux kills a child process with its parent.
func NewChildAttributes() *syscall.SysProcAttr { return nil }
