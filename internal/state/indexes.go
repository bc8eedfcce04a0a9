package state

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/state/trie"
)

const noDeadline time.Duration = math.MaxInt64

// The indexes find records by deadline and by host. They are outside the sealed state, and have no pointer
// for each instance. A timer may be stale: each use checks the record. So its addition needs no rollback.
type indexes struct {
	// timers has, for each record that expires, an element at or before its deadline. Extending a
	// lease does not move it.
	timers timerHeap
	// age is that of the latest batch.
	age time.Duration
	// deferred has the due timers of hosts, which have no effect under state version 1.
	deferred []timer
	// minRequestExpiry is at most the number of every request record, so that a scan need not pass the deletions in an overlay.
	minRequestExpiry int64
	// supersedingEnd exceeds the index of every entry that checkNotCancelled can find. It is 0 until its first use.
	supersedingEnd int64
	// owned has the keys of the instances of each host, all with statusUp.
	owned     map[nameDigest]keyList
	ownedKeys keyStore
	// revokedLeases caches, by revoked host, a superset of its remaining keys, in the order of sortLeases.
	revokedLeases map[string][]trie.Key
	// sortedRegistrations caches, by the index of a queued incarnation, a superset of its registrations.
	sortedRegistrations map[uint32][]sortedInstance

	*recordCache
	services       serviceIndex
	recentRequests recentRequests
	// prefetchKeys is the buffer of prefetchRecords.
	prefetchKeys [maxKeysPerRequest * prefetchCount]trie.Key

	// These are the changes of the current transaction, in order.
	popped           []timer
	ownershipChanges []ownershipChange
}

type ownershipChange struct {
	host      string
	instance  trie.Key
	isRemoval bool
}

func newIndexes() *indexes {
	return &indexes{
		owned: map[nameDigest]keyList{}, revokedLeases: map[string][]trie.Key{}, sortedRegistrations: map[uint32][]sortedInstance{}, recordCache: newRecordCache(),
		services: serviceIndex{byDigest: map[nameDigest]indexedService{}, sorted: map[nameDigest]*sortedKeys{}},
	}
}

func compareKeys(a, b trie.Key) int { return bytes.Compare(a[:], b[:]) }

// A restoredRecord is a decoded record that expires.
type restoredRecord struct {
	key    trie.Key
	record expiringRecord
}

type expiringRecord interface{ getDeadline() time.Duration }

// addRecords indexes records of a restored state.
func (x *indexes) addRecords(records []restoredRecord) {
	for _, restored := range records {
		x.addTimer(restored.record.getDeadline(), restored.key)
		if record, isInstance := restored.record.(*instance); isInstance && record.Host != "" {
			x.addOwnership(record.Host, restored.key)
			x.services.addRestored(restored.key, record)
		}
	}
	x.commit()
}

// A timer is due within two timerPeriods, since it stays in the heap when its record is deleted.
const timerPeriod = time.Hour

func (x *indexes) addTimer(deadline time.Duration, key trie.Key) {
	if deadline == noDeadline {
		return
	}
	if deadline-x.age > timerPeriod {
		// The key selects a phase, so that its duplicates meet, and the timers of different keys do not fall due together.
		offset := (uint64(x.age) + binary.BigEndian.Uint64(key[8:])>>1) % uint64(timerPeriod)
		deadline = min(deadline, x.age+2*timerPeriod-time.Duration(offset))
	}
	x.timers.push(timer{deadline, key})
}

func (x *indexes) resumeDeferredTimers() {
	for _, timer := range x.deferred {
		x.addTimer(timer.deadline, timer.key)
	}
	x.deferred = nil
}

// popTimerBefore removes the first timer and its duplicates, if its deadline is before age.
func (x *indexes) popTimerBefore(age time.Duration) (timer, bool) {
	if x.timers.length == 0 || x.timers.at(0).deadline >= age {
		return timer{}, false
	}
	first := *x.timers.at(0)
	for x.timers.length > 0 && *x.timers.at(0) == first {
		x.timers.removeFirst()
	}
	x.popped = append(x.popped, first)
	return first, true
}

func (x *indexes) addOwnership(host string, instance trie.Key) {
	x.changeOwnership(ownershipChange{host, instance, false})
}

func (x *indexes) removeOwnership(host string, instance trie.Key) {
	x.changeOwnership(ownershipChange{host, instance, true})
}

func (x *indexes) changeOwnership(change ownershipChange) {
	digest := hashName(change.host)
	list := x.owned[digest]
	previous, next := statusAbsent, statusUp
	if change.isRemoval {
		previous, next = next, previous
	}
	if x.ownedKeys.update(&list, &change.instance, previous, next); list.head == 0 {
		delete(x.owned, digest)
	} else {
		x.owned[digest] = list
	}
	x.ownershipChanges = append(x.ownershipChanges, change)
}

// listOwned returns the keys of the instances of host in order.
func (x *indexes) listOwned(host string) []trie.Key {
	return x.ownedKeys.listKeys(x.owned[hashName(host)])
}

// commit ends a transaction, whose changes then stay.
func (x *indexes) commit() {
	x.popped, x.ownershipChanges, x.services.changes = x.popped[:0], x.ownershipChanges[:0], x.services.changes[:0]
}

func (x *indexes) rollBack() {
	for _, timer := range x.popped {
		x.addTimer(timer.deadline, timer.key)
	}
	for _, change := range slices.Backward(x.ownershipChanges) {
		x.changeOwnership(ownershipChange{change.host, change.instance, !change.isRemoval})
	}
	x.services.rollBack()
	clear(x.revokedLeases)
	clear(x.sortedRegistrations)
	x.minRequestExpiry = 0
	x.removeAll()
	x.commit()
}
