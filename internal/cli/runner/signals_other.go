//go:build !linux

package runner

import "os"

// notifyReservedSignal does nothing, since only Linux has a signal that signal.Notify leaves out.
func notifyReservedSignal(chan<- os.Signal) (runWithInheritedAction func(start func()), err error) {
	return func(start func()) { start() }, nil
}

// findHiddenIgnoredSignals finds none, since it needs system calls that only Linux lets a program make directly.
func findHiddenIgnoredSignals() []os.Signal { return nil }
