package names

import (
	"cmp"
	"slices"
	"time"
)

const (
	// A cached name is evicted once no lookup has used it for its idle timeout. Absent names go
	// first, so a flood of unique misses does not displace the names in use.
	presentIdleTimeout = 10 * time.Minute
	absentIdleTimeout  = 30 * time.Second
	// maxCachedEndpoints bounds the endpoints of unwatched names, at about 450 bytes each.
	maxCachedEndpoints = 50_000
)

func (r *Record) getExpiry(maxIdleTime time.Duration) time.Duration {
	if len(r.Endpoints) == 0 {
		return time.Duration(r.usedAt.Load()) + min(absentIdleTimeout, maxIdleTime)
	}
	return time.Duration(r.usedAt.Load()) + maxIdleTime
}

// listMisses returns the distinct uncached queries of the watches and waiters, oldest first.
func (r *Resolver) listMisses(v *view, maxCount int) (misses []Query) {
	seen := map[Query]bool{}
	addMiss := func(query Query) {
		if query = query.normalize(); len(misses) < maxCount && v.records[query] == nil && !seen[query] {
			misses, seen[query] = append(misses, query), true
		}
	}
	for _, watch := range r.watches {
		addMiss(watch.query)
	}
	maxCount = min(maxCount, r.countFreeSlots(v))
	for _, waiter := range r.waiters {
		addMiss(waiter.query)
	}
	return misses
}

// chooseEvictions returns at most MaxChanges unwatched records: those that are idle, and then as
// many as the limits require if addedCount names are added.
func (r *Resolver) chooseEvictions(v *view, addedCount int, limits cacheLimits) []*Record {
	needed, now := map[Query]bool{}, r.config.Scheduler.Now()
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
	candidates, endpointCount, anyIdle := make([]candidate, 0, len(v.subscribed)), 0, false
	for _, record := range v.subscribed {
		if !needed[record.query] {
			expiry := record.getExpiry(limits.idleTime)
			candidates = append(candidates, candidate{record, expiry})
			endpointCount += len(record.Endpoints)
			anyIdle = anyIdle || expiry <= now
		}
	}
	excess := len(v.subscribed) + addedCount - limits.nameCount
	if !anyIdle && excess <= 0 && endpointCount <= maxCachedEndpoints {
		return nil
	}
	slices.SortStableFunc(candidates, func(a, b candidate) int { return cmp.Compare(a.expiry, b.expiry) })
	var evicted []*Record
	for _, next := range candidates[:min(len(candidates), MaxChanges)] {
		if next.expiry > now && len(evicted) >= excess && endpointCount <= maxCachedEndpoints {
			break
		}
		evicted = append(evicted, next.record)
		endpointCount -= len(next.record.Endpoints)
	}
	return evicted
}
