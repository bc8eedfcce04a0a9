package trie

import (
	"github.com/lomafreight/septet/internal/base/arena"
	"github.com/lomafreight/septet/schema"
)

// A Node gives read access to one node of a Trie, all of which it retains. The zero Node is absent,
// and only IsZero and IsSame may be called on it.
type Node struct {
	header *header
	pin    *arena.Pin
}

// RootNode returns the root, which is zero for the empty Trie.
func (t Trie) RootNode() Node {
	if t.root.isNil() {
		return Node{}
	}
	return Node{t.root.header, t.pin}
}

// IsZero reports whether the node is absent.
func (n Node) IsZero() bool { return n.header == nil }

// IsSame reports, without reading either, whether two versions share the node. Other nodes may have equal hashes too.
func (n Node) IsSame(other Node) bool {
	// Without the pins, one could have been freed and its memory reused for the other.
	n.pin.KeepAlive()
	other.pin.KeepAlive()
	return n.header == other.header
}

// keepAlive returns result, which the caller has read from a node of pin.
func keepAlive[T any](pin *arena.Pin, result T) T {
	pin.KeepAlive()
	return result
}

// IsLeaf reports whether the node has a value, and no children.
func (n Node) IsLeaf() bool { return keepAlive(n.pin, n.header.kind == kindLeaf) }

// Hash returns the node's hash.
func (n Node) Hash() schema.Hash { return keepAlive(n.pin, n.header.hash) }

// Depth returns the number of leading bits that all keys below the node share: KeyBits for a leaf.
func (n Node) Depth() int { return keepAlive(n.pin, int(n.header.depth)) }

// Key returns those bits, followed by zeros.
func (n Node) Key() Key { return keepAlive(n.pin, n.header.getKey()) }

// LeafCount returns the number of keys below the node.
func (n Node) LeafCount() int { return keepAlive(n.pin, int(n.header.leafCount)) }

// Child returns the child of an inner node whose keys have side as their bit at Depth.
func (n Node) Child(side int) Node {
	if n.header.kind == kindLeaf {
		panic("trie: Child of a leaf")
	}
	return keepAlive(n.pin, Node{n.header.getChild(side).header, n.pin})
}

// AppendValue appends the value of a leaf to buffer.
func (n Node) AppendValue(buffer []byte) []byte {
	if n.header.kind != kindLeaf {
		panic("trie: AppendValue of an inner node")
	}
	return keepAlive(n.pin, append(buffer, n.header.getValue()...))
}

// Prefetch loads the first 128 nodes below n into the processor's cache, so that their misses overlap.
func (n Node) Prefetch() {
	prefetchSubtree(node{header: n.header})
	n.pin.KeepAlive()
}
