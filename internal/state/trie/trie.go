// Package trie is a persistent Merkle crit-bit trie from 32-byte keys to byte strings.
//
// An inner node commits to the prefix that its keys share, to its leaf count and to its two
// children, so a path from the root proves presence, absence and completeness under any prefix.
// A Partial is a verified copy of the parts that a Selection names.
//
// Invariants: the root hash is a function of the contents alone, not of the order of updates. A
// Trie never changes, shares its nodes with the versions derived from it, and is safe for
// concurrent readers.
//
// The nodes are in the arena. A Trie or Partial has the pin of its version, so holding the value is all that a
// reader does, and it retains no other version. Each exported function keeps the pins of its arguments alive until its
// last read, and returns copies of values: no pointer into the arena leaves the package.
package trie

import (
	"bytes"
	"encoding/binary"
	"iter"

	"github.com/lomafreight/septet/internal/base/arena"
	"github.com/lomafreight/septet/schema"
)

// A Trie is one immutable version of the map. The zero Trie is empty. Equal Tries have equal contents, but only Root shows the converse.
type Trie struct {
	root node
	pin  *arena.Pin
}

// Get returns a copy of the value of key, and whether key is present.
func (t Trie) Get(key Key) ([]byte, bool) { return t.AppendValue(nil, key) }

// AppendValue appends the value of key to buffer, and reports whether key is present.
func (t Trie) AppendValue(buffer []byte, key Key) ([]byte, bool) {
	defer t.pin.KeepAlive()
	n, leading := t.root, binary.BigEndian.Uint64(key[:])
	for !n.isNil() {
		side, found := n.findShallowSide(leading)
		if !found {
			break
		}
		n = n.getChild(side)
	}
	// Without the comparison, a key of an absent prefix would walk a whole path of another one.
	for !n.isNil() && n.contains(&key) {
		if n.kind == kindLeaf {
			return append(buffer, n.getValue()...), true
		}
		n = n.getChild(getBit(&key, int(n.depth)))
	}
	return buffer, false
}

// Len returns the number of keys.
func (t Trie) Len() int {
	defer t.pin.KeepAlive()
	return t.root.countLeaves()
}

// Root returns the Merkle root, which is zero for the empty Trie.
func (t Trie) Root() schema.Hash {
	defer t.pin.KeepAlive()
	return t.root.getHash()
}

// Subtree returns the Trie of the keys in prefix, which retains all of t. It takes O(log n) time and does not allocate.
func (t Trie) Subtree(prefix Prefix) Trie {
	defer t.pin.KeepAlive()
	return Trie{t.root.findSubtree(&prefix), t.pin}
}

// Count returns the number of keys in prefix.
func (t Trie) Count(prefix Prefix) int { return t.Subtree(prefix).Len() }

// All yields every key and a copy of its value in key order.
func (t Trie) All() iter.Seq2[Key, []byte] { return t.From(Key{}) }

// From is All without the keys below start.
func (t Trie) From(start Key) iter.Seq2[Key, []byte] {
	return func(yield func(Key, []byte) bool) {
		defer t.pin.KeepAlive()
		var values valueCopier
		t.root.visitLeaves(&start, false, func(leaf node) bool { return yield(*leaf.getLongKey(), values.copyValue(leaf)) })
	}
}

// Scan is All for the keys in prefix.
func (t Trie) Scan(prefix Prefix) iter.Seq2[Key, []byte] { return t.Subtree(prefix).All() }

// ScanFrom is Scan without the keys below start.
func (t Trie) ScanFrom(prefix Prefix, start Key) iter.Seq2[Key, []byte] {
	return t.Subtree(prefix).From(start)
}

// A LeafSummary describes a leaf without its value.
type LeafSummary struct {
	// Hash covers the key and the value.
	Hash        schema.Hash
	ValueLength int
}

// SummarizeFrom is From with the summary of each leaf.
func (t Trie) SummarizeFrom(start Key) iter.Seq2[Key, LeafSummary] {
	return func(yield func(Key, LeafSummary) bool) {
		defer t.pin.KeepAlive()
		t.root.visitLeaves(&start, false, func(leaf node) bool {
			return yield(*leaf.getLongKey(), LeafSummary{leaf.hash, len(leaf.getValue())})
		})
	}
}

// A valueCopier copies values into shared blocks, whose length doubles up to maxValueBlockLength.
type valueCopier struct{ block []byte }

const maxValueBlockLength = 4096

func (c *valueCopier) copyValue(leaf node) []byte {
	value := leaf.getValue()
	if c.block == nil || len(value) > cap(c.block)-len(c.block) {
		c.block = make([]byte, 0, max(len(value), min(2*cap(c.block), maxValueBlockLength)))
	}
	start := len(c.block)
	c.block = append(c.block, value...)
	return c.block[start:len(c.block):len(c.block)]
}

// findSubtree returns the node that holds exactly the keys in prefix, or nil if there is none.
// If the search reaches a pruned node, it returns that node.
func (n node) findSubtree(prefix *Prefix) node {
	for !n.isNil() && n.kind != kindPruned {
		if !n.overlaps(prefix) {
			return node{}
		}
		if n.depth >= prefix.length {
			break
		}
		n = n.getChild(getBit(&prefix.key, int(n.depth)))
	}
	return n
}

// visitLeaves visits the leaves below n in key order, skipping keys below start unless it is nil.
// It returns false if visit does.
func (n node) visitLeaves(start *Key, isPrefetched bool, visit func(leaf node) bool) bool {
	if n.isNil() {
		return true
	}
	if start != nil && !n.contains(start) {
		if key := n.getKey(); bytes.Compare(key[:], start[:]) < 0 {
			return true
		}
		start = nil
	}
	if n.kind == kindLeaf {
		return visit(n)
	}
	if !isPrefetched && start == nil && n.leafCount <= maxPrefetchedLeaves {
		prefetchSubtree(n)
		isPrefetched = true
	}
	return n.getChild(0).visitLeaves(start, isPrefetched, visit) && n.getChild(1).visitLeaves(start, isPrefetched, visit)
}
