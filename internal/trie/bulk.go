package trie

import (
	"cmp"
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
	clear(b.nodes)
	b.nodes = b.nodes[:0]
}

// A walk is a lookup of key that has reached node, which may be nil.
type walk struct {
	node *node
	key  *Key
}

// advanceWalks moves all walks one level at a time, until none is at an inner node.
func advanceWalks(walks []walk) {
	var loaded byte
	for hasMoved := true; hasMoved; {
		hasMoved = false
		for i := range walks {
			if n := walks[i].node; n != nil && n.kind == kindInner {
				n = n.children[getBit(walks[i].key, int(n.depth))]
				walks[i].node, hasMoved = n, true
				loaded |= n.key[31] | byte(n.leafCount)
			}
		}
	}
	runtime.KeepAlive(loaded)
}

// GetMany returns the value of each key, or nil if it is absent. For a few dozen keys it is faster
// than as many calls of Get, and it leaves their paths and values in the processor's cache.
func (e *Editor) GetMany(keys []Key) [][]byte {
	values, walks := make([][]byte, len(keys)), make([]walk, 0, 64)
	for i := range keys {
		walks = append(walks, walk{cmp.Or(e.findUpdate(&keys[i]), e.root), &keys[i]})
	}
	advanceWalks(walks)
	for i, w := range walks {
		if w.node != nil && w.node.key == keys[i] {
			values[i] = w.node.value
		}
	}
	var loaded byte
	for _, value := range values {
		if len(value) > 0 {
			loaded |= value[0] | value[len(value)-1]
		}
	}
	runtime.KeepAlive(loaded)
	return values
}
