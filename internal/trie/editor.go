package trie

import (
	"iter"
	"slices"
)

// An Editor accumulates updates to a Trie. It copies a shared node the first time that it changes
// it, and hashes only in Commit. It is not safe for concurrent use.
type Editor struct {
	root *node
}

// Edit returns an Editor that starts with the contents of t and never modifies t.
func (t Trie) Edit() *Editor { return &Editor{t.root} }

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
	e.root = insertLeaf(e.root, &node{kind: kindLeaf, mutable: true, key: key, depth: KeyBits, leafCount: 1, value: value})
}

// Delete removes key if it is present.
func (e *Editor) Delete(key Key) {
	if _, present := e.Get(key); present {
		e.root = deleteLeaf(e.root, &key)
	}
}

// Commit hashes the changed nodes and returns the result. The Editor remains usable, and later
// updates do not affect the returned Trie.
func (e *Editor) Commit() Trie {
	freezeNode(e.root)
	return Trie{e.root}
}

// A Backlog holds the nodes whose hashes CommitUnhashed has left out, children first.
type Backlog struct {
	nodes []*node
}

// CommitUnhashed is Commit without the hashing, which it adds to backlog. The result can be edited
// and its contents read at once, concurrently with backlog.Hash. Its root and proofs are valid
// after Hash of this and of all earlier backlogs.
func (e *Editor) CommitUnhashed(backlog *Backlog) Trie {
	backlog.freezeNode(e.root)
	return Trie{e.root}
}

func (b *Backlog) freezeNode(n *node) {
	if n == nil || !n.mutable {
		return
	}
	b.freezeNode(n.children[0])
	b.freezeNode(n.children[1])
	b.nodes, n.mutable = append(b.nodes, n), false
}

// Grow reserves room for nodeCount more nodes.
func (b *Backlog) Grow(nodeCount int) { b.nodes = slices.Grow(b.nodes, nodeCount) }

// Hash computes the hashes, once the backlogs of all earlier versions are hashed.
func (b *Backlog) Hash() {
	for _, n := range b.nodes {
		n.computeHash()
	}
	b.nodes = nil
}

func insertLeaf(n, leaf *node) *node {
	if n == nil {
		return leaf
	}
	if commonBits := countCommonBits(&n.key, &leaf.key); commonBits < int(n.depth) {
		prefix := NewPrefix(leaf.key, commonBits)
		parent := &node{kind: kindInner, mutable: true, key: prefix.key, depth: prefix.length, leafCount: n.leafCount + 1}
		side := getBit(&leaf.key, commonBits)
		parent.children[side], parent.children[1-side] = leaf, n
		return parent
	}
	if n.kind == kindLeaf {
		return leaf
	}
	n = makeMutable(n)
	child := &n.children[getBit(&leaf.key, int(n.depth))]
	n.leafCount -= (*child).leafCount
	*child = insertLeaf(*child, leaf)
	n.leafCount += (*child).leafCount
	return n
}

// deleteLeaf removes key, which must be present below n.
func deleteLeaf(n *node, key *Key) *node {
	if n.kind == kindLeaf {
		return nil
	}
	side := getBit(key, int(n.depth))
	child := deleteLeaf(n.children[side], key)
	if child == nil {
		return n.children[1-side]
	}
	n = makeMutable(n)
	n.children[side] = child
	n.leafCount--
	return n
}

func makeMutable(n *node) *node {
	if n.mutable {
		return n
	}
	// The hash is not read, since a Backlog may be writing it. Only inner nodes are copied.
	return &node{children: n.children, leafCount: n.leafCount, depth: n.depth, kind: n.kind, mutable: true, key: n.key}
}

func freezeNode(n *node) {
	if n == nil || !n.mutable {
		return
	}
	freezeNode(n.children[0])
	freezeNode(n.children[1])
	n.computeHash()
	n.mutable = false
}
