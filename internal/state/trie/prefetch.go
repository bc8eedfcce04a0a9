package trie

import (
	"encoding/binary"
	"runtime"
	"slices"
)

// A large trie does not fit in the processor's cache, and a walk waits for one miss after another.
// The loops here load many nodes before they use any, so that the misses overlap. See
// journal/audit-replay-pipeline.md.

// walkCount paths, or the nodes of maxPrefetchedLeaves adjacent leaves, are loaded together.
const walkCount, maxPrefetchedLeaves = 64, 64

// A walk is a lookup of key that has reached node.
type walk struct {
	node *header
	key  *Key
}

// advanceWalks moves all walks one level at a time, until each is at a leaf or outside its node's prefix. With loadSiblings
// it also loads the hashes that an update of the paths needs, and otherwise the values. Results, unless nil, stores where the walks end.
func advanceWalks(walks []walk, loadSiblings bool, results *lookupResults) {
	var loaded byte
	var siblings [walkCount]*header
	for len(walks) > 0 {
		count := 0
		for _, w := range walks {
			n := w.node
			side, found := n.findShallowSide(binary.BigEndian.Uint64(w.key[:]))
			switch {
			case found:
			case !n.contains(w.key):
				if results != nil {
					*results.getSlot(w.key) = lookupResult{*w.key, nil, true}
				}
				continue
			case n.kind == kindInner:
				side = getBit(w.key, int(n.depth))
			default:
				if results != nil {
					*results.getSlot(w.key) = lookupResult{*w.key, n, true}
				}
				if !loadSiblings {
					loaded |= loadValue(n.getValue())
				}
				continue
			}
			if walks[count] = (walk{n.getChild(side).header, w.key}); loadSiblings {
				siblings[count] = n.getChild(1 - side).header
			}
			count++
		}
		walks = walks[:count]
		for i, w := range walks {
			loaded |= w.node.loadHeader()
			if loadSiblings {
				loaded |= siblings[i].loadHeader()
			}
		}
	}
	runtime.KeepAlive(loaded)
}

// PrefetchPaths loads into the processor's cache what an Apply of each key will read. An Apply of
// many keys does so by itself.
func (t Trie) PrefetchPaths(keys []Key) { t.prefetch(keys, true, nil) }

// PrefetchValues loads into the processor's cache what a Get of each key will read.
func (t Trie) PrefetchValues(keys []Key) { t.prefetch(keys, false, nil) }

func (t Trie) prefetch(keys []Key, loadSiblings bool, results *lookupResults) {
	if t.root.isNil() {
		return
	}
	defer t.pin.KeepAlive()
	var walks [walkCount]walk
	for chunk := range slices.Chunk(keys, walkCount) {
		for i := range chunk {
			walks[i] = walk{t.root.header, &chunk[i]}
		}
		advanceWalks(walks[:len(chunk)], loadSiblings, results)
	}
}

func prefetchUpdates(n node, updates []sortedUpdate) {
	if n.isNil() || len(updates) <= 2 { // too few to overlap
		return
	}
	var walks [walkCount]walk
	var loaded byte
	for i, update := range updates {
		walks[i] = walk{n.header, &update.Key}
		loaded |= update.Key[0] | loadValue(update.Value)
	}
	runtime.KeepAlive(loaded)
	advanceWalks(walks[:len(updates)], true, nil)
}

// prefetchSubtree loads the first nodes below root breadth first.
func prefetchSubtree(root node) {
	var buffer [2 * maxPrefetchedLeaves]*header
	var loaded byte
	for queue, start := append(buffer[:0], root.header), 0; start < len(queue); {
		level := queue[start:]
		start = len(queue)
		for _, n := range level {
			if n.kind == kindLeaf {
				loaded |= loadValue(n.getValue())
			} else if n.kind == kindInner && len(queue)+2 <= cap(queue) {
				queue = append(queue, n.getChild(0).header, n.getChild(1).header)
			}
		}
		for _, n := range queue[start:] {
			loaded |= n.loadHeader()
		}
	}
	runtime.KeepAlive(loaded)
}

// loadHeader reads both cache lines of a header that is not aligned.
func (n *header) loadHeader() byte { return byte(n.children[0]) | n.keyHead[len(n.keyHead)-1] }

// loadValue reads each cache line of a short value.
func loadValue(value []byte) byte {
	if len(value) == 0 {
		return 0
	}
	return value[0] | value[len(value)/3] | value[2*len(value)/3] | value[len(value)-1]
}
