//go:build !linux

package devcluster

import "syscall"

func newChildAttributes() *syscall.SysProcAttr { return nil }
