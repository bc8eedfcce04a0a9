package trie

import (
	"encoding/binary"

	"github.com/lomafreight/septet/internal/base/wire"
)

// byRankFlag is the bit of the encoded MaxLeaves that carries ByRank.
const byRankFlag = 1 << 15

// A Sample chooses some leaves of a prefix that has more than MaxLeaves. The committed leaf counts
// prove that they are the right ones.
type Sample struct {
	Path Key
	// MaxLeaves is below 32,768.
	MaxLeaves uint16
	// ByRank chooses two thirds of MaxLeaves consecutive leaves, from the rank that Path gives as a
	// fraction of their number. Every leaf is then equally likely, whoever has chosen the keys.
	// Otherwise the sample is the first small enough subtree along Path.
	ByRank bool
}

// Wire implements the canonical encoding.
func (s *Sample) Wire(c *wire.Codec) {
	c.Fixed(s.Path[:])
	encoded := s.MaxLeaves
	if s.ByRank {
		encoded |= byRankFlag
	}
	wire.Uint16(c, &encoded)
	if c.Decoding() {
		s.MaxLeaves, s.ByRank = encoded&^byRankFlag, encoded >= byRankFlag
	}
}

// accepts reports whether the sample of n is all of n.
func (s *Sample) accepts(n node) bool {
	return n.leafCount <= max(1, uint32(s.MaxLeaves))
}

// chooseWindow returns the sample by rank of a node that s does not accept.
func (s *Sample) chooseWindow(n node) window {
	start := uint64(binary.BigEndian.Uint32(s.Path[:])) * uint64(n.leafCount) >> 32
	return window{int(start), max(1, 2*int(s.MaxLeaves)/3)}
}

// extract returns the trie of the sampled leaves of n. It is incomplete if n lacks one of them.
func (s *Sample) extract(b *builder, n node) node {
	for !n.isNil() && n.kind != kindPruned && !s.accepts(n) {
		if s.ByRank {
			return s.chooseWindow(n).extract(b, n)
		}
		n = n.getChild(getBit(&s.Path, int(n.depth)))
	}
	return n
}

// A window is length consecutive leaves of a node from the rank start, continuing at the first leaf
// after the last. The empty window is the zero value.
type window struct{ start, length int }

// split returns the windows of the children of a node with leafCount leaves, leftCount on its left.
func (w window) split(leftCount, leafCount int) [2]window {
	return [2]window{w.intersect(0, leftCount, leafCount), w.intersect(leftCount, leafCount, leafCount)}
}

// intersect returns the part of w in the ranks from first to before end, relative to first.
func (w window) intersect(first, end, leafCount int) window {
	direct := max(0, min(w.start+w.length, end)-max(w.start, first))
	wrapped := max(0, min(w.start+w.length-leafCount, end)-first)
	if direct == 0 {
		return window{0, wrapped}
	}
	return window{max(0, w.start-first), direct + wrapped}
}

func (w window) extract(b *builder, n node) node {
	if n.kind == kindPruned || w.length >= int(n.leafCount) {
		return n
	}
	windows := w.split(n.countLeftLeaves(n.getChildren()), int(n.leafCount))
	for side := range windows {
		if windows[1-side].length == 0 {
			return windows[side].extract(b, n.getChild(side))
		}
	}
	var parts [2]node
	for side := range parts {
		if parts[side] = windows[side].extract(b, n.getChild(side)); !parts[side].isComplete() {
			return parts[side]
		}
	}
	return b.newParent(n.getPrefix(), parts[0], parts[1])
}

// countLeftLeaves is correct for an inner node unless both of its children are pruned.
func (n node) countLeftLeaves(children [2]node) int {
	if children[0].kind == kindPruned {
		return int(n.leafCount) - int(children[1].leafCount)
	}
	return int(children[0].leafCount)
}
