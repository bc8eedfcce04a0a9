package node

import (
	"slices"

	"github.com/lomafreight/septet/internal/log/ledger"
	"github.com/lomafreight/septet/internal/replica/recovery"
	"github.com/lomafreight/septet/schema"
)

// isLostBy reports whether request gives up head, which may be nil, and the log lacks its entries.
func (a *adminRecovery) isLostBy(request *schema.Recovery, head *schema.Head) bool {
	if head == nil || !recovery.IsGivenUp(request, head) {
		return false
	}
	tree, err := a.Ledger.Log.TreeAt(head.Size)
	return err != nil || tree.Hash != head.Root
}

// isLost is isLostBy for any recovery whose epoch has not ended. Afterwards, the epoch chain refuses head.
func (a *adminRecovery) isLost(head *schema.Head) bool {
	return slices.ContainsFunc(a.store.Pending, func(r schema.RecoveryRecord) bool { return r.Link == nil && a.isLostBy(&r.Recovery, head) })
}

// discardLostHeads stops waiting for entries that an admin recovery has given up. It also runs at
// every start, since a crash may follow the write of the recovery's record.
func (n *Node) discardLostHeads() {
	if n.adminRecovery.isLost(ledger.GetLastBoundary(n.chain)) {
		n.chain = n.chain.Truncate(n.executor.GetSize())
		if n.stopOnError(n.ledger.SaveChain(n.chain)) {
			return
		}
		n.adoptChain()
	}
	if n.adminRecovery.isLost(n.committer.GetTarget()) {
		n.committer.DiscardTarget()
		n.handleTargetDropped(n.committer.GetHead())
	}
	n.consensus.DiscardLostCheckpoint()
}
