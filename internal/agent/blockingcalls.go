package agent

import (
	"fmt"
	"sync"
	"time"

	"github.com/lomafreight/septet/internal/base/workqueue"
)

// Any access to a workload's path, or to the user database, may block forever. So it holds no mutex, runs in a queue
// that tolerates stalls, and has a timeout if other instances wait for it. See journal/hung-volumes.md.

const (
	// readTimeout bounds how long an instance waits for its stored credential, and a check for its result.
	readTimeout = 10 * time.Second
	// sharedWaitTimeout bounds how long other instances wait for a call whose result can be applied later.
	sharedWaitTimeout = 2 * time.Second
	// After readStallTimeout without progress, running calls no longer count towards maxConcurrentStarts.
	readStallTimeout = 100 * time.Millisecond
	// maxStalledCalls bounds the threads that one queue loses to blocked calls.
	maxStalledCalls = 1024
)

// callWithTimeout returns the result of read, or an error after timeout. A system call cannot be
// interrupted, so read may still be running then.
func callWithTimeout[T any](timeout time.Duration, read func() T) (result T, err error) {
	results := make(chan T, 1)
	go func() { results <- read() }()
	select {
	case result = <-results:
		return result, nil
	case <-time.After(timeout):
		return result, fmt.Errorf("a file system or the user database has not answered within %v", timeout)
	}
}

// runWithTimeout is callWithTimeout without a result.
func runWithTimeout(timeout time.Duration, run func()) error {
	_, err := callWithTimeout(timeout, func() any { run(); return nil })
	return err
}

// runForEach calls run concurrently with each of values, and waits for all calls. One that blocks delays no other.
func runForEach[T any](values []T, run func(index int, value T)) {
	queue := workqueue.NewStallTolerant(maxConcurrentStarts, maxStalledCalls, readStallTimeout)
	var calls sync.WaitGroup
	calls.Add(len(values))
	for index, value := range values {
		queue.NewTask(func() {
			defer calls.Done()
			run(index, value)
		}).Schedule()
	}
	calls.Wait()
}
