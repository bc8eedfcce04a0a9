package statesync

import (
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/replica/peers"
	"github.com/lomafreight/septet/schema"
)

const (
	// The timeout of a fetch doubles, for slow links, while none succeeds.
	minFetchTimeout = 500 * time.Millisecond
	maxFetchTimeout = 16 * time.Second
	// fetchHedgeDelay is the age of a fetch at which a source with no other work duplicates it.
	fetchHedgeDelay = 200 * time.Millisecond
)

// listSourcesWithSize returns the sources that have announced at least minSize.
func (c *Config) listSourcesWithSize(minSize int64) (ids []schema.MemberID) {
	for _, source := range c.Peers.ListResponsiveMembers() {
		if source.Announced.Size >= minSize {
			ids = append(ids, source.ID)
		}
	}
	return ids
}

// selectNextSource returns the source whose turn follows that of previous. There must be one.
func selectNextSource(sources []schema.MemberID, previous schema.MemberID) schema.MemberID {
	return sources[max(0, slices.IndexFunc(sources, func(id schema.MemberID) bool { return id > previous }))]
}

func (c *Config) getMaxFaulty() int { return c.GetChain().Latest().MaxFaulty() }

// getCommonFirstIndex returns the index up to which more than f sources, and so a correct one, have
// pruned. The retained log starts at or after it.
func (c *Config) getCommonFirstIndex() int64 {
	var indexes []int64
	for _, source := range c.Peers.ListResponsiveMembers() {
		indexes = append(indexes, source.Announced.FirstIndex)
	}
	slices.Sort(indexes)
	if position := len(indexes) - 1 - c.getMaxFaulty(); position >= 0 {
		return indexes[position]
	}
	return 0
}

// findUnavailableEnd returns the index after the last missing bundle, if 1 to f sources have pruned that bundle, or else 0. A
// loss of data may have left at most f members that have pruned. The source may lie, so the entries before the result count as
// pruned only with an expiryProof.
func (c *Config) findUnavailableEnd() int64 {
	end := c.Ledger.Log.FindMissingEnd(c.Ledger.Log.Size())
	hasPruned := func(source *peers.Peer) bool { return source.Announced.FirstIndex >= end }
	if end <= c.getCommonFirstIndex() || !slices.ContainsFunc(c.Peers.ListResponsiveMembers(), hasPruned) {
		return 0
	}
	return end
}

// mayAbandon reports whether the expired entries before end, a result of findUnavailableEnd, may be given up. They must
// precede an admin recovery, and no member may store them. One that does not answer may, unless the admins accept its loss.
func (c *Config) mayAbandon(end int64) bool {
	if end == 0 || end > c.GetProgress().RecoveredSize {
		return false
	}
	for _, source := range c.Peers.ListResponsiveMembers() {
		if source.Announced.FirstIndex < end && source.Announced.MissingEnd != end {
			return false
		}
	}
	membership := c.GetChain().Latest()
	requiredCount := len(membership.Members)
	if _, view := c.GetCommitted(); view.AcceptsLogLoss() {
		requiredCount = membership.Quorum()
	}
	if c.Peers.IsMember() {
		requiredCount--
	}
	return len(c.Peers.ListResponsiveMembers()) >= requiredCount
}

// A fetchTimer times one request at a time.
type fetchTimer struct {
	isRunning      bool
	start, timeout time.Duration
}

// isOutstanding reports whether a reply is still expected, and backs off after a timeout.
func (f *fetchTimer) isOutstanding(now time.Duration) bool {
	if f.isRunning && now-f.start >= f.timeout {
		f.isRunning, f.timeout = false, min(2*f.timeout, maxFetchTimeout)
	}
	return f.isRunning
}

// getTimeout returns the timeout of the next request.
func (f *fetchTimer) getTimeout(now time.Duration) time.Duration {
	f.isOutstanding(now)
	return max(f.timeout, minFetchTimeout)
}

func (f *fetchTimer) recordRequest(now time.Duration) {
	f.isRunning, f.start, f.timeout = true, now, max(f.timeout, minFetchTimeout)
}

// recordReply halves the timeout if that leaves twice the time that the reply took.
func (f *fetchTimer) recordReply(now time.Duration) {
	f.isRunning = false
	if now-f.start < f.timeout/4 {
		f.timeout /= 2
	}
}
