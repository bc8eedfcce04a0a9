package audit

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"time"
)

const (
	// sharedIndexTimeout bounds the wait for any growth of the index that another Auditor writes.
	sharedIndexTimeout      = 2 * time.Minute
	sharedIndexPollInterval = 100 * time.Millisecond
)

// isShared reports whether another Auditor has the directory open.
func (a *Auditor) isShared() bool { return a.lock == nil }

// openShared is Open for a directory whose lock has failed with lockErr.
func (a *Auditor) openShared(lockErr error) error {
	if len(a.WatchedServices) > 0 || a.AcceptedGapEnd > 0 || len(a.AcceptedRecoveries) > 0 {
		return fmt.Errorf("%w; give --watch, --accept-gap and --accept-recovery to that auditor, or use another directory", lockErr)
	}
	err := a.load()
	a.pendingAlertCount = 0 // The other Auditor reports them.
	return err
}

// waitForSharedIndex returns nil once a search covers the audited entries. It fails if the index does not grow for timeout.
func (a *Auditor) waitForSharedIndex(ctx context.Context, timeout time.Duration) error {
	var indexedSize int64
	deadline := time.Now().Add(timeout)
	for {
		size, err := readIndexedSize(a.Directory)
		if err != nil || size >= a.getSize() {
			return err
		}
		if size > indexedSize {
			indexedSize, deadline = size, time.Now().Add(timeout)
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("%w: the log is valid up to size %d, but the auditor that has %s open has indexed only %d entries, and none for %v",
				ErrIncomplete, a.getSize(), a.Directory, size, timeout)
		}
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-time.After(sharedIndexPollInterval):
		}
	}
}

// readIndexedSize returns the SearchResult.LogSize of the index in stateDirectory, or 0 if there is none.
func readIndexedSize(stateDirectory string) (size int64, err error) {
	numbers, err := listSegments(stateDirectory)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	}
	if err != nil || len(numbers) == 0 {
		return 0, err
	}
	for _, open := range []func(string, int64) (*segment, error){openTail, openSegment} {
		file, err := open(stateDirectory, numbers[len(numbers)-1])
		if err != nil {
			return 0, err
		}
		if file != nil {
			size = max(size, file.logSize)
			_ = file.Close() // nothing was written
		}
	}
	return size, nil
}
