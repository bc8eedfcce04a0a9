package trie

import (
	"encoding/binary"
	"iter"
	"slices"
)

// An Editor accumulates updates to a Trie, and merges them in key order when it commits, so that
// each changed node is copied and hashed once. It is not safe for concurrent use.
type Editor struct {
	root *node
	// updates holds the leaves that are not merged into root yet. A deletion has a leafCount of 0.
	updates        map[Key]*node
	maxUpdateCount int
	// firstBytes has the bit of the first byte of each key in updates.
	firstBytes [4]uint64
}

// Edit returns an Editor that starts with the contents of t and never modifies t.
func (t Trie) Edit() *Editor { return &Editor{root: t.root} }

// Reset makes the Editor start again from the contents of t.
func (e *Editor) Reset(t Trie) {
	clear(e.updates)
	e.root, e.firstBytes = t.root, [4]uint64{}
}

// Get returns the value of key and whether key is present.
func (e *Editor) Get(key Key) ([]byte, bool) {
	if leaf := e.findUpdate(&key); leaf != nil {
		return leaf.value, leaf.leafCount > 0
	}
	return e.root.getValue(&key)
}

// Count returns the number of keys in prefix.
func (e *Editor) Count(prefix Prefix) int { return e.findSubtree(prefix).countLeaves() }

// Scan yields the keys in prefix and their values in key order. The caller must not update the
// Editor during the iteration.
func (e *Editor) Scan(prefix Prefix) iter.Seq2[Key, []byte] {
	return func(yield func(Key, []byte) bool) { e.findSubtree(prefix).visitLeaves(nil, yield) }
}

// ScanFrom is Scan without the keys below start.
func (e *Editor) ScanFrom(prefix Prefix, start Key) iter.Seq2[Key, []byte] {
	return func(yield func(Key, []byte) bool) { e.findSubtree(prefix).visitLeaves(&start, yield) }
}

// Set maps key to value, which it retains.
func (e *Editor) Set(key Key, value []byte) { e.addUpdate(&key, value, 1) }

// Delete removes key if it is present.
func (e *Editor) Delete(key Key) { e.addUpdate(&key, nil, 0) }

// Commit returns the result of the updates. The Editor remains usable, and later updates do not
// affect the returned Trie.
func (e *Editor) Commit() Trie {
	if len(e.updates) > 0 {
		updates := make([]update, 0, len(e.updates))
		for key, leaf := range e.updates {
			updates = append(updates, update{binary.BigEndian.Uint64(key[:]), leaf})
		}
		slices.SortFunc(updates, compareUpdates)
		e.root, _ = mergeUpdates(e.root, updates, false)
		e.firstBytes = [4]uint64{}
		// Reusing the map saves growing it, but clearing it takes time in proportion to its largest size.
		e.maxUpdateCount = max(e.maxUpdateCount, len(updates))
		if e.maxUpdateCount > walkCount+16*len(updates) {
			e.updates, e.maxUpdateCount = nil, 0
		}
		clear(e.updates)
	}
	return Trie{e.root}
}

func (e *Editor) hasUpdatesUnder(firstByte byte) bool {
	return e.firstBytes[firstByte/64]>>(firstByte%64)&1 == 1
}

func (e *Editor) findUpdate(key *Key) *node {
	if !e.hasUpdatesUnder(key[0]) {
		return nil
	}
	return e.updates[*key]
}

func (e *Editor) addUpdate(key *Key, value []byte, leafCount uint32) {
	leaf := e.findUpdate(key)
	if leaf == nil {
		if e.updates == nil {
			e.updates = map[Key]*node{}
		}
		leaf = &node{kind: kindLeaf, key: *key, depth: KeyBits}
		e.updates[*key] = leaf
		e.firstBytes[key[0]/64] |= 1 << (key[0] % 64)
	}
	leaf.value, leaf.leafCount = value, leafCount
}

// findSubtree commits first, unless no update can be in prefix.
func (e *Editor) findSubtree(prefix Prefix) *node {
	if prefix.length < 8 || e.hasUpdatesUnder(prefix.key[0]) {
		e.Commit()
	}
	return e.root.findSubtree(prefix)
}
