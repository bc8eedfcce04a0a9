package trie

import (
	"runtime"
	"slices"
)

// A large trie does not fit in the processor's cache, and a walk waits for one miss after another.
// The loops here load many nodes before they use any, so that the misses overlap. See
// journal/audit-replay-pipeline.md.

// hashAheadCount nodes have their children's hashes loaded together.
const hashAheadCount = 64

// A Backlog holds the nodes whose hashes CommitUnhashed has left out, children first.
type Backlog struct {
	nodes []*node
}

func (b *Backlog) freezeNode(n *node) {
	for side, child := range n.children {
		if n.edits&(editedLeft<<side) != 0 && child.edits != 0 {
			b.freezeNode(child)
		}
	}
	b.nodes, n.edits = append(b.nodes, n), 0
}

// Hash computes the hashes, once the backlogs of all earlier versions are hashed.
func (b *Backlog) Hash() {
	var loaded byte
	for nodes := range slices.Chunk(b.nodes, hashAheadCount) {
		for _, n := range nodes {
			loaded |= n.key[0] | n.hash[31]
		}
		for _, n := range nodes {
			if n.kind == kindInner {
				loaded |= n.children[0].hash[0] | n.children[0].hash[31] | n.children[1].hash[0] | n.children[1].hash[31]
			} else if len(n.value) > 0 {
				loaded |= n.value[0] | n.value[len(n.value)-1]
			}
		}
		for _, n := range nodes {
			n.computeHash()
		}
	}
	runtime.KeepAlive(loaded)
	b.nodes = nil
}

// GetMany returns the value of each key, or nil if it is absent. For a few dozen keys it is faster
// than as many calls of Get, and it leaves their paths and values in the processor's cache.
func (e *Editor) GetMany(keys []Key) [][]byte {
	values := make([][]byte, len(keys))
	if e.root == nil {
		return values
	}
	var loaded byte
	nodes := slices.Repeat([]*node{e.root}, len(keys))
	for hasMoved := true; hasMoved; {
		hasMoved = false
		for i, n := range nodes {
			if n.kind == kindInner {
				nodes[i], hasMoved = n.children[getBit(&keys[i], int(n.depth))], true
				loaded |= nodes[i].key[31] | byte(nodes[i].leafCount)
			}
		}
	}
	for i, n := range nodes {
		if n.key == keys[i] {
			values[i] = n.value
		}
	}
	for _, value := range values {
		if len(value) > 0 {
			loaded |= value[0] | value[len(value)-1]
		}
	}
	runtime.KeepAlive(loaded)
	return values
}
