package state

import (
	"iter"
	"runtime"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/state/trie"
)

// A leafUpdate sets a key, or deletes it if the value is nil.
type leafUpdate struct {
	key   trie.Key
	value []byte
}

// An updateList only lists the updates.
type updateList []leafUpdate

func (l *updateList) Set(key trie.Key, value []byte) { *l = append(*l, leafUpdate{key, value}) }
func (l *updateList) Delete(key trie.Key)            { l.Set(key, nil) }

// flatRecords is the recordStore of a Replayer. It keeps changed records in a hash table, and lists
// the updates for the goroutines that maintain the state trie.
type flatRecords struct {
	// The Editor has the records from before the replay, and the changes to the scanned kinds.
	*trie.Editor
	// changed has the changes to the other kinds. A nil value hides a record of the Editor.
	changed map[trie.Key][]byte
	updates *[ReplayPartCount]updateList
}

// isScanned reports whether a transaction may scan the records of the kind of key.
func isScanned(key *trie.Key) bool {
	switch recordKind(key[0]) {
	case kindCertificatePage, kindRequest, kindRevocation, kindRelay, kindOperator, kindToken, kindProcess, kindRegistration, kindQueuedUpdate:
		return true
	default:
		return false
	}
}

func (f *flatRecords) Get(key trie.Key) ([]byte, bool) {
	if !isScanned(&key) {
		if value, isChanged := f.changed[key]; isChanged {
			return value, value != nil
		}
	}
	return f.Editor.Get(key)
}

func (f *flatRecords) Store(key trie.Key, record wire.Message) {
	value := wire.Marshal(record)
	f.updates[getRecordPart(&key)].Set(key, value)
	if isScanned(&key) {
		f.Set(key, value)
	} else {
		f.changed[key] = value
	}
}

func (f *flatRecords) Delete(key trie.Key) {
	f.updates[getRecordPart(&key)].Delete(key)
	if isScanned(&key) {
		f.Editor.Delete(key)
	} else if _, isOld := f.Editor.Get(key); isOld {
		f.changed[key] = nil
	} else {
		delete(f.changed, key)
	}
}

func (f *flatRecords) Scan(prefix trie.Prefix) iter.Seq2[trie.Key, []byte] {
	if first := prefix.First(); !isScanned(&first) {
		panic("state: scan of a record kind that isScanned does not list")
	}
	return f.Editor.Scan(prefix)
}

// PrefetchValues takes at most 2*prefetchCount keys, and overwrites them.
func (f *flatRecords) PrefetchValues(keys []trie.Key) {
	var values [2 * prefetchCount][]byte
	for i := range keys {
		values[i] = f.changed[keys[i]]
	}
	var loaded byte
	unchanged := keys[:0]
	for i, key := range keys {
		if value := values[i]; value != nil {
			loaded |= value[0] | value[len(value)/2] | value[len(value)-1]
		} else {
			unchanged = append(unchanged, key)
		}
	}
	runtime.KeepAlive(loaded)
	f.Editor.PrefetchValues(unchanged)
}
