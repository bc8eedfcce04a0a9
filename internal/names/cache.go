package names

import (
	"cmp"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/names/delta"
)

const (
	// A cached name is evicted once no lookup has used it for its idle timeout. In a full cache, absent
	// names that only one lookup has used go first, so a flood of unique misses does not displace the names in use.
	presentIdleTimeout = 10 * time.Minute
	absentIdleTimeout  = 30 * time.Second
	// maxCachedEndpoints bounds the endpoints of unwatched names, at about 300 bytes each, and maxCachedChunks the leaves with
	// their labels, at up to 700. The largest name of each kind does not count, so that it can stay.
	maxCachedEndpoints, maxCachedChunks = 50_000, 200_000
	// Every cached name lengthens every delta. A reduced sync keeps one name in reductionFactor, and all that
	// were used within minIdleTime.
	reductionFactor, minIdleTime = 4, maxRefreshInterval
	// A sync is slow above minSlowLatency, and its reply can be the cause above minLargeReplyLength.
	minSlowLatency, minLargeReplyLength = maxRefreshInterval / 2, 4 << 10
	maxCachedNames, maxAddedNames       = MaxSelectors - 1, MaxChanges - 1
)

// isLinkTooSlow reports whether the host's link needs so long for reply that only fewer names keep the resolver fresh.
func (e *exchange) isLinkTooSlow(reply *update, latency time.Duration) bool {
	return reply.refreshInterval < minDelayedInterval && latency > minSlowLatency && reply.replyLength > minLargeReplyLength &&
		len(e.added) < len(e.base.subscribed)
}

// planTransition completes t with its evictions and its request.
func (r *Resolver) planTransition(t transition) *transition {
	base := t.base
	t.request = SyncRequest{IsRelayTier: t.isForRelay, HeldID: base.selectionID}
	t.request.Preimage, t.request.HeldOffsets = t.preimage, base.partial.GetOffsets()
	if base.head != nil {
		t.request.Size, t.request.LogRoot, t.request.NameRoot = base.head.Size, base.head.Root, base.head.Seal.NameRoot
	}
	t.held, t.evicted = base.partial.Selection(), map[*Record]bool{}
	if r.needsRestart(&t) {
		r.planRestart(&t)
	}
	if !t.isRestart && !t.mirror {
		r.planPartialNames(&t)
	}
	for _, query := range t.added {
		t.request.Add = append(t.request.Add, query.getSelector())
	}
	if !t.isRestart {
		for _, record := range r.chooseEvictions(&t) {
			t.request.Remove, t.evicted[record] = append(t.request.Remove, record.selector), true
		}
		t.updatePartialSelectors()
	}
	if t.mirror {
		r.planMirrorRequest(&t)
	}
	if t.selectionID = t.request.HeldID; len(t.request.Add)+len(t.request.Remove) > 0 {
		t.selectionID = r.random.Uint64()
	}
	t.request.NextID, t.selection = t.selectionID, t.held.Update(t.request.Add, t.request.Remove)
	return &t
}

// rankRecord returns the time at which record is idle, and whether a full cache evicts it before all others.
// An absent record that is part of the answer for an existing name has the rank of a present one.
func (v *view) rankRecord(record *Record) (expiry time.Duration, isExpendable bool) {
	usedAt, query := time.Duration(record.usedAt.Load()), record.query
	if record.leafCount > 0 || query.Datacenter != "" || query == DualStackQuery {
		return usedAt + presentIdleTimeout, false
	}
	if complement := v.records[query.getComplement()]; complement != nil && complement.leafCount > 0 {
		return usedAt + presentIdleTimeout, false
	}
	return usedAt + absentIdleTimeout, usedAt-record.addedAt < RefreshInterval
}

