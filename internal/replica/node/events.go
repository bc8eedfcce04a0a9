package node

import (
	"github.com/lomafreight/septet/internal/log/ledger"
	"github.com/lomafreight/septet/internal/replica/ordering"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

// This file routes the events that concern several components, in the order of a batch's life.

func (n *Node) handleVerified(sender schema.MemberID, isAccepted bool) {
	if !isAccepted {
		n.proposer.ReportInvalidRequest(sender)
	}
	n.consensus.RetryProposals()
}

func (n *Node) handleAccepted(batch *ordering.Batch) {
	n.executor.DiscardSuperseded(batch)
	n.proposer.ObserveProposal(batch)
	n.frontend.ObserveProposal(batch)
}

func (n *Node) handleDecided(batch *ordering.Batch) {
	n.proposer.ObserveDecision(batch)
	n.frontend.ObserveDecision(batch)
}

func (n *Node) handleExecuted(batch *ordering.Batch, executed *ledger.Batch) {
	n.consensus.ObserveExecution(batch, executed)
	n.proposer.ChargeWaste(batch, executed)
	n.frontend.ObserveExecution(executed, batch.Digests)
}

func (n *Node) handleAppended(batches []*ledger.Batch) {
	if n.stopOnError(n.recovery.StoreControl()) || n.stopOnError(n.recovery.ObserveBatches(batches)) {
		return
	}
	n.proposer.ObserveExecution(n.executor.GetSlot())
	n.signer.RecordBatches(batches)
	for _, batch := range batches {
		n.names.AddVersion(batch.View.LogSize(), batch.View.Names())
	}
	n.committer.AddBatches(batches)
	n.signer.ObserveAppend()
}

// handleControlConfirmed defers its work, since a confirmation may occur within an append or a commit.
func (n *Node) handleControlConfirmed() {
	n.scheduler.After(0, func() {
		n.committer.CosignPending()
		n.signer.ObserveAppend()
	})
}

// handleProgress runs whenever the replica may have become able to fetch or to vote.
func (n *Node) handleProgress() {
	n.recovery.Continue()
	n.syncer.ContinueCatchUp()
	n.consensus.Reconcile()
	n.updateBranchStatus()
}

func (n *Node) handleTarget(target *schema.Head) {
	n.consensus.SetCheckpoint(target)
	n.syncer.ContinueCatchUp()
}

// handleCommit makes the link of a boundary durable before any client sees its head.
func (n *Node) handleCommit(head *schema.Head, views []*state.View) {
	if n.stopOnError(n.recovery.ObserveCommit(n.committer.GetView())) {
		return
	}
	n.syncer.ObserveCommit(views)
	n.executor.ObserveCommit(head.Seal.Slot)
	n.publisher.ObserveCommit(head)
	if view := n.committer.GetView(); view.EndsEpoch() {
		err := n.mergeLinks([]schema.EpochLink{{Boundary: *head, Next: *view.Membership()}})
		if n.stopOnError(err) || n.failed {
			return
		}
	}
	if head.Seal.Generation == n.chain.Generation() && n.stopOnError(n.keys.ErasePrevious()) {
		return
	}
	n.proposer.ObserveCommit(&head.Seal)
	n.names.SetHead(head, n.committer.GetView().Names())
	n.revocations.SignCommitted()
	n.frontend.ObserveCommit(head)
	n.fleet.RecordCommit(head)
	n.renewer.RequestRun()
}
