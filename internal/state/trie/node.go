package trie

import "github.com/lomafreight/septet/schema"

// A Node gives read access to one node of a Trie. It is valid while the caller holds that Trie. The zero Node is absent,
// and only IsZero may be called on it.
type Node struct{ n *node }

// RootNode returns the root, which is zero for the empty Trie.
func (t Trie) RootNode() Node { return Node{t.root} }

// IsZero reports whether the node is absent.
func (n Node) IsZero() bool { return n.n == nil }

// IsLeaf reports whether the node has a value, and no children.
func (n Node) IsLeaf() bool { return n.n.kind == kindLeaf }

// Hash returns the node's hash, which the caller must not modify.
func (n Node) Hash() *schema.Hash { return &n.n.hash }

// Depth returns the number of leading bits that all keys below the node share: KeyBits for a leaf.
func (n Node) Depth() int { return int(n.n.depth) }

// Key returns those bits, followed by zeros.
func (n Node) Key() Key { return n.n.key }

// LeafCount returns the number of keys below the node.
func (n Node) LeafCount() int { return int(n.n.leafCount) }

// Child returns the child of an inner node whose keys have side as their bit at Depth.
func (n Node) Child(side int) Node { return Node{n.n.children[side]} }

// Value returns the value of a leaf, which the caller must neither modify nor retain.
func (n Node) Value() []byte { return n.n.value }
