package replica

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/log/ledger"
	"github.com/lomafreight/septet/verify"
)

const (
	spaceProbeInterval = 2 * time.Second
	// minFreeSpace is what the data directory must accept before a read-only replica starts again.
	minFreeSpace = 16 << 20
	// minFreeFileCount is the number of further files that each directory must accept. It exceeds the number of temporary files.
	minFreeFileCount = 8
	// pruneCheckInterval is how often a read-only replica asks the members what they have pruned.
	pruneCheckInterval = 5 * time.Second
)

var errSpaceFreed = errors.New("the disk has free space again")

// A fullStartError is a lack of space for the writes of a start. The next start keeps them in memory.
type fullStartError struct{ cause error }

func (e fullStartError) Error() string {
	return "no space for the writes of a start: " + e.cause.Error()
}

// A pruneDueError stops a read-only replica, so that what precedes the snapshot of size can be removed.
type pruneDueError struct{ size int64 }

func (e pruneDueError) Error() string {
	return fmt.Sprintf("the members have pruned the entries before index %d", e.size)
}

// A missedRecoveryError stops a read-only replica, so that the next start applies the recoveries of chain in memory.
type missedRecoveryError struct {
	chain *verify.Chain
	// cause is the lack of space.
	cause error
}

func (e missedRecoveryError) Error() string {
	return fmt.Sprintf("an admin recovery has started generation %d", e.chain.Generation())
}

// A fullDisk is what one node of a process leaves to the next about a lack of space.
type fullDisk struct {
	// startErr, unless nil, is the node.Config.ReadOnlyCause of the next node.
	startErr error
	// missedChain is that of the last missedRecoveryError, or nil.
	missedChain *verify.Chain
	// prunedSize is that of the last pruneDueError, which is not repeated.
	prunedSize int64
	// isPruneDue is set until the data directory records that pruning.
	isPruneDue bool
}

// observeStop takes the error with which a node has stopped, and reports whether it asks for a restart because of the space.
func (f *fullDisk) observeStop(err error) bool {
	if missed, isMissed := errors.AsType[missedRecoveryError](err); isMissed {
		f.missedChain, err = missed.chain, fullStartError{missed.cause}
	}
	fullStart, isFullStart := errors.AsType[fullStartError](err)
	// A node that has written, or another volume, may need the snapshots that were to be removed.
	f.isPruneDue = f.isPruneDue && (isFullStart || f.startErr != nil && errors.Is(err, errSpaceFreed))
	f.startErr = fullStart.cause
	due, isPruneDue := errors.AsType[pruneDueError](err)
	if isPruneDue {
		f.prunedSize, f.isPruneDue = due.size, true
	}
	return isFullStart || isPruneDue || errors.Is(err, errSpaceFreed)
}

// pruneIfDue must run while no node has data open.
func (f *fullDisk) pruneIfDue(data disk.FS, logger *slog.Logger) error {
	if !f.isPruneDue {
		return nil
	}
	err := ledger.PruneDirectory(data, f.prunedSize)
	f.isPruneDue = err != nil
	if disk.IsFull(err) {
		logger.Warn("pruning has not freed enough space to record it", "error", err)
		return nil
	}
	return err
}

// handleFailure ends the process, unless only a lack of space has stopped the node. It then serves reads, until both
// directories accept writes, or it has something to prune or a recovery to apply.
func (p *process) handleFailure(err error, keys, data disk.FS) {
	switch {
	case !disk.IsFull(err):
		p.stop(err)
	case !p.isNodeStarted && p.fullDisk.startErr == nil:
		p.stop(fullStartError{err})
	default:
		p.logger.Error("serving only reads until the disk has free space", "error", err)
		chain := p.node.Chain()
		p.background.Go(func() { p.stop(waitForSpace(p.ctx, keys, data)) })
		p.background.Go(func() { p.stop(p.watchMembers(chain, err)) })
	}
}

// waitForSpace returns errSpaceFreed once both directories accept writes, or nil once ctx is done.
func waitForSpace(ctx context.Context, keys, data disk.FS) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(spaceProbeInterval):
		}
		if disk.ProbeSpace(keys, 1, minFreeFileCount) == nil && disk.ProbeSpace(data, minFreeSpace, minFreeFileCount) == nil {
			return errSpaceFreed
		}
	}
}

// watchMembers returns a missedRecoveryError once the members have a later generation, a pruneDueError once a correct one has pruned
// the entries before a snapshot of this replica, or nil once the replica stops. ownChain is that of the node, which cause has stopped.
func (p *process) watchMembers(ownChain *verify.Chain, cause error) error {
	survey := pruneSurvey{dialer: p.network.dialer, ownChain: ownChain, chain: ownChain}
	var checkedIndex int64
	for {
		select {
		case <-p.ctx.Done():
			return nil
		case <-time.After(pruneCheckInterval):
		}
		firstIndex := survey.fetchCommonFirstIndex(p.ctx)
		if survey.chain.Generation() > ownChain.Generation() {
			return missedRecoveryError{survey.chain, cause}
		}
		if firstIndex <= checkedIndex {
			continue
		}
		checkedIndex = firstIndex
		size, err := p.node.FindPrunableSize(ownChain, firstIndex)
		if err != nil {
			p.logger.Warn("cannot find a snapshot to prune behind", "first_index", firstIndex, "error", err)
		}
		if size > p.fullDisk.prunedSize {
			return pruneDueError{size}
		}
	}
}
