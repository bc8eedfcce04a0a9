package runner

import (
	"syscall"
	"unsafe"
)

// A signalAction is the kernel's struct sigaction. On amd64 and arm64 its first word is the handler.
type signalAction struct {
	handler uintptr
	_       [3]uint64
}

const (
	// ignoringHandler is SIG_IGN.
	ignoringHandler = 1
	// signalSetLength is that of the kernel's sigset_t.
	signalSetLength = 8
)

// swapSignalAction stores the action of number in previous, and replaces it with next. Either may be nil.
//
//go:nosplit
//go:norace
func swapSignalAction(number syscall.Signal, next, previous *signalAction) syscall.Errno {
	_, _, errno := syscall.RawSyscall6(syscall.SYS_RT_SIGACTION, uintptr(number), uintptr(unsafe.Pointer(next)), uintptr(unsafe.Pointer(previous)), signalSetLength, 0, 0)
	return errno
}

// getRuntimeAction returns the action with which the Go runtime handles signals.
func getRuntimeAction() *signalAction {
	action := new(signalAction)
	_ = swapSignalAction(syscall.SIGCHLD, nil, action) // It fails only for an invalid signal.
	return action
}
