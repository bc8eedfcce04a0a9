package node

import (
	"time"

	"github.com/lomafreight/septet/internal/log/ledger"
	"github.com/lomafreight/septet/internal/net/health"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/net/transport"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

// lostLogTimeout is how long a backfill must fail before the missing part of the log counts as lost.
const lostLogTimeout = time.Minute

// openStateSync creates the components that fetch, serve and store the log.
func (n *Node) openStateSync(stored *ledger.Stored) {
	adapter := syncAdapter{n}
	environment := &syncEnvironment{scheduler: n.scheduler, logger: n.logger, ledger: n.ledger, peers: adapter, getChain: n.Chain}
	n.syncServer = newSyncServer(environment, adapter)
	n.snapshots = newSnapshotMaintenance(environment, adapter, stored)
	n.catchUp = newCatchUp(environment, adapter)
	n.backfill = newBackfill(environment, n.snapshots.repair.getFirstRequiredIndex)
}

func (n *Node) pollStateSync() {
	n.catchUp.downloader.continueDownload()
	n.catchUp.advance()
	n.backfill.requestTiles()
	if n.startup.isComplete() {
		n.snapshots.repairSnapshots()
	}
}

// receiveSnapshotPart passes an offer to the download that asked for it, and a chunk to both.
func (n *Node) receiveSnapshotPart(from schema.MemberID, part *SnapshotPart) {
	if !part.IsStored {
		n.catchUp.downloader.receivePart(from, part)
	}
	if part.IsStored || part.Size > 0 {
		n.snapshots.repair.downloader.receivePart(from, part)
	}
}

// mayAdvanceCeremony is false on a member of a pending membership that lacks the retained log. The
// ceremony needs each of them, so the membership activates only once they all hold the log.
func (n *Node) mayAdvanceCeremony() bool {
	pending := schema.Membership{Members: n.committer.view.PendingMembers()}
	return pending.ByID(n.peers.self) == nil || n.ledger.HoldsRetainedLog() || n.isLogLost()
}

// isLogLost reports whether a quorum of members lack part of the log and no peer supplies any more
// of it. Such a cluster must still be able to replace its members.
func (n *Node) isLogLost() bool {
	assessment, lackingCount := n.assessHealth(), 0
	for _, member := range assessment.Members {
		if member.Impairments&health.LacksLog != 0 {
			lackingCount++
		}
	}
	return lackingCount >= assessment.Quorum && n.scheduler.Now()-n.backfill.lastProgress >= lostLogTimeout
}

// getBackfillStatus returns nil if the ledger holds the retained log.
func (n *Node) getBackfillStatus() *protocol.BackfillStatus {
	if n.ledger.HoldsRetainedLog() {
		return nil
	}
	return &protocol.BackfillStatus{
		StoredTiles: n.backfill.storedCount, MissingTiles: n.ledger.Log.Stats().MissingTileCount,
		LacksSnapshot: n.ledger.NeedsSnapshot() || !n.ledger.HasReplayStart(),
	}
}

// A syncAdapter implements the interfaces through which those components reach the rest of the Node.
type syncAdapter struct{ node *Node }

func (a syncAdapter) listSources() (sources []fetchSource) {
	for _, other := range a.node.peers.list {
		if a.node.peers.isResponsive(other) && a.node.chain.Latest().ByID(other.ID) != nil {
			sources = append(sources, fetchSource{id: other.ID, firstIndex: other.announced.FirstIndex, size: other.announced.Size})
		}
	}
	return sources
}

func (a syncAdapter) send(to schema.MemberID, message Message) { a.node.peers.send(to, message) }

func (a syncAdapter) sendBulk(to schema.MemberID, payload []byte) {
	a.node.config.Network.Send(to, transport.LaneBulk, payload)
}

func (a syncAdapter) reportSourceFault(culprit schema.MemberID, err error) {
	a.node.peers.reportFault(a.node.peers.find(culprit), err)
}

func (a syncAdapter) getProgress() replicaProgress {
	executor := &a.node.executor
	return replicaProgress{
		size: executor.tree.Size, target: a.node.committer.target, mayAppend: a.node.startup.mayFetch() && !executor.busy,
		isNextSlotDecided: executor.findDecided(executor.getSlot()+1) != nil,
	}
}

func (a syncAdapter) appendFetched(job func() ([]*ledger.Batch, error), done func(hasAppended bool)) {
	a.node.executor.modifyLedger(job, func(batches []*ledger.Batch) {
		done(len(batches) > 0)
		if len(batches) > 0 {
			a.node.intake.observeReplay()
		}
	})
}

func (a syncAdapter) observeInstall() { a.node.snapshots.requireSnapshot() }

func (a syncAdapter) getCommitted() (*schema.Head, *state.View) {
	return a.node.committer.head, a.node.committer.view
}

func (a syncAdapter) isBusy() bool { return a.node.intake.isBusy() }

func (a syncAdapter) isCongested() bool { return a.node.config.Network.IsCongested() }

func (a syncAdapter) finishScrubPass() { a.node.diskMaintenance.scrubSmallFiles() }

func (a syncAdapter) stopOnError(err error) bool { return !a.node.succeeded(err) }
