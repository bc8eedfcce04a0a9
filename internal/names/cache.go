package names

import (
	"cmp"
	"slices"
	"time"
)

const (
	// A cached name is evicted once no lookup has used it for its idle timeout. In a full cache, absent
	// names that only one lookup has used go first, so a flood of unique misses does not displace the names in use.
	presentIdleTimeout = 10 * time.Minute
	absentIdleTimeout  = 30 * time.Second
	// maxCachedEndpoints bounds the endpoints of unwatched names, at about 300 bytes each. The largest name does not count, so that it can stay.
	maxCachedEndpoints = 50_000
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
	for _, query := range t.added {
		t.request.Add = append(t.request.Add, query.getSelector())
	}
	t.evicted, t.selectionID = map[*Record]bool{}, base.selectionID
	for _, record := range r.chooseEvictions(base, t.added, r.mustReduce) {
		t.request.Remove, t.evicted[record] = append(t.request.Remove, record.selector), true
	}
	if t.mirror {
		t.request.Add, t.request.Remove, t.request.Mirror = nil, nil, makeMirrorRequest(base.getMirrorBase())
	}
	if len(t.request.Add)+len(t.request.Remove) > 0 {
		t.selectionID = r.random.Uint64()
	}
	t.request.NextID, t.selection = t.selectionID, base.partial.Selection().Update(t.request.Add, t.request.Remove)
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

// listMisses returns the distinct uncached queries of the watches and waiters, oldest first.
func (r *Resolver) listMisses(v *view, maxCount int) (misses []Query) {
	seen := map[Query]bool{}
	addMiss := func(query Query) {
		query = query.normalize()
		if len(misses) < maxCount && v.records[query] == nil && !seen[query] {
			misses, seen[query] = append(misses, query), true
		}
	}
	for _, watch := range r.watches {
		addMiss(watch.query)
	}
	for _, waiter := range r.waiters {
		addMiss(waiter.query)
	}
	return misses
}

// chooseEvictions returns at most MaxChanges unwatched records: those that are idle, and then as
// many as the limits require to hold added.
func (r *Resolver) chooseEvictions(v *view, added []Query, isReduced bool) []*Record {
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
	candidates, endpointCount, maxLeafCount, anyIdle := make([]candidate, 0, len(v.subscribed)), 0, 0, false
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
			endpointCount, maxLeafCount = endpointCount+record.leafCount, max(maxLeafCount, record.leafCount)
			anyIdle = anyIdle || expiry <= now
		}
	}
	endpointCount -= maxLeafCount
	excess := len(v.subscribed) + len(added) - maxCachedNames
	if !anyIdle && excess <= 0 && endpointCount <= maxCachedEndpoints {
		return nil
	}
	slices.SortStableFunc(candidates, func(a, b candidate) int { return cmp.Compare(a.expiry, b.expiry) })
	var evicted []*Record
	maxIdleCount := len(candidates)
	if isReduced {
		maxIdleCount -= len(candidates) / reductionFactor
	}
	for _, next := range candidates[:min(len(candidates), MaxChanges)] {
		if (next.expiry > now || len(evicted) >= maxIdleCount) && len(evicted) >= excess && endpointCount <= maxCachedEndpoints {
			break
		}
		evicted = append(evicted, next.record)
		endpointCount -= next.record.leafCount
	}
	return evicted
}
