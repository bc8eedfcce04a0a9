package statesync

import (
	"slices"

	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/schema"
)

// A treeFetch asks one peer for the entries toward a decided tree. Such fetches run beside those
// for the goal and beside each other, so a peer that withholds its entries delays no other.
type treeFetch struct {
	tree    schema.Tree
	request peermsg.FetchEntries
	timer   fetchTimer
}

func (c *catchUp) fetchTree(source schema.MemberID, tree schema.Tree) {
	progress, now, fetch := c.GetProgress(), c.Scheduler.Now(), c.treeFetches[source]
	if tree.Size <= progress.Size || !progress.MayAppend || c.needsSnapshotFor(tree.Size, progress) || fetch.timer.isOutstanding(now) {
		return
	}
	fetch.tree, fetch.request = tree, peermsg.FetchEntries{Start: progress.Size, Goal: tree.Size}
	fetch.timer.recordRequest(now)
	c.treeFetches[source] = fetch
	c.Peers.Send(source, &fetch.request)
}

// receiveTreeEntries reports whether reply answers a fetchTree.
func (c *catchUp) receiveTreeEntries(from schema.MemberID, reply *peermsg.Entries) bool {
	fetch := c.treeFetches[from]
	if !fetch.timer.isRunning || reply.FetchEntries != fetch.request {
		return false
	}
	fetch.timer.recordReply(c.Scheduler.Now())
	c.treeFetches[from] = fetch
	if len(reply.Entries) > 0 {
		c.replayEntries(from, reply, fetch.tree)
	} else if slices.Contains(c.listSourcesWithSize(fetch.tree.Size), from) {
		c.refusals[from] = true
	}
	return true
}
