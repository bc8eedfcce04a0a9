package node

import (
	"errors"
	"time"

	"github.com/lomafreight/septet/internal/ledger"
	"github.com/lomafreight/septet/schema"
)

const (
	// A reply holds at most maxEntriesPerFetch entries and maxFetchBytes, which fit any one batch.
	maxEntriesPerFetch = 16384
	maxFetchBytes      = 3 << 20
	// A fetch goes to another peer after a timeout that doubles, for slow links, while none succeeds.
	minFetchTimeout = 500 * time.Millisecond
	maxFetchTimeout = 16 * time.Second
	// maxReplayGap is the number of missing entries above which a snapshot is cheaper than replay.
	maxReplayGap = 500_000
)

// The catchUp fetches committed entries that consensus will not deliver, and replays them.
// Every reply is proven against a committed head before it is applied, so a source can only
// waste time; sources take turns, so a slow one wastes little.
type catchUp struct {
	*Node
	// goal stays fixed until it is reached, so that the committed head advances under load too.
	goal  *schema.Head
	fetch fetch
	// refusalCount counts consecutive sources without the entries, which may have been pruned.
	refusalCount int
}

// A fetch is one outstanding request to one source.
type fetch struct {
	source schema.MemberID
	// deadline is zero if no request is outstanding.
	deadline, timeout time.Duration
}

// isOutstanding reports whether a reply is still expected, and backs off after a timeout.
func (f *fetch) isOutstanding(now time.Duration) bool {
	if f.deadline != 0 && now >= f.deadline {
		f.deadline, f.timeout = 0, min(2*f.timeout, maxFetchTimeout)
	}
	return f.deadline != 0
}

func (f *fetch) begin(source schema.MemberID, now time.Duration) {
	f.timeout = max(f.timeout, minFetchTimeout)
	f.source, f.deadline = source, now+f.timeout
}

// end reports whether a reply from source was expected.
func (f *fetch) end(source schema.MemberID) bool {
	if f.deadline == 0 || source != f.source {
		return false
	}
	f.deadline, f.timeout = 0, f.timeout/2
	return true
}

func (c *catchUp) advance() {
	size, now := c.executor.tree.Size, c.scheduler.Now()
	if getHeadSize(c.goal) <= size {
		c.goal = c.committer.target
	}
	if getHeadSize(c.goal) <= size || !c.startup.mayFetch() || c.executor.busy || c.fetch.isOutstanding(now) {
		return
	}
	if c.transfer.isActive() || c.ledger.NeedsSnapshot() || c.committer.target.Size-size > maxReplayGap || c.refusalCount >= len(c.peers.list) {
		c.refusalCount = 0
		c.transfer.advance()
		return
	}
	if c.executor.findDecided(c.executor.getSlot()+1) != nil {
		return
	}
	if source := c.peers.selectSource(c.fetch.source, size+1); source != nil {
		c.fetch.begin(source.ID, now)
		c.peers.send(source.ID, &FetchEntries{Start: size, Goal: c.goal.Size})
	}
}

func (c *catchUp) serveEntries(to *peer, request *FetchEntries) {
	c.peers.serve(to, func() Message {
		reply := &Entries{FetchEntries: *request}
		if entries, proof, err := c.ledger.ReadBatches(request.Start, request.Goal, maxEntriesPerFetch, maxFetchBytes); err == nil {
			reply.Entries, reply.Proof = entries, proof
		}
		return reply
	})
}

func (c *catchUp) receiveEntries(from *peer, reply *Entries) {
	goal := c.goal
	if reply.Goal != getHeadSize(goal) || !c.fetch.end(from.ID) {
		return
	}
	if len(reply.Entries) == 0 {
		if from.announced.Size >= goal.Size {
			c.refusalCount++
		}
		return // the next poll tries another source
	}
	// Consensus may have delivered some of the entries meanwhile.
	skipCount := c.executor.tree.Size - reply.Start
	if c.executor.busy || skipCount < 0 || skipCount >= int64(len(reply.Entries)) {
		c.advance()
		return
	}
	var proofErr error
	c.executor.modifyLedger(func() ([]*ledger.Batch, error) {
		batches, err := c.ledger.Replay(reply.Entries[skipCount:], reply.Proof, goal.Tree)
		if errors.Is(err, ledger.ErrUnproven) {
			proofErr = err
			return nil, nil
		}
		return batches, err
	}, func(batches []*ledger.Batch) {
		c.peers.reportFault(from, proofErr)
		if len(batches) > 0 {
			c.refusalCount = 0
			c.intake.observeReplay()
		}
	})
}