// listMisses returns the distinct uncached queries of the watches and waiters, oldest first. Each kind gets half of maxCount if it needs that.
func (r *Resolver) listMisses(v *view, maxCount int) (misses []Query) {
	seen := map[Query]bool{}
	addMiss := func(query Query) {
		query = query.normalize()
		if len(misses) < maxCount && v.records[query] == nil && !seen[query] && (!query.All || len(v.partialNames) < maxPartialNames && v.findPartialName(query) == nil) {
			misses, seen[query] = append(misses, query), true
		}
	}
	watches := r.watches
	for ; len(watches) > 0 && len(misses) <= maxCount/2; watches = watches[1:] {
		addMiss(watches[0].query)
	}
	for _, waiter := range r.waiters {
		addMiss(waiter.query)
	}
	for _, watch := range watches {
		addMiss(watch.query)
	}
	return misses
}

// chooseEvictions returns as many unwatched records as t can remove: those that are idle, and then as
// many as the limits require to hold its additions.
func (r *Resolver) chooseEvictions(t *transition) []*Record {
	v, added, isReduced := t.base, t.added, r.mustReduce
	partialSelectors := listPartialSelectors(t.partialNames)
	isKept := func(selector delta.Selector) bool { return slices.Contains(partialSelectors, selector) }
	maxCount := MaxChanges - len(slices.DeleteFunc(listPartialSelectors(v.partialNames), isKept))
	needed, isAdded, now := map[Query]bool{}, map[Query]bool{}, r.config.Scheduler.Now()
	for _, query := range added { // Its lookup needs both records under one head.
		needed[query.getComplement()], isAdded[query] = true, true
	}
	for _, watch := range r.watches {
		needed[watch.query.normalize()] = true
	}
	for _, waiter := range r.waiters {
		if record := v.records[waiter.query.normalize()]; record != nil {
			record.markUsed(now)
		}
	}
	type candidate struct {
		record *Record
		expiry time.Duration
	}
	candidates, anyIdle := make([]candidate, 0, len(v.subscribed)), false
	endpoints, chunks := leafBudget{limit: maxCachedEndpoints}, leafBudget{limit: maxCachedChunks}
	getBudget := func(record *Record) *leafBudget {
		if record.query.Details {
			return &chunks
		}
		return &endpoints
	}
	for _, record := range v.subscribed {
		// The withdrawn endpoints of a service are also the second record of each of its absent ports and tags.
		if !needed[record.query] && (record.leafCount > 0 || !isAdded[record.query.getWithdrawnQuery()]) {
			expiry, isExpendable := v.rankRecord(record)
			if isReduced {
				expiry = time.Duration(record.usedAt.Load()) + minIdleTime
			} else if isExpendable && expiry > now {
				expiry = now + 1 // after the idle records, in order of addition
			}
			candidates = append(candidates, candidate{record, expiry})
			getBudget(record).addName(record.leafCount)
			anyIdle = anyIdle || expiry <= now
		}
	}
	excess := len(v.subscribed) + len(added) + len(partialSelectors) - maxCachedNames
	if !anyIdle && excess <= 0 && !endpoints.isExceeded() && !chunks.isExceeded() {
		return nil
	}
	slices.SortStableFunc(candidates, func(a, b candidate) int { return cmp.Compare(a.expiry, b.expiry) })
	var evicted []*Record
	maxIdleCount := len(candidates)
	if isReduced {
		maxIdleCount -= len(candidates) / reductionFactor
	}
	for _, next := range candidates {
		budget := getBudget(next.record)
		if len(evicted) < maxCount && (next.expiry <= now && len(evicted) < maxIdleCount || len(evicted) < excess || budget.isExceeded()) {
			evicted = append(evicted, next.record)
			budget.leafCount -= next.record.leafCount
		}
	}
	return evicted
}

// A leafBudget counts the leaves of one kind of names.
type leafBudget struct{ limit, leafCount, largestCount int }

func (b *leafBudget) addName(leafCount int) {
	b.leafCount, b.largestCount = b.leafCount+leafCount, max(b.largestCount, leafCount)
}

func (b *leafBudget) isExceeded() bool { return b.leafCount-b.largestCount > b.limit }
