// Package changes encodes how the endpoints of a selection differ between two versions of the name trie.
//
// The encoding holds no hashes, so only a quorum's signatures authenticate it. For each selector whose result
// has changed it has the selector's index, twice the new endpoint count plus 1 if that is the whole
// service, and then the edits that give those endpoints. An edit is a count and an index, which copy held
// endpoints, or 0 and one new endpoint. Integers are unsigned varints.
//
// Invariant: the bytes are a function of the contents of the two tries and of the selection, so that every
// member computes the same ones.
package changes

import (
	"encoding/binary"
	"slices"
	"sort"
	"time"

	"github.com/lomafreight/septet/internal/state/nametrie"
	"github.com/lomafreight/septet/internal/state/trie"
)

const (
	// MaxSelectors bounds a selection, since every member stores those of all resolvers.
	MaxSelectors = 512
	// MaxLength bounds the changes of one selection, at about 2,500 endpoints.
	MaxLength = 64 << 10
)

// IsSupported reports whether an Encoder accepts selection.
func IsSupported(selection trie.Selection) bool {
	return selection.Sample().ByRank && len(selection.Selectors()) <= MaxSelectors &&
		!slices.ContainsFunc(selection.Selectors(), func(s trie.Selector) bool { return s.Prefix.Len() < nametrie.ServiceBits })
}

// An Encoder produces the changes of many selections between one pair of tries. It is not safe for concurrent use.
type Encoder struct {
	base, next trie.Trie
	filter     *trie.ChangeFilter
	prefixes   map[trie.Prefix]*prefixChanges
	cost       *time.Duration
}

// prefixChanges compares the leaves of one prefix.
type prefixChanges struct {
	baseCount int
	next      trie.Trie
	runs      []trie.CommonRun
	// unsampled is the encoding for a resolver that holds and needs every leaf, once one has asked.
	unsampled []byte
	// endpoints holds the encoded leaves of the next trie by rank, once a sample has needed them.
	endpoints map[int][]byte
}

// NewEncoder returns an Encoder that adds an estimate of its processor time to *cost.
func NewEncoder(base, next trie.Trie, cost *time.Duration) *Encoder {
	*cost += 100 * time.Microsecond
	return &Encoder{base, next, trie.NewChangeFilter(base, next), map[trie.Prefix]*prefixChanges{}, cost}
}

// AppendChanges appends the changes of a supported selection, unless they exceed MaxLength.
func (e *Encoder) AppendChanges(output []byte, selection trie.Selection) (_ []byte, fits bool) {
	start, sample, selectors := len(output), selection.Sample(), selection.Selectors()
	for index := 0; index < len(selectors) && len(output)-start <= MaxLength; index++ {
		if selector := &selectors[index]; e.filter.MayDiffer(&selector.Prefix) {
			output = e.appendSelector(output, index, selector, &sample)
		}
	}
	*e.cost += time.Duration(20*len(selectors)+2*(len(output)-start)) * time.Nanosecond
	if len(output)-start > MaxLength {
		return output[:start], false
	}
	return output, true
}

func (e *Encoder) appendSelector(output []byte, index int, selector *trie.Selector, sample *trie.Sample) []byte {
	p := e.comparePrefix(selector.Prefix)
	if p == nil {
		return output
	}
	held, needed := rankSet{{End: p.baseCount}}, rankSet{{End: p.next.Len()}}
	if selector.Sampled {
		held, needed = sample.ListRanks(p.baseCount), sample.ListRanks(p.next.Len())
	}
	wasComplete, isComplete := held.countLeaves() == p.baseCount, needed.countLeaves() == p.next.Len()
	if wasComplete && isComplete {
		if p.unsampled == nil {
			p.unsampled, _ = p.appendEdits(nil, held, needed)
		}
		return append(binary.AppendUvarint(output, uint64(index)), p.unsampled...)
	}
	if p.endpoints == nil {
		p.endpoints = map[int][]byte{}
	}
	extended, copiedCount := p.appendEdits(binary.AppendUvarint(output, uint64(index)), held, needed)
	if wasComplete == isComplete && copiedCount == held.countLeaves() && copiedCount == needed.countLeaves() {
		return extended[:len(output)]
	}
	return extended
}

// comparePrefix returns nil if no leaf of prefix has changed.
func (e *Encoder) comparePrefix(prefix trie.Prefix) *prefixChanges {
	p, found := e.prefixes[prefix]
	if found {
		return p
	}
	*e.cost += 500 * time.Nanosecond
	if base, next := e.base.Subtree(prefix), e.next.Subtree(prefix); base.Root() != next.Root() {
		p = &prefixChanges{baseCount: base.Len(), next: next}
		// A resolver drops the leaves that only collide with an instance's prefix, so those cannot be copied.
		if prefix.Len() == nametrie.ServiceBits {
			p.runs = trie.ListCommonRuns(base, next)
		}
		*e.cost += time.Duration(len(p.runs)) * 200 * time.Nanosecond
	}
	e.prefixes[prefix] = p
	return p
}

func (p *prefixChanges) appendEdits(output []byte, held, needed rankSet) (_ []byte, copiedCount int) {
	header := uint64(2 * needed.countLeaves())
	if needed.countLeaves() == p.next.Len() {
		header++
	}
	maxLength := len(output) + MaxLength
	output = binary.AppendUvarint(output, header)
	for _, ranks := range needed {
		for rank := ranks.Start; rank < ranks.End && len(output) <= maxLength; {
			index, count := p.findHeld(rank, held)
			count = min(count, ranks.End-rank)
			output = binary.AppendUvarint(output, uint64(count))
			if count == 0 {
				output = p.appendLeaf(output, rank)
			} else {
				output = binary.AppendUvarint(output, uint64(index))
			}
			rank, copiedCount = rank+max(count, 1), copiedCount+count
		}
	}
	return output, copiedCount
}

func (p *prefixChanges) appendLeaf(output []byte, rank int) []byte {
	if encoded, found := p.endpoints[rank]; found {
		return append(output, encoded...)
	}
	start := len(output)
	output = appendEndpoint(output, p.next.GetByRank(rank))
	if p.endpoints != nil {
		p.endpoints[rank] = slices.Clone(output[start:])
	}
	return output
}

// findHeld returns the index among the held leaves of the next trie's leaf at rank, and the number of leaves
// from there that are consecutive in both. That is 0 if the leaf is not held.
func (p *prefixChanges) findHeld(rank int, held rankSet) (index, count int) {
	runIndex := sort.Search(len(p.runs), func(i int) bool { return p.runs[i].NextRank+p.runs[i].Length > rank })
	if runIndex == len(p.runs) || p.runs[runIndex].NextRank > rank {
		return 0, 0
	}
	run := p.runs[runIndex]
	baseRank := run.BaseRank + rank - run.NextRank
	for _, ranks := range held {
		if ranks.Start <= baseRank && baseRank < ranks.End {
			return index + baseRank - ranks.Start, min(ranks.End, run.BaseRank+run.Length) - baseRank
		}
		index += ranks.Len()
	}
	return 0, 0
}

// A rankSet is the leaves of one prefix that a selector names.
type rankSet [2]trie.RankRange

func (s rankSet) countLeaves() int { return s[0].Len() + s[1].Len() }
