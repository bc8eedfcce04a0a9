package runner

import (
	"fmt"
	"os"
	"reflect"
	"syscall"
	"unsafe"
)

// reservedSignal is SIGRTMIN with glibc. The Go runtime leaves it to musl, so signal.Notify does not catch it.
const reservedSignal = syscall.Signal(34)

// reservedSignalPipe is the descriptor to which handleReservedSignal writes reservedSignalByte.
var (
	reservedSignalPipe uintptr
	reservedSignalByte byte
)

// handleReservedSignal is called by the kernel, on the thread's signal stack and without a goroutine. So it must do nothing but one system call.
//
//go:nosplit
//go:norace
func handleReservedSignal() {
	_, _, _ = syscall.RawSyscall(syscall.SYS_WRITE, reservedSignalPipe, uintptr(unsafe.Pointer(&reservedSignalByte)), 1) // A full pipe drops the signal.
}

// notifyReservedSignal is signal.Notify for reservedSignal. A process may call it once. The result runs start with that
// signal ignored, if the caller of this process ignores it.
func notifyReservedSignal(signals chan<- os.Signal) (runWithInheritedAction func(start func()), err error) {
	var descriptors [2]int
	if err := syscall.Pipe2(descriptors[:], syscall.O_CLOEXEC|syscall.O_NONBLOCK); err != nil {
		return nil, fmt.Errorf("create a pipe for signal %d: %w", reservedSignal, err)
	}
	reservedSignalPipe = uintptr(descriptors[1])
	go func() {
		reader, buffer := os.NewFile(uintptr(descriptors[0]), "signals"), make([]byte, 1)
		for {
			if _, err := reader.Read(buffer); err != nil {
				return
			}
			signals <- reservedSignal
		}
	}()
	action, inherited := getRuntimeAction(), new(signalAction)
	action.handler = reflect.ValueOf(handleReservedSignal).Pointer()
	if errno := swapSignalAction(reservedSignal, action, inherited); errno != 0 {
		return nil, fmt.Errorf("handle signal %d: %w", reservedSignal, errno)
	}
	return func(start func()) {
		if inherited.handler == ignoringHandler { // Neither call can fail where the first one has not.
			_ = swapSignalAction(reservedSignal, inherited, nil)
			defer swapSignalAction(reservedSignal, action, nil) //nolint:errcheck // See above.
		}
		start()
	}, nil
}
