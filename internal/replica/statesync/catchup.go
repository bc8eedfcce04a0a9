package statesync

import (
	"errors"
	"slices"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/log/ledger"
	"github.com/lomafreight/septet/internal/log/logstore"
	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/schema"
)

// A snapshot is cheaper than replay above maxReplayGap missing entries, or above one for every leavesPerGapEntry leaves of a large state.
const maxReplayGap, leavesPerGapEntry = 500_000, 2

// The catchUp fetches committed entries that consensus will not deliver, and replays them.
// Every reply is proven against a committed head before it is applied, so a source can only
// waste time; sources take turns, so a slow one wastes little.
//
// If the entries seem to be pruned, it also downloads a snapshot. Peers may lie about that, so it
// goes on asking for the entries, and whichever reaches the goal first ends the other.
type catchUp struct {
	*Config
	// onInstall is called when a snapshot has replaced the state.
	onInstall func()
	// goal stays fixed until it is reached, so that the committed head advances under load too.
	goal        *schema.Head
	goalSince   time.Duration
	treeFetches map[schema.MemberID]treeFetch

	source    schema.MemberID
	request   peermsg.FetchEntries
	timer     fetchTimer
	lookahead lookahead
	// refusals has an element for each source that was asked for goal, which is true if it refused.
	refusals map[schema.MemberID]bool
	// The log has had stalledSize entries, and a goal above that, since stalledSince.
	stalledSize  int64
	stalledSince time.Duration

	downloader     snapshotDownloader
	installedCount uint64
}

func newCatchUp(config *Config, onInstall func()) *catchUp {
	return &catchUp{
		Config: config, onInstall: onInstall, refusals: map[schema.MemberID]bool{}, treeFetches: map[schema.MemberID]treeFetch{},
		downloader: snapshotDownloader{Config: config, class: sched.Urgent},
	}
}

// continueCatchUp takes the next step toward the goal.
func (c *catchUp) continueCatchUp() {
	progress, now := c.GetProgress(), c.Scheduler.Now()
	isAtGoal := ledger.GetHeadSize(c.goal) <= progress.Size || c.goal.Size < min(progress.MinReliableSize, ledger.GetHeadSize(progress.Target))
	if isAtGoal {
		c.goal, c.goalSince = progress.Target, now
		clear(c.refusals)
		c.downloader.endDownload()
	} else if boundary := c.findKeptBoundary(c.goal.Seal.Epoch); boundary != nil {
		c.goal = boundary // a recovery before state version 4 may have dropped any other head of an ended epoch
	}
	if isAtGoal || progress.Size != c.stalledSize {
		c.stalledSize, c.stalledSince = progress.Size, now
	}
	if ledger.GetHeadSize(c.goal) <= progress.Size || !progress.MayAppend {
		return
	}
	if fetched := c.downloader.takeSnapshot(); fetched != nil && fetched.head.Size > progress.Size && !progress.forbidsSnapshot(fetched.head) {
		c.installSnapshot(fetched)
		return
	}
	if c.needsSnapshotFor(progress.Target.Size, progress) {
		c.requestSnapshot(progress)
		return
	}
	if progress.IsNextSlotDecided || c.continueLookahead(progress.Size) || c.timer.isOutstanding(now) {
		return
	}
	sources := c.listSourcesWithSize(progress.Size + 1)
	if len(sources) == 0 {
		return
	}
	if c.areEntriesUnavailable(sources) {
		c.requestSnapshot(progress)
	}
	c.source, c.request = selectNextSource(sources, c.source), peermsg.FetchEntries{Start: progress.Size, Goal: c.goal.Size}
	if _, wasAsked := c.refusals[c.source]; !wasAsked {
		c.refusals[c.source] = false
	}
	c.timer.recordRequest(now)
	c.Peers.Send(c.source, &c.request)
}

// findKeptBoundary returns the head that has ended epoch, or nil if there is none or a recovery has dropped it.
func (c *catchUp) findKeptBoundary(epoch uint64) *schema.Head {
	links := c.GetChain().LinksFrom(epoch)
	if len(links) == 0 || links[0].Recovery != nil || c.GetChain().FindDroppingRecovery(epoch, links[0].Boundary.Size) != nil {
		return nil
	}
	return &links[0].Boundary
}

