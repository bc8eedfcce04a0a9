package trie

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"iter"
	"slices"
)

// An Editor accumulates updates to a Trie, and merges them in key order when it commits, so that
// each changed node is copied and hashed once. It is not safe for concurrent use.
type Editor struct {
	root *node
	// updates holds the leaves that are not merged into root yet. A deletion has a leafCount of 0.
	updates map[Key]*node
	// firstBytes has the bit of the first byte of each key in updates.
	firstBytes [4]uint64
	unhashed   Backlog
}

// Edit returns an Editor that starts with the contents of t and never modifies t.
func (t Trie) Edit() *Editor { return &Editor{root: t.root} }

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

// Set maps key to value, which it retains.
func (e *Editor) Set(key Key, value []byte) { e.addUpdate(&key, value, 1) }

// Delete removes key if it is present.
func (e *Editor) Delete(key Key) { e.addUpdate(&key, nil, 0) }

// Commit hashes the changed nodes and returns the result. The Editor remains usable, and later
// updates do not affect the returned Trie.
func (e *Editor) Commit() Trie {
	e.mergeUpdates(true)
	e.unhashed.Hash()
	return Trie{e.root}
}

// CommitUnhashed is Commit without the hashing, which it adds to backlog. The result can be edited
// and its contents read at once, concurrently with backlog.Hash. Its root and proofs are valid
// after Hash of this and of all earlier backlogs.
func (e *Editor) CommitUnhashed(backlog *Backlog) Trie {
	e.unhashed.nodes = append(backlog.nodes, e.unhashed.nodes...)
	e.mergeUpdates(false)
	*backlog, e.unhashed = e.unhashed, Backlog{}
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

// findSubtree merges the updates first, unless none can be in prefix.
func (e *Editor) findSubtree(prefix Prefix) *node {
	if prefix.length < 8 || e.hasUpdatesUnder(prefix.key[0]) {
		e.mergeUpdates(false)
	}
	return e.root.findSubtree(prefix)
}

// An update repeats the first 64 bits of its leaf's key, so that sorting seldom loads the leaf.
type update struct {
	leading uint64
	leaf    *node
}

func compareUpdates(a, b update) int {
	if a.leading != b.leading {
		return cmp.Compare(a.leading, b.leading)
	}
	return bytes.Compare(a.leaf.key[:], b.leaf.key[:])
}

func (e *Editor) mergeUpdates(hashEarly bool) {
	if len(e.updates) == 0 {
		return
	}
	updates := make([]update, 0, len(e.updates))
	for key, leaf := range e.updates {
		updates = append(updates, update{binary.BigEndian.Uint64(key[:]), leaf})
	}
	slices.SortFunc(updates, compareUpdates)
	e.updates, e.firstBytes = nil, [4]uint64{}
	m := merger{unhashed: &e.unhashed, hashEarly: hashEarly}
	e.root, _ = m.merge(e.root, updates)
}
