package trie

import "encoding/binary"

// filterBits is the number of leading bits of a key that a ChangeFilter distinguishes.
const filterBits = 12

// A ChangeFilter is a superset of the keys whose leaves differ between two tries.
type ChangeFilter [1 << filterBits]bool

// NewChangeFilter takes time in proportion to the difference, and at most to the size of the filter.
func NewChangeFilter(base, next Trie) *ChangeFilter {
	filter := new(ChangeFilter)
	filter.markChanges(base.root, next.root)
	return filter
}

// MayDiffer requires a prefix of at least 12 bits.
func (f *ChangeFilter) MayDiffer(prefix *Prefix) bool { return f[getFilterIndex(&prefix.key)] }

func getFilterIndex(key *Key) int { return int(binary.BigEndian.Uint16(key[:]) >> (16 - filterBits)) }

func (f *ChangeFilter) markChanges(base, next *node) {
	switch {
	case base == next:
	case base != nil && next != nil && next.depth < filterBits && base.getPrefix() == next.getPrefix():
		f.markChanges(base.children[0], next.children[0])
		f.markChanges(base.children[1], next.children[1])
	default:
		f.markSubtree(base)
		f.markSubtree(next)
	}
}

func (f *ChangeFilter) markSubtree(n *node) {
	if n != nil {
		for offset := range 1 << max(filterBits-int(n.depth), 0) {
			f[getFilterIndex(&n.key)+offset] = true
		}
	}
}

// A CommonRun is Length consecutive leaves that two tries share. A rank is a leaf's index in key order.
type CommonRun struct{ BaseRank, NextRank, Length int }

// ListCommonRuns returns the longest runs that cover the leaves of both tries, in key order. It takes time
// in proportion to the difference.
func ListCommonRuns(base, next Trie) []CommonRun {
	return appendCommonRuns(nil, base.root, next.root, 0, 0)
}

func appendCommonRuns(runs []CommonRun, base, next *node, baseRank, nextRank int) []CommonRun {
	switch {
	case base == nil || next == nil:
		return runs
	case base == next || base.hash == next.hash:
		return appendRun(runs, CommonRun{baseRank, nextRank, next.countLeaves()})
	case countCommonBits(&base.key, &next.key) < int(min(base.depth, next.depth)):
		return runs
	case base.depth < next.depth:
		side := getBit(&next.key, int(base.depth))
		return appendCommonRuns(runs, base.children[side], next, baseRank+side*base.countLeftLeaves(), nextRank)
	case base.depth > next.depth:
		side := getBit(&base.key, int(next.depth))
		return appendCommonRuns(runs, base, next.children[side], baseRank, nextRank+side*next.countLeftLeaves())
	case next.kind == kindLeaf:
		return runs
	default:
		runs = appendCommonRuns(runs, base.children[0], next.children[0], baseRank, nextRank)
		return appendCommonRuns(runs, base.children[1], next.children[1], baseRank+base.countLeftLeaves(), nextRank+next.countLeftLeaves())
	}
}

func appendRun(runs []CommonRun, run CommonRun) []CommonRun {
	if len(runs) > 0 {
		last := &runs[len(runs)-1]
		if last.BaseRank+last.Length == run.BaseRank && last.NextRank+last.Length == run.NextRank {
			last.Length += run.Length
			return runs
		}
	}
	return append(runs, run)
}

// GetByRank returns the value of the leaf at rank, which must be less than Len.
func (t Trie) GetByRank(rank int) []byte {
	n := t.root
	for n.kind == kindInner {
		if leftCount := n.countLeftLeaves(); rank < leftCount {
			n = n.children[0]
		} else {
			n, rank = n.children[1], rank-leftCount
		}
	}
	return n.value
}

// A RankRange is the leaves from the rank Start to before End.
type RankRange struct{ Start, End int }

// Len returns the number of leaves.
func (r RankRange) Len() int { return r.End - r.Start }

// ListRanks returns, in key order, the leaves that a Sample by rank chooses from leafCount.
func (s *Sample) ListRanks(leafCount int) [2]RankRange {
	n := node{leafCount: uint32(leafCount)}
	if s.accepts(&n) {
		return [2]RankRange{{0, leafCount}}
	}
	w := s.chooseWindow(&n)
	return [2]RankRange{{0, max(w.start+w.length-leafCount, 0)}, {w.start, min(w.start+w.length, leafCount)}}
}
