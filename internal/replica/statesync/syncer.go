package statesync

import (
	"fmt"
	"time"

	"github.com/lomafreight/septet/internal/log/ledger"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/replica/env"
	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/internal/replica/peers"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

// Config holds the inputs of a Syncer.
type Config struct {
	env.Env
	Peers interface {
		ListResponsiveMembers() []*peers.Peer
		IsMember() bool
		Send(to schema.MemberID, message peermsg.Message)
		SendEncoded(to schema.MemberID, payload []byte)
		ReportFault(id schema.MemberID, err error)
	}
	GetProgress func() Progress
	// AppendFetched runs job, which appends to the ledger, off the loop, and then done.
	AppendFetched func(job func() ([]*ledger.Batch, error), done func(hasAppended bool))
	// GetCommitted returns the committed head, which is nil before the first, and its state.
	GetCommitted func() (*schema.Head, *state.View)
	// IsBusy reports a backlog of requests, and HasWaitingClients any unanswered request or queued replies.
	IsBusy, HasWaitingClients func() bool
	// OnScrubPass is called after the last snapshot of each scrub pass.
	OnScrubPass func()
}

// Progress compares the executed log with the committed one.
type Progress struct {
	// Size is that of the executed log, and Target is the largest committed head known.
	Size   int64
	Target *schema.Head
	// LeafCount is that of the state at Size.
	LeafCount int
	// MayAppend is false while a job owns the ledger, or while growth would hide a rollback.
	MayAppend, IsNextSlotDecided bool
	// IsLearner is set from a loss of data until the signing key has rotated.
	IsLearner bool
	// MustKeepLog forbids a snapshot that would leave part of the log to the backfill.
	MustKeepLog bool
	// RecoveredSize is that of the log after the last admin recovery, or 0.
	RecoveredSize int64
	// MinReliableSize excludes the heads that a recovery before state version 4 may have dropped.
	MinReliableSize int64
}

// A Syncer fetches, serves and stores entries, tiles and snapshots.
type Syncer struct {
	config    Config
	server    *syncServer
	snapshots *snapshotMaintenance
	catchUp   *catchUp
	backfill  *backfill
}

// Init prepares the Syncer of a ledger that holds stored.
func (s *Syncer) Init(config Config, stored *ledger.Stored) {
	s.config = config
	s.server = newSyncServer(&s.config)
	s.snapshots = newSnapshotMaintenance(&s.config, stored)
	s.catchUp = newCatchUp(&s.config, s.snapshots.requireSnapshot)
	s.backfill = newBackfill(&s.config, s.snapshots.repair.getFirstRequiredIndex)
}

// Receive handles a peer's fetch or reply. Any other message is an error.
func (s *Syncer) Receive(from schema.MemberID, message peermsg.Message) error {
	switch message := message.(type) {
	case *peermsg.FetchEntries:
		s.server.serveEntries(from, message)
	case *peermsg.Entries:
		s.catchUp.receiveEntries(from, message)
	case *peermsg.FetchSnapshot:
		s.server.serveSnapshot(from, message)
	case *peermsg.FetchStoredSnapshot:
		s.server.offerStoredSnapshot(from, message)
	case *peermsg.SnapshotPart:
		// An offer goes to the download that asked for it, and a chunk to both.
		if !message.IsStored {
			s.catchUp.downloader.receivePart(from, message)
		}
		if message.IsStored || message.Size > 0 {
			s.snapshots.repair.downloader.receivePart(from, message)
		}
	case *peermsg.FetchTiles:
		s.server.serveTiles(from, message)
	case *peermsg.Tiles:
		s.backfill.receiveTiles(from, message)
	default:
		return fmt.Errorf("unexpected message %T", message)
	}
	return nil
}

// ContinueCatchUp takes the next step toward the committed head. Call it when the Progress has changed.
func (s *Syncer) ContinueCatchUp() { s.catchUp.continueCatchUp() }

// GetGoal returns the head against which fetched entries are proven, or nil.
func (s *Syncer) GetGoal() *schema.Head { return s.catchUp.goal }

// IsGoalUnconfirmed reports whether the log is behind a goal whose entries no correct peer may hold.
func (s *Syncer) IsGoalUnconfirmed() bool { return s.catchUp.isGoalUnconfirmed() }

// FetchTreeFrom asks source for the next entries toward a tree that consensus has decided.
func (s *Syncer) FetchTreeFrom(source schema.MemberID, tree schema.Tree) {
	s.catchUp.fetchTree(source, tree)
}

// FetchTree is FetchTreeFrom for each responsive member of the latest generation.
func (s *Syncer) FetchTree(tree schema.Tree) {
	for _, source := range s.config.Peers.ListResponsiveMembers() {
		if source.Announced.Generation == s.config.GetChain().Generation() {
			s.catchUp.fetchTree(source.ID, tree)
		}
	}
}

// ReplaceGoal replaces a goal that an admin recovery has dropped.
func (s *Syncer) ReplaceGoal(goal *schema.Head) { s.catchUp.goal = goal }

// ContinueFetches starts the fetches that are due, and repeats those that have timed out.
func (s *Syncer) ContinueFetches() {
	s.catchUp.downloader.continueDownload()
	s.catchUp.continueCatchUp()
	s.backfill.requestTiles()
}

// RepairSnapshots takes the next step toward a missing snapshot of a past state.
func (s *Syncer) RepairSnapshots() { s.snapshots.repairSnapshots() }

// UpdateThrottle slows a snapshot that is being saved, if a backlog would now postpone it.
func (s *Syncer) UpdateThrottle() { s.snapshots.updateThrottle() }

// MaintainSnapshots saves, prunes or scrubs, whichever is due.
func (s *Syncer) MaintainSnapshots() { s.snapshots.maintainSnapshots() }

// ReleaseIdleOffers releases the states that peers have stopped fetching.
func (s *Syncer) ReleaseIdleOffers() { s.server.releaseIdleOffers() }

// ObserveCommit takes the states of the batches that have become committed, in order.
func (s *Syncer) ObserveCommit(views []*state.View) {
	for _, view := range views {
		s.server.observeCommit(view)
	}
}

// EnqueueReply sends what buildReply returns off the loop, within the serving rate of the peer.
func (s *Syncer) EnqueueReply(to schema.MemberID, buildReply func() peermsg.Message) {
	s.server.enqueueReply(to, buildReply)
}

// MeasureBackfillStall returns how long the backfill has lacked tiles without storing one.
func (s *Syncer) MeasureBackfillStall() time.Duration {
	return s.config.Scheduler.Now() - s.backfill.lastProgress
}

// LacksUnexpiredTiles reports whether a hash is missing, or an entry that is not proven to have expired.
func (s *Syncer) LacksUnexpiredTiles() bool {
	return !s.config.Ledger.Log.IsCompleteFrom(s.snapshots.expiredEnd)
}

// GetBackfillStatus returns nil if the ledger holds the retained log.
func (s *Syncer) GetBackfillStatus() *protocol.BackfillStatus {
	stored := s.config.Ledger
	if stored.HoldsRetainedLog() {
		return nil
	}
	return &protocol.BackfillStatus{
		StoredTiles: s.backfill.storedCount, MissingTiles: stored.Log.Stats().MissingTileCount,
		LacksSnapshot: stored.NeedsSnapshot() || !stored.HasReplayStart(),
	}
}

// CountSnapshots returns how many fetched snapshots were of the current state, and of past states.
func (s *Syncer) CountSnapshots() (installedCount, repairedCount uint64) {
	return s.catchUp.installedCount, s.snapshots.repairedCount
}
