package statesync

import (
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/schema"
)

const (
	// A reply of minLookaheadEntries that ends before the goal starts the lookahead.
	minLookaheadEntries = 1024
	// maxLaterFetches, of up to peermsg.MaxFetchBytes each, bounds its memory.
	maxLaterFetches = 24
	// A range is as long as repliesPerRange replies. Only its last reply overlaps with the next range.
	repliesPerRange = 3
	// maxFetchesPerSource keeps a source busy while its next fetch travels.
	maxFetchesPerSource = 2
	// minWindow fetches may be unanswered. Each prompt reply adds one, and each slow one takes one away, so a slow link is not flooded.
	minWindow = 4
	// Above maxLookaheadTimeout the link is the limit, and concurrent fetches would only delay the first.
	maxLookaheadTimeout = 2 * time.Second
	// exclusionDuration limits what a faulty source can delay, and what a correct one's hiccup costs.
	exclusionDuration = 10 * time.Second
)

// A lookahead fetches the entries after the reply that is being replayed, from all sources at once. One source at a time delivers
// fewer than a storm adds. A reply ends with a whole batch, so its length is unknown in advance. The lookahead therefore starts several
// ranges, and continues each from the end of its last reply, with the sources in turn. See journal/catch-up-in-a-storm.md.
type lookahead struct {
	// goal is that of fetches, which ascend by Start.
	goal    *schema.Head
	fetches []*laterFetch
	// replayed is the reply before fetches. Only its source and end are set.
	replayed laterFetch
	// rangeLength is 0 until a reply has had minLookaheadEntries.
	rangeLength int64
	// window bounds the unanswered fetches.
	window int
	// excludedUntil holds the sources that have been late, or have sent an empty or a wrong reply.
	excludedUntil map[schema.MemberID]time.Duration
}

type laterFetch struct {
	peermsg.FetchEntries
	source           schema.MemberID
	sentAt, deadline time.Duration
	// reply is unverified, and nil until it arrives. end is the index after its entries.
	reply *peermsg.Entries
	end   int64
}

// getLookahead returns the lookahead of the current goal.
func (c *catchUp) getLookahead() *lookahead {
	if c.lookahead.goal != c.goal || c.lookahead.excludedUntil == nil {
		c.lookahead = lookahead{goal: c.goal, window: minWindow, excludedUntil: map[schema.MemberID]time.Duration{}}
	}
	return &c.lookahead
}

// excludeSource also discards the later fetches of source.
func (c *catchUp) excludeSource(source schema.MemberID) {
	l := c.getLookahead()
	l.excludedUntil[source] = c.Scheduler.Now() + exclusionDuration
	l.fetches = slices.DeleteFunc(l.fetches, func(f *laterFetch) bool { return f.source == source })
}

// fetchLaterEntries takes the unverified reply of source that is replayed next.
func (c *catchUp) fetchLaterEntries(source schema.MemberID, reply *peermsg.Entries) {
	if reply.Goal != c.goal.Size {
		return
	}
	l, length := c.getLookahead(), int64(len(reply.Entries))
	l.replayed = laterFetch{source: source, end: reply.Start + length}
	if length >= minLookaheadEntries {
		l.rangeLength = repliesPerRange * length
	}
	c.fillLookahead()
}

// fillLookahead continues the ranges whose last reply has arrived, the earliest first, and then starts new ones.
func (c *catchUp) fillLookahead() {
	l, now := c.getLookahead(), c.Scheduler.Now()
	timeout := c.timer.getTimeout(now)
	if l.rangeLength == 0 || timeout > maxLookaheadTimeout {
		return
	}
	// The entries before start are fetched or expected. Unless isEndKnown, start is a guess.
	start, isEndKnown, previousSource := l.replayed.end, true, l.replayed.source
	for position := range maxLaterFetches {
		if position == len(l.fetches) || isEndKnown && start < l.fetches[position].Start {
			source, queuedCount := c.selectLaterSource(start, previousSource)
			if start >= c.goal.Size || source == 0 {
				break
			}
			fetch := &laterFetch{FetchEntries: peermsg.FetchEntries{Start: start, Goal: c.goal.Size}, source: source, sentAt: now}
			fetch.deadline = now + 2*timeout*time.Duration(1+queuedCount)
			l.fetches = slices.Insert(l.fetches, position, fetch)
			c.Peers.Send(source, &fetch.FetchEntries)
		}
		fetch := l.fetches[position]
		switch {
		case fetch.reply == nil:
			start = fetch.Start + l.rangeLength
		case !isEndKnown || fetch.end > start:
			start = fetch.end
		}
		isEndKnown, previousSource = fetch.reply != nil, fetch.source
	}
	l.fetches = slices.Delete(l.fetches, min(len(l.fetches), maxLaterFetches), len(l.fetches))
}

// selectLaterSource returns the source after previous that has room for a fetch from start, or 0, and its unanswered fetches.
func (c *catchUp) selectLaterSource(start int64, previous schema.MemberID) (source schema.MemberID, queuedCount int) {
	l, queuedCounts, unansweredCount := c.getLookahead(), map[schema.MemberID]int{}, 0
	for _, fetch := range l.fetches {
		if fetch.reply == nil {
			queuedCounts[fetch.source]++
			unansweredCount++
		}
	}
	sources := slices.DeleteFunc(c.listSourcesWithSize(start+1), func(id schema.MemberID) bool {
		return c.Scheduler.Now() < l.excludedUntil[id] || queuedCounts[id] >= maxFetchesPerSource
	})
	if len(sources) == 0 || unansweredCount >= l.window {
		return 0, 0
	}
	source = selectNextSource(sources, previous)
	return source, queuedCounts[source]
}

// receiveLaterEntries reports whether reply answers a fetch of the lookahead.
func (c *catchUp) receiveLaterEntries(from schema.MemberID, reply *peermsg.Entries) bool {
	l := c.getLookahead()
	index := slices.IndexFunc(l.fetches, func(f *laterFetch) bool {
		return f.source == from && f.FetchEntries == reply.FetchEntries && f.reply == nil
	})
	if index < 0 {
		return false
	}
	fetch := l.fetches[index]
	fetch.reply, fetch.end = reply, reply.Start+int64(len(reply.Entries))
	if c.Scheduler.Now()-fetch.sentAt <= (fetch.deadline-fetch.sentAt)*3/4 {
		l.window = min(l.window+1, maxLaterFetches/2)
	} else {
		l.window = max(l.window-1, minWindow)
	}
	byteCount := 0
	for _, entry := range reply.Entries {
		byteCount += len(entry)
	}
	if byteCount == 0 || byteCount > peermsg.MaxFetchBytes { // The catchUp's own fetch takes a batch of that length.
		c.excludeSource(from)
	}
	c.fillLookahead()
	c.continueCatchUp()
	return true
}

// continueLookahead reports whether it has started to replay the entries from index size on, or expects them in time.
func (c *catchUp) continueLookahead(size int64) bool {
	l := c.getLookahead()
	for len(l.fetches) > 0 && l.fetches[0].Start <= size {
		switch fetch := l.fetches[0]; {
		case fetch.reply == nil && c.Scheduler.Now() < fetch.deadline:
			return true
		case fetch.reply == nil:
			c.excludeSource(fetch.source)
		case fetch.end <= size:
			l.fetches = slices.Delete(l.fetches, 0, 1)
		default:
			l.fetches = slices.Delete(l.fetches, 0, 1)
			c.fetchLaterEntries(fetch.source, fetch.reply)
			c.replayEntries(fetch.source, fetch.reply, c.goal.Tree)
			return true
		}
	}
	return false
}
