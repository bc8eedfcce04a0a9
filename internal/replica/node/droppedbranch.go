package node

import (
	"errors"
	"sync/atomic"

	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/replica/commit"
)

// droppedBranchFileName marks a data directory whose log has contradicted a committed head. The replica still starts
// on it, since another recovery may truncate that log.
const droppedBranchFileName = "dropped-branch"

// A branchStatus says whether the log may be served to readers who ask no other replica.
type branchStatus struct {
	isDropped atomic.Bool
	// caughtUp is closed once a quorum's head has not contradicted the log.
	caughtUp   chan struct{}
	isCaughtUp bool
}

// IsOnDroppedBranch reports whether the log has contradicted a committed head, in this process or an
// earlier one. It is safe for concurrent use.
func (n *Node) IsOnDroppedBranch() bool { return n.branchStatus.isDropped.Load() }

// GetCatchUpSignal returns a channel that is closed once the replica has caught up with a quorum. It is safe for concurrent use.
func (n *Node) GetCatchUpSignal() <-chan struct{} { return n.branchStatus.caughtUp }

func (n *Node) loadBranchStatus() {
	n.branchStatus.caughtUp = make(chan struct{})
	n.branchStatus.isDropped.Store(disk.Exists(n.config.DataDirectory, droppedBranchFileName))
}

// stopAndMarkBranch is stopOnError, and first marks the data directory if failure is a contradiction.
func (n *Node) stopAndMarkBranch(failure error) bool {
	if !errors.Is(failure, commit.ErrContradictedLog) {
		return n.stopOnError(failure)
	}
	n.branchStatus.isDropped.Store(true)
	if err := disk.WriteFile(n.config.DataDirectory, droppedBranchFileName, []byte(failure.Error()+"\n"), 0o600); err != nil {
		n.logger.Warn("cannot mark the data directory as dropped", "error", err)
	}
	return n.stopOnError(failure)
}

// updateBranchStatus removes the mark once this process has a transport certificate, which a quorum has logged in its log.
func (n *Node) updateBranchStatus() {
	status := &n.branchStatus
	if !status.isCaughtUp && n.startup.isComplete() {
		status.isCaughtUp = true
		close(status.caughtUp)
	}
	if status.isDropped.Load() && n.renewer.HasCertificate() && !n.stopOnError(disk.RemoveIfExists(n.config.DataDirectory, droppedBranchFileName)) {
		status.isDropped.Store(false)
	}
}
