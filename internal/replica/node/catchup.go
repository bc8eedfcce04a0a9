package node

import (
	"errors"
	"slices"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/log/ledger"
	"github.com/lomafreight/septet/internal/log/logstore"
	"github.com/lomafreight/septet/schema"
)

// maxReplayGap is the number of missing entries above which a snapshot is cheaper than replay.
const maxReplayGap = 500_000

// The catchUp fetches committed entries that consensus will not deliver, and replays them.
// Every reply is proven against a committed head before it is applied, so a source can only
// waste time; sources take turns, so a slow one wastes little.
//
// If the entries seem to be pruned, it also downloads a snapshot. Peers may lie about that, so it
// goes on asking for the entries, and whichever reaches the goal first ends the other.
type catchUp struct {
	*syncEnvironment
	replica catchUpReplica
	// goal stays fixed until it is reached, so that the committed head advances under load too.
	goal *schema.Head

	source  schema.MemberID
	request FetchEntries
	timer   fetchTimer
	// refusals has an element for each source that was asked for goal, which is true if it refused.
	refusals map[schema.MemberID]bool
	// The log has had stalledSize entries, and a goal above that, since stalledSince.
	stalledSize  int64
	stalledSince time.Duration

	downloader     snapshotDownloader
	installedCount uint64
}

// A catchUpReplica is the rest of the replica, as the catchUp sees it.
type catchUpReplica interface {
	getProgress() replicaProgress
	// appendFetched runs job, which appends to the ledger, off the loop, and then done.
	appendFetched(job func() ([]*ledger.Batch, error), done func(hasAppended bool))
	// observeInstall is called when a snapshot has replaced the state.
	observeInstall()
}

type replicaProgress struct {
	// size is that of the executed log, and target is the largest committed head known.
	size   int64
	target *schema.Head
	// mayAppend is false while a job owns the ledger, or while growth would hide a rollback.
	mayAppend, isNextSlotDecided bool
}

func newCatchUp(environment *syncEnvironment, replica catchUpReplica) *catchUp {
	return &catchUp{
		syncEnvironment: environment, replica: replica, refusals: map[schema.MemberID]bool{},
		downloader: snapshotDownloader{syncEnvironment: environment, class: sched.Urgent},
	}
}

// advance takes the next step toward the goal.
func (c *catchUp) advance() {
	progress, now := c.replica.getProgress(), c.scheduler.Now()
	isAtGoal := getHeadSize(c.goal) <= progress.size
	if isAtGoal {
		c.goal = progress.target
		clear(c.refusals)
		c.downloader.endDownload()
	}
	if isAtGoal || progress.size != c.stalledSize {
		c.stalledSize, c.stalledSince = progress.size, now
	}
	if getHeadSize(c.goal) <= progress.size || !progress.mayAppend {
		return
	}
	if fetched := c.downloader.takeSnapshot(); fetched != nil && fetched.head.Size > progress.size {
		c.installSnapshot(fetched)
		return
	}
	if c.ledger.NeedsSnapshot() || progress.target.Size-progress.size > maxReplayGap {
		c.requestSnapshot(progress)
		return
	}
	if progress.isNextSlotDecided || c.timer.isOutstanding(now) {
		return
	}
	sources := c.listSourcesWithSize(progress.size + 1)
	if len(sources) == 0 {
		return
	}
	if c.areEntriesUnavailable(sources) {
		c.requestSnapshot(progress)
	}
	c.source, c.request = selectNextSource(sources, c.source), FetchEntries{Start: progress.size, Goal: c.goal.Size}
	if _, wasAsked := c.refusals[c.source]; !wasAsked {
		c.refusals[c.source] = false
	}
	c.timer.recordRequest(now)
	c.peers.send(c.source, &c.request)
}

// areEntriesUnavailable reports whether each of sources has had a turn and more than f have refused.
// Fewer refusals suffice once the log has stalled, since no more sources may be left.
func (c *catchUp) areEntriesUnavailable(sources []schema.MemberID) bool {
	refusalCount := 0
	for _, source := range sources {
		hasRefused, wasAsked := c.refusals[source]
		if !wasAsked {
			return false
		}
		if hasRefused {
			refusalCount++
		}
	}
	return refusalCount > c.getMaxFaulty() || refusalCount > 0 && c.scheduler.Now()-c.stalledSince >= minStallTimeout
}

func (c *catchUp) receiveEntries(from schema.MemberID, reply *Entries) {
	if !c.timer.isRunning || from != c.source || reply.FetchEntries != c.request {
		return
	}
	c.timer.recordReply(c.scheduler.Now())
	goal, progress := c.goal, c.replica.getProgress()
	if reply.Goal == goal.Size && len(reply.Entries) == 0 {
		c.refusals[from] = slices.Contains(c.listSourcesWithSize(goal.Size), from)
		return // the next poll tries another source
	}
	// Consensus may have delivered some of the entries meanwhile.
	skipCount := progress.size - reply.Start
	if reply.Goal != goal.Size || !progress.mayAppend || skipCount >= int64(len(reply.Entries)) {
		c.advance()
		return
	}
	var proofErr error
	c.replica.appendFetched(func() ([]*ledger.Batch, error) {
		batches, err := c.ledger.Replay(reply.Entries[skipCount:], reply.Proof, goal.Tree)
		if errors.Is(err, ledger.ErrUnproven) {
			proofErr = err
			return nil, nil
		}
		return batches, err
	}, func(bool) { c.peers.reportSourceFault(from, proofErr) })
}

// requestSnapshot starts to download the current state, unless that is in progress. It starts
// again if the first sources to announce themselves have offered a state that the later ones lack.
func (c *catchUp) requestSnapshot(progress replicaProgress) {
	if c.downloader.isActive() && !c.downloader.isRefusedByLaterSources() {
		return
	}
	minSize := max(progress.size+1, c.ledger.GetMinSnapshotSize(), progress.target.Size-maxReplayGap/2)
	c.downloader.startDownload(c.listSourcesWithSize(minSize), &FetchSnapshot{}, func(offer *SnapshotPart) (bool, error) {
		if offer.Head.Size < minSize {
			return false, nil
		}
		return true, logstore.CheckEdge(tlog.Tree{N: offer.Head.Size, Hash: offer.Head.Root}, offer.Data)
	})
}

func (c *catchUp) installSnapshot(fetched *fetchedSnapshot) {
	c.replica.appendFetched(func() ([]*ledger.Batch, error) {
		machine, err := fetched.restorer.Finish()
		if err != nil {
			return nil, err
		}
		batches, err := c.ledger.Install(fetched.head, fetched.edge, machine)
		if errors.Is(err, ledger.ErrUnproven) {
			c.logger.Warn("cannot install a peer's snapshot", "size", fetched.head.Size, "error", err)
			return nil, nil
		}
		return batches, err
	}, func(hasAppended bool) {
		if hasAppended {
			c.logger.Info("installed a snapshot", "size", fetched.head.Size)
			c.goal = fetched.head
			c.installedCount++
			c.replica.observeInstall()
		}
	})
}
