package trie

import "iter"

// An Editor accumulates updates to a Trie, and applies them together when it commits. It is not safe for concurrent use.
type Editor struct {
	base Trie
	// updates are not applied to base yet. indexes has the index of each key in them.
	updates        []Update
	indexes        map[Key]int
	maxUpdateCount int
	// firstBytes has the bit of the first byte of each key in updates.
	firstBytes [4]uint64
}

// Edit returns an Editor that starts with the contents of t and never modifies t.
func (t Trie) Edit() *Editor { return &Editor{base: t} }

// Reset makes the Editor start again from the contents of t.
func (e *Editor) Reset(t Trie) {
	// Reusing the map saves growing it, but clearing it takes time in proportion to its largest size.
	e.maxUpdateCount = max(e.maxUpdateCount, len(e.updates))
	if len(e.updates) > 0 && e.maxUpdateCount > walkCount+16*len(e.updates) {
		e.updates, e.indexes, e.maxUpdateCount = nil, nil, 0
	}
	clear(e.indexes)
	clear(e.updates)
	e.base, e.updates, e.firstBytes = t, e.updates[:0], [4]uint64{}
}

// Get returns the value of key, which the caller must not modify, and whether key is present.
func (e *Editor) Get(key Key) ([]byte, bool) {
	if update := e.findUpdate(&key); update != nil {
		return update.Value, update.Value != nil
	}
	return e.base.Get(key)
}

// Count returns the number of keys in prefix.
func (e *Editor) Count(prefix Prefix) int { return e.findSubtree(prefix).Len() }

// Scan yields the keys in prefix and their values in key order.
func (e *Editor) Scan(prefix Prefix) iter.Seq2[Key, []byte] { return e.findSubtree(prefix).All() }

// ScanFrom is Scan without the keys below start.
func (e *Editor) ScanFrom(prefix Prefix, start Key) iter.Seq2[Key, []byte] {
	return e.findSubtree(prefix).From(start)
}

// PrefetchPaths is that of the Trie of the last commit.
func (e *Editor) PrefetchPaths(keys []Key) { e.base.PrefetchPaths(keys) }

// Set maps key to value, which it retains until the next commit.
func (e *Editor) Set(key Key, value []byte) {
	if value == nil {
		value = []byte{}
	}
	e.addUpdate(&key, value)
}

// Delete removes key if it is present.
func (e *Editor) Delete(key Key) { e.addUpdate(&key, nil) }

// Commit returns the result of the updates. The Editor remains usable, and later updates do not
// affect the returned Trie.
func (e *Editor) Commit() Trie {
	e.Reset(e.base.Apply(e.updates))
	return e.base
}

func (e *Editor) hasUpdatesUnder(firstByte byte) bool {
	return e.firstBytes[firstByte/64]>>(firstByte%64)&1 == 1
}

func (e *Editor) findUpdate(key *Key) *Update {
	if e.hasUpdatesUnder(key[0]) {
		if index, found := e.indexes[*key]; found {
			return &e.updates[index]
		}
	}
	return nil
}

func (e *Editor) addUpdate(key *Key, value []byte) {
	if update := e.findUpdate(key); update != nil {
		update.Value = value
		return
	}
	if e.indexes == nil {
		e.indexes = map[Key]int{}
	}
	e.indexes[*key], e.updates = len(e.updates), append(e.updates, Update{*key, value})
	e.firstBytes[key[0]/64] |= 1 << (key[0] % 64)
}

// findSubtree commits first, unless no update can be in prefix.
func (e *Editor) findSubtree(prefix Prefix) Trie {
	if prefix.length < 8 || e.hasUpdatesUnder(prefix.key[0]) {
		e.Commit()
	}
	return e.base.Subtree(prefix)
}
