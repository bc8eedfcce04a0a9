package state

import (
	"bytes"
	"container/heap"
	"math"
	"time"

	"github.com/lomafreight/septet/internal/trie"
	"github.com/lomafreight/septet/schema"
)

const noDeadline time.Duration = math.MaxInt64

// The indexes find records by deadline and by host. They are outside the sealed state, and may
// hold stale elements: each use checks the record. So additions need no rollback.
type indexes struct {
	// timers has, for each record that expires, an element at or before its deadline. Extending a
	// lease does not move it.
	timers timerHeap
	// owned has the keys of the instances of each host.
	owned map[string]map[trie.Key]struct{}

	// authors caches the record of each key in the role of a host, and grants that of each group.
	// Both are exact: the functions that store those records update them, and a rollback clears them.
	authors map[schema.PublicKey]*host
	grants  map[string]*parsedGrant
	// prefetchKeys is the buffer of prefetchRecords.
	prefetchKeys [2 * prefetchCount]trie.Key

	// popped and released are the removals of the current transaction.
	popped   []timer
	released []ownership
}

type timer struct {
	deadline time.Duration
	key      trie.Key
}

type ownership struct {
	host     string
	instance trie.Key
}

func newIndexes() *indexes {
	return &indexes{owned: map[string]map[trie.Key]struct{}{}, authors: map[schema.PublicKey]*host{}, grants: map[string]*parsedGrant{}}
}

// findAuthor returns the cached record of the host with key, or nil. X is nil in a dry run.
func (x *indexes) findAuthor(key schema.PublicKey) *host {
	if x == nil {
		return nil
	}
	return x.authors[key]
}

// addAuthor caches a copy of record, which the principal of key names. X is nil in a dry run.
func (x *indexes) addAuthor(key schema.PublicKey, record *host) {
	if x != nil && record.Key == key {
		x.authors[key] = new(*record)
	}
}

// addRecord indexes a record of a restored state.
func (x *indexes) addRecord(key trie.Key, value []byte) {
	x.addTimer(loadDeadline(key, value), key)
	if recordKind(key[0]) == kindInstance {
		if host := decodeRecord[instance](value).Host; host != "" {
			x.addOwnership(host, key)
		}
	}
}

func (x *indexes) addTimer(deadline time.Duration, key trie.Key) {
	if deadline != noDeadline {
		x.timers = append(x.timers, timer{deadline, key})
		heap.Fix(&x.timers, len(x.timers)-1)
	}
}

// popTimerBefore removes the first timer and its duplicates, if its deadline is before age.
func (x *indexes) popTimerBefore(age time.Duration) (timer, bool) {
	if len(x.timers) == 0 || x.timers[0].deadline >= age {
		return timer{}, false
	}
	first := x.timers[0]
	for len(x.timers) > 0 && x.timers[0] == first {
		heap.Pop(&x.timers)
	}
	x.popped = append(x.popped, first)
	return first, true
}

func (x *indexes) addOwnership(host string, instance trie.Key) {
	if x.owned[host] == nil {
		x.owned[host] = map[trie.Key]struct{}{}
	}
	x.owned[host][instance] = struct{}{}
}

// removeOwnership takes effect in commit.
func (x *indexes) removeOwnership(host string, instance trie.Key) {
	x.released = append(x.released, ownership{host, instance})
}

func (x *indexes) commit(records recordSource) {
	for _, released := range x.released {
		if record, _ := loadRecord[instance](records, released.instance); record.Host != released.host {
			delete(x.owned[released.host], released.instance)
			if len(x.owned[released.host]) == 0 {
				delete(x.owned, released.host)
			}
		}
	}
	x.popped, x.released = nil, nil
}

func (x *indexes) rollBack() {
	for _, timer := range x.popped {
		x.addTimer(timer.deadline, timer.key)
	}
	clear(x.authors)
	clear(x.grants)
	x.popped, x.released = nil, nil
}

// A timerHeap implements heap.Interface, in the order of deadline and key.
type timerHeap []timer

func (h *timerHeap) Len() int      { return len(*h) }
func (h *timerHeap) Swap(i, j int) { (*h)[i], (*h)[j] = (*h)[j], (*h)[i] }

func (h *timerHeap) Less(i, j int) bool {
	a, b := &(*h)[i], &(*h)[j]
	return a.deadline < b.deadline || a.deadline == b.deadline && bytes.Compare(a.key[:], b.key[:]) < 0
}

// Push is not called: addTimer appends directly, which avoids an allocation.
func (h *timerHeap) Push(element any) {
	if added, isTimer := element.(timer); isTimer {
		*h = append(*h, added)
	}
}

// Pop returns nil, since popTimerBefore has read the element.
func (h *timerHeap) Pop() any {
	*h = (*h)[:len(*h)-1]
	return nil
}
