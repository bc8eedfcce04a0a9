package statesync

import (
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/schema"
)

const (
	// A reply of minLookaheadEntries that ends before the goal has the next maxLaterFetches ranges fetched.
	minLookaheadEntries, maxLaterFetches = 1024, 4
	// Above maxLookaheadTimeout the link is the limit, and concurrent fetches would only delay the first.
	maxLookaheadTimeout = 2 * time.Second
)

// A lookahead fetches the ranges after the one that is being replayed, from different sources. One source at a
// time delivers fewer entries than a storm adds. The end of a reply is unknown in advance, so the ranges overlap by
// about a quarter, and the catchUp's own fetch fills any gap. See journal/catch-up-in-a-storm.md.
type lookahead struct {
	// goal is that of fetches, which ascend by Start.
	goal    *schema.Head
	fetches []*laterFetch
	// source was asked last. The excluded ones have been late, or have sent an empty or a wrong reply.
	source   schema.MemberID
	excluded []schema.MemberID
}

type laterFetch struct {
	peermsg.FetchEntries
	source   schema.MemberID
	deadline time.Duration
	// reply is unverified, and nil until it arrives.
	reply *peermsg.Entries
}

// excludeSource also discards the fetches of source.
func (l *lookahead) excludeSource(source schema.MemberID) {
	if !slices.Contains(l.excluded, source) {
		l.excluded = append(l.excluded, source)
	}
	l.fetches = slices.DeleteFunc(l.fetches, func(f *laterFetch) bool { return f.source == source })
}

// getLookahead returns the lookahead of the current goal.
func (c *catchUp) getLookahead() *lookahead {
	if c.lookahead.goal != c.goal {
		c.lookahead = lookahead{goal: c.goal, source: c.source}
	}
	return &c.lookahead
}

// fetchLaterEntries takes the unverified reply that is replayed next.
func (c *catchUp) fetchLaterEntries(reply *peermsg.Entries) {
	l, now := c.getLookahead(), c.Scheduler.Now()
	timeout := c.timer.getTimeout(now)
	if len(reply.Entries) < minLookaheadEntries || reply.Goal != c.goal.Size || timeout > maxLookaheadTimeout {
		return
	}
	for len(l.fetches) < maxLaterFetches {
		start := reply.Start + int64(len(reply.Entries))
		if count := len(l.fetches); count > 0 {
			start = max(start, l.fetches[count-1].Start+int64(len(reply.Entries))*3/4)
		}
		sources := slices.DeleteFunc(c.listSourcesWithSize(start+1), func(id schema.MemberID) bool { return slices.Contains(l.excluded, id) })
		if start >= c.goal.Size || len(sources) == 0 {
			return
		}
		l.source = selectNextSource(sources, l.source)
		fetch := &laterFetch{FetchEntries: peermsg.FetchEntries{Start: start, Goal: c.goal.Size}, source: l.source, deadline: now + 2*timeout}
		l.fetches = append(l.fetches, fetch)
		c.Peers.Send(fetch.source, &fetch.FetchEntries)
	}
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
	if l.fetches[index].reply = reply; len(reply.Entries) == 0 {
		l.excludeSource(from)
	}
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
			l.excludeSource(fetch.source)
		case fetch.Start+int64(len(fetch.reply.Entries)) <= size:
			l.fetches = slices.Delete(l.fetches, 0, 1)
		default:
			l.fetches = slices.Delete(l.fetches, 0, 1)
			c.fetchLaterEntries(fetch.reply)
			c.replayEntries(fetch.source, fetch.reply, c.goal.Tree)
			return true
		}
	}
	return false
}
