package delta

import (
	"runtime"
	"slices"

	"github.com/lomafreight/septet/internal/state/trie"
)

// The encoder visits one node after another, so it would wait for each cache miss in turn. The walks here advance one level
// at a time along many paths, whose misses overlap. They only read. See journal/sync-roofline.md.

// walkCount selectors are followed together.
const walkCount = 128

// A walk follows one selector's first word down to its service, or one edge of a window.
type walk struct {
	node, base trie.Node
	word       uint64
	// rank is that of the edge below node.
	rank int
}

// prefetchPaths loads most nodes that the delta from base to next reads.
func prefetchPaths(base trie.Node, next *Version) {
	var paths [walkCount]walk
	var edges [2 * walkCount]walk
	for words := range slices.Chunk(next.Selection.words, walkCount) {
		for index, word := range words {
			paths[index] = walk{node: next.Trie.RootNode(), base: base, word: word}
		}
		followRanks(followWords(paths[:len(words)], edges[:0], &next.Selection.sample))
	}
}

// followWords appends to edges those of the windows in the changed services that walks reach.
func followWords(walks, edges []walk, sample *Sample) []walk {
	for len(walks) > 0 {
		count := 0
		for _, w := range walks {
			depth := w.node.Depth()
			if depth < wordBits {
				side := int(w.word << (uint(depth) % wordBits) >> (wordBits - 1))
				if w.node = w.node.Child(side); w.base.IsZero() || w.base.Depth() != depth {
					w.base = trie.Node{}
				} else {
					w.base = w.base.Child(side)
				}
				if walks[count] = w; !w.node.IsSame(w.base) {
					count++
				}
			} else if leafCount, window := w.node.LeafCount(), sample.chooseWindow(w.node.LeafCount()); int(window.length) < leafCount {
				edges = append(edges, walk{node: w.node, rank: int(window.start)}, walk{node: w.node, rank: int(window.start+window.length-1) % leafCount})
			}
		}
		walks = walks[:count]
		loadChildren(walks)
	}
	return edges
}

// loadChildren loads the nodes of walks, and then their children.
func loadChildren(walks []walk) {
	loaded := 0
	for index := range walks {
		w := &walks[index]
		if !w.node.IsLeaf() {
			loaded |= w.node.Child(0).Depth() | w.node.Child(1).Depth()
		}
		if !w.base.IsZero() && !w.base.IsLeaf() {
			loaded |= w.base.Child(0).Depth() | w.base.Child(1).Depth()
		}
	}
	runtime.KeepAlive(loaded)
}

func followRanks(walks []walk) {
	for len(walks) > 0 {
		loadChildren(walks)
		count := 0
		for _, w := range walks {
			side, leftCount := 0, w.node.Child(0).LeafCount()
			if w.rank >= leftCount {
				side = 1
			}
			w.node, w.rank = w.node.Child(side), w.rank-side*leftCount
			if walks[count] = w; !w.node.IsLeaf() {
				count++
			}
		}
		walks = walks[:count]
	}
}