func (c *catchUp) needsSnapshotFor(size int64, progress Progress) bool {
	return c.Ledger.NeedsSnapshot() || size-progress.Size > int64(max(maxReplayGap, progress.LeafCount/leavesPerGapEntry)) && c.maySkipEntries(progress)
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
	return refusalCount > c.getMaxFaulty() || refusalCount > 0 && c.Scheduler.Now()-c.stalledSince >= minStallTimeout
}

func (c *catchUp) receiveEntries(from schema.MemberID, reply *peermsg.Entries) {
	if c.receiveTreeEntries(from, reply) || c.receiveLaterEntries(from, reply) {
		return
	}
	if !c.timer.isRunning || from != c.source || reply.FetchEntries != c.request {
		return
	}
	c.timer.recordReply(c.Scheduler.Now())
	if reply.Goal == ledger.GetHeadSize(c.goal) && len(reply.Entries) == 0 {
		c.refusals[from] = c.refusals[from] || slices.Contains(c.listSourcesWithSize(c.goal.Size), from)
		return // the next poll tries another source
	}
	if c.goal != nil {
		c.fetchLaterEntries(from, reply)
		c.replayEntries(from, reply, c.goal.Tree)
	}
}

// replayEntries appends the entries of reply that the log lacks, if they are proven against goal.
func (c *catchUp) replayEntries(from schema.MemberID, reply *peermsg.Entries, goal schema.Tree) {
	progress := c.GetProgress()
	// Consensus may have delivered some of the entries meanwhile.
	skipCount := progress.Size - reply.Start
	if reply.Goal != goal.Size || !progress.MayAppend || skipCount >= int64(len(reply.Entries)) {
		c.continueCatchUp()
		return
	}
	var proofErr error
	c.AppendFetched(func() ([]*ledger.Batch, error) {
		batches, err := c.Ledger.Replay(reply.Entries[skipCount:], reply.Proof, goal)
		if errors.Is(err, ledger.ErrUnproven) {
			proofErr = err
			return nil, nil
		}
		return batches, err
	}, func(bool) {
		if c.Peers.ReportFault(from, proofErr); proofErr != nil {
			c.excludeSource(from)
		}
	})
}

// forbidsSnapshot reports whether the snapshot at head would skip a bundle that the replica must hold.
// A snapshot comes with the entries of its own bundle.
func (p Progress) forbidsSnapshot(head *schema.Head) bool {
	return p.MustKeepLog && head.Size/logstore.TileWidth > p.Size/logstore.TileWidth
}

// requestSnapshot starts to download the current state, unless that is in progress. It starts
// again if the first sources to announce themselves have offered a state that the later ones lack.
func (c *catchUp) requestSnapshot(progress Progress) {
	if !c.maySkipEntries(progress) || progress.forbidsSnapshot(progress.Target) || c.downloader.isActive() && !c.downloader.isRefusedByLaterSources() {
		return
	}
	minSize := max(progress.Size+1, c.Ledger.GetMinSnapshotSize(), progress.MinReliableSize)
	recentSize := max(progress.Target.Size-maxReplayGap/2, ledger.GetHeadSize(c.GetChain().GetLastBoundary()))
	if !c.isSizeUnconfirmed(max(recentSize, c.goal.Size)) {
		minSize = max(minSize, recentSize)
	}
	c.downloader.startDownload(c.listSourcesWithSize(minSize), &peermsg.FetchSnapshot{}, func(offer *peermsg.SnapshotPart) (bool, error) {
		if offer.Head.Size < minSize {
			return false, nil
		}
		return true, logstore.CheckEdge(tlog.Tree{N: offer.Head.Size, Hash: offer.Head.Root}, offer.Data)
	})
}

func (c *catchUp) installSnapshot(fetched *fetchedSnapshot) {
	c.AppendFetched(func() ([]*ledger.Batch, error) {
		machine, err := fetched.restorer.Finish()
		if err != nil {
			return nil, err
		}
		batches, err := c.Ledger.Install(fetched.head, fetched.edge, machine)
		if errors.Is(err, ledger.ErrUnproven) {
			c.Logger.Warn("cannot install a peer's snapshot", "size", fetched.head.Size, "error", err)
			return nil, nil
		}
		return batches, err
	}, func(hasAppended bool) {
		if hasAppended {
			c.Logger.Info("installed a snapshot", "size", fetched.head.Size)
			c.goal = fetched.head
			c.installedCount++
			c.onInstall()
		}
	})
}
