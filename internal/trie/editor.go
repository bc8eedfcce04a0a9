package trie

import (
	"iter"
	"slices"
)

// An Editor accumulates updates to a Trie. It copies a shared node the first time that it changes
// it, and hashes only in Commit. It is not safe for concurrent use.
type Editor struct {
	root *node
	// copyCount estimates the nodes that have no hash.
	copyCount int
}

// The editFlags of a node say which of its children may have no hash either, so that a commit does
// not have to load the others from memory.
type editFlags uint8

const (
	editedLeft editFlags = 1 << iota
	editedRight
	editedLeaf
)

// Edit returns an Editor that starts with the contents of t and never modifies t.
func (t Trie) Edit() *Editor { return &Editor{root: t.root} }

// Get returns the value of key and whether key is present.
func (e *Editor) Get(key Key) ([]byte, bool) { return e.root.getValue(&key) }

// Len returns the number of keys.
func (e *Editor) Len() int { return e.root.countLeaves() }

// Count returns the number of keys in prefix.
func (e *Editor) Count(prefix Prefix) int { return e.root.findSubtree(prefix).countLeaves() }

// Scan yields the keys in prefix and their values in key order. The caller must not update the
// Editor during the iteration.
func (e *Editor) Scan(prefix Prefix) iter.Seq2[Key, []byte] {
	return func(yield func(Key, []byte) bool) { e.root.findSubtree(prefix).visitLeaves(nil, yield) }
}

// Set maps key to value, which it retains.
func (e *Editor) Set(key Key, value []byte) {
	e.copyCount += 2
	e.root = e.insertLeaf(e.root, &node{kind: kindLeaf, edits: editedLeaf, key: key, depth: KeyBits, leafCount: 1, value: value})
}

// Delete removes key if it is present.
func (e *Editor) Delete(key Key) {
	if _, present := e.Get(key); present {
		e.root = e.deleteLeaf(e.root, &key)
	}
}

// Commit hashes the changed nodes and returns the result. The Editor remains usable, and later
// updates do not affect the returned Trie.
func (e *Editor) Commit() Trie {
	var backlog Backlog
	defer backlog.Hash()
	return e.CommitUnhashed(&backlog)
}

// CommitUnhashed is Commit without the hashing, which it adds to backlog. The result can be edited
// and its contents read at once, concurrently with backlog.Hash. Its root and proofs are valid
// after Hash of this and of all earlier backlogs.
func (e *Editor) CommitUnhashed(backlog *Backlog) Trie {
	if e.root != nil && e.root.edits != 0 {
		backlog.nodes = slices.Grow(backlog.nodes, e.copyCount)
		backlog.freezeNode(e.root)
	}
	e.copyCount = 0
	return Trie{e.root}
}

func (e *Editor) insertLeaf(n, leaf *node) *node {
	if n == nil {
		return leaf
	}
	if commonBits := countCommonBits(&n.key, &leaf.key); commonBits < int(n.depth) {
		prefix := NewPrefix(leaf.key, commonBits)
		parent := &node{kind: kindInner, edits: editedLeft | editedRight, key: prefix.key, depth: prefix.length, leafCount: n.leafCount + 1}
		side := getBit(&leaf.key, commonBits)
		parent.children[side], parent.children[1-side] = leaf, n
		return parent
	}
	if n.kind == kindLeaf {
		return leaf
	}
	side := getBit(&leaf.key, int(n.depth))
	n = e.editChild(n, side)
	child := &n.children[side]
	n.leafCount -= (*child).leafCount
	*child = e.insertLeaf(*child, leaf)
	n.leafCount += (*child).leafCount
	return n
}

// deleteLeaf removes key, which must be present below n.
func (e *Editor) deleteLeaf(n *node, key *Key) *node {
	if n.kind == kindLeaf {
		return nil
	}
	side := getBit(key, int(n.depth))
	child := e.deleteLeaf(n.children[side], key)
	if child == nil {
		return n.children[1-side]
	}
	n = e.editChild(n, side)
	n.children[side] = child
	n.leafCount--
	return n
}

// editChild returns the Editor's own copy of the inner node n, in which one child will change.
func (e *Editor) editChild(n *node, side int) *node {
	if n.edits == 0 {
		// The hash is not read, since a Backlog may be writing it.
		n = &node{children: n.children, leafCount: n.leafCount, depth: n.depth, kind: n.kind, key: n.key}
		e.copyCount++
	}
	n.edits |= editedLeft << side
	return n
}
