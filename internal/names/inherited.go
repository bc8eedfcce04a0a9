package names

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/lomafreight/septet/schema"
)

// A fresh sync closes the fallback, whose names the following refreshes then add, a few at a time. If another outage
// comes first, their old records answer stale lookups. Such a record is dropped before any view that can answer its
// query is published, so no query returns to it after a newer answer.

// These bound the fallback's names that one refresh adds, and their leaves, so that its reply stays short on a slow link.
// A name with more leaves is the only one of its refresh: the fallback has fetched it within replyTimeout.
const (
	maxInheritedPerSync       = 16
	maxInheritedLeavesPerSync = 96
)

// An inheritedRecord was cached by a closed fallback under head. It is idle at expiry.
type inheritedRecord struct {
	*Record
	head   *schema.Head
	expiry time.Duration
}

type inheritedRecords map[Query]inheritedRecord

func (r *Resolver) getInherited() inheritedRecords {
	if records := r.inherited.Load(); records != nil {
		return *records
	}
	return nil
}

// dropInherited drops the records that are idle, or for which isDropped holds.
func (r *Resolver) dropInherited(isDropped func(inheritedRecord) bool) {
	if records, now := r.getInherited(), r.config.Scheduler.Now(); len(records) > 0 {
		records = maps.Clone(records)
		maps.DeleteFunc(records, func(_ Query, record inheritedRecord) bool { return record.expiry <= now || isDropped(record) })
		r.inherited.Store(&records)
	}
}

func (v *view) canAnswer(record inheritedRecord) bool {
	return v.records[record.query] != nil || v.deriveRecord(record.query) != nil
}

// inheritFallbackRecords queues the names that the fallback caches for takeInheritedQueries, the latest expiry first.
func (r *Resolver) inheritFallbackRecords() {
	fallback := r.fallback.Load()
	if fallback == nil {
		return
	}
	cached := fallback.view.Load()
	for _, record := range cached.subscribed {
		expiry, _ := cached.rankRecord(record)
		r.inheritedQueue = append(r.inheritedQueue, inheritedRecord{record, cached.head, expiry})
	}
	slices.SortStableFunc(r.inheritedQueue, func(a, b inheritedRecord) int { return cmp.Compare(b.expiry, a.expiry) })
	r.inheritedQueue = r.inheritedQueue[:min(len(r.inheritedQueue), maxCachedNames)]
	records, current := inheritedRecords{}, r.view.Load()
	maps.Copy(records, r.getInherited())
	for _, record := range r.inheritedQueue {
		if record.head == cached.head && len(records) < maxCachedNames && !current.canAnswer(record) {
			records[record.query] = record
		}
	}
	r.inherited.Store(&records)
}

// takeInheritedQueries appends inherited queries that base lacks to added. Each is sent once, so none can make every sync time out.
func (r *Resolver) takeInheritedQueries(base *view, added []Query) []Query {
	maxCount, leafCount := min(len(added)+maxInheritedPerSync, maxAddedNames), 0
	for len(r.inheritedQueue) > 0 && len(added) < maxCount {
		next := r.inheritedQueue[0]
		if next.expiry > r.config.Scheduler.Now() && base.records[next.query] == nil && base.findPartialName(next.query) == nil && !slices.Contains(added, next.query) {
			if leafCount > 0 && leafCount+next.leafCount > maxInheritedLeavesPerSync {
				break
			}
			added, leafCount = append(added, next.query), leafCount+next.leafCount
		}
		r.inheritedQueue[0], r.inheritedQueue = inheritedRecord{}, r.inheritedQueue[1:]
	}
	return added
}
