package delta

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/state/nametrie"
	"github.com/lomafreight/septet/internal/state/trie"
)

func TestDeltaWithOffsetsFollowsTrieAndSelection(t *testing.T) {
	t.Parallel()
	shiftedCount := 0
	for seed := range uint64(120) {
		random, sample, m := rand.New(rand.NewPCG(seed, 7)), offsetSamples[seed%3], &model{values: map[trie.Key][]byte{}}
		m.editRandomly(random, int(seed%5*seed))
		partial, base := NewPartial(sample), Version{Selection: NewSelection(sample)}
		for range 60 {
			m.editRandomly(random, random.IntN(1+int(seed%32)))
			var add []Selector
			for range random.IntN(2) * random.IntN(4) {
				add = append(add, generateSelector(random))
			}
			remove := slices.DeleteFunc(slices.Clone(base.Selection.Selectors()), func(Selector) bool { return random.IntN(20) > 0 })
			next := Version{Trie: m.Trie, Selection: base.Selection.Update(add, remove)}
			if random.IntN(10) == 0 {
				base = Version{} // the server has lost the base
			}
			partial = mustApply(t, partial, mustEncode(t, base, next), next)
			base = Version{m.Trie, next.Selection, partial.offsets}
			for _, selector := range next.Selection.Selectors() {
				if !m.checkSelector(t, partial, sample, selector) {
					t.Fatalf("seed %d: selector %v of the selection is not proven", seed, selector)
				}
			}
			// A host may state any offsets, which gives it a delta that it cannot use.
			mustEncode(t, Version{base.Trie, base.Selection, Offsets(strings.Repeat("\x80\x7f", random.IntN(20)))}, Version{Trie: m.Trie, Selection: next.Selection.Update([]Selector{generateSelector(random)}, nil)})
			shiftedCount += min(len(partial.offsets), 1)
		}
	}
	if shiftedCount < 500 {
		t.Errorf("%d versions have an offset, expected at least 500", shiftedCount)
	}
}

// A churningService is one large service, and the resolvers that sample it.
type churningService struct {
	random   *rand.Rand
	trie     trie.Trie
	keys     []trie.Key
	partials []*Partial
}

var serviceSelector = Selector{trie.NewPrefix(trie.Key{}, nametrie.ServiceBits), true}

func newChurningService(t *testing.T, leafCount, resolverCount int, maxOffset uint16) *churningService {
	s := &churningService{random: rand.New(rand.NewPCG(1, 8)), keys: make([]trie.Key, leafCount)}
	for number := range resolverCount {
		sample := Sample{Path: trie.Key{byte(number * 256 / resolverCount)}, MaxLeaves: nametrie.SampleSize, MaxOffset: maxOffset}
		s.partials = append(s.partials, &Partial{selection: NewSelection(sample).Update([]Selector{serviceSelector}, nil)})
	}
	s.replaceLeaves(t, s.random.Perm(leafCount))
	return s
}

// replaceLeaves syncs each resolver, and returns the number of leaves that are new in the samples.
func (s *churningService) replaceLeaves(t *testing.T, indexes []int) (addedCount int) {
	base, editor := s.trie, s.trie.Edit()
	for _, index := range indexes {
		editor.Delete(s.keys[index])
		for position := prefixLength; position < prefixLength+8; position++ {
			s.keys[index][position] = byte(s.random.Uint32())
		}
		editor.Set(s.keys[index], append(bytes.Clone(s.keys[index][:]), 1))
	}
	s.trie = editor.Commit()
	for number, held := range s.partials {
		next, isHeld := Version{Trie: s.trie, Selection: held.selection}, map[string]bool{}
		held.VisitValues(serviceSelector, func(value []byte) { isHeld[string(value)] = true })
		s.partials[number] = mustApply(t, held, mustEncode(t, Version{base, held.selection, held.offsets}, next), next)
		s.partials[number].VisitValues(serviceSelector, func(value []byte) {
			if !isHeld[string(value)] {
				addedCount++
			}
		})
	}
	return addedCount
}

func TestOffsetsKeepASampleWhileOtherLeavesChange(t *testing.T) {
	t.Parallel()
	var addedCounts [2]int
	for index, maxOffset := range []uint16{0, 8} {
		s := newChurningService(t, 5000, 16, maxOffset)
		for range 100 {
			addedCounts[index] += s.replaceLeaves(t, s.random.Perm(len(s.keys))[:5])
		}
	}
	if 4*addedCounts[1] > addedCounts[0] {
		t.Errorf("the samples gain %d leaves with offsets and %d without, expected at most a quarter", addedCounts[1], addedCounts[0])
	}
}

func TestOffsetsKeepTheLoadEven(t *testing.T) {
	t.Parallel()
	const leafCount, resolverCount = 256, 256
	s, resolverCounts := newChurningService(t, leafCount, resolverCount, 8), map[string]int{}
	for range 30 {
		s.replaceLeaves(t, s.random.Perm(leafCount)[:8])
	}
	for _, partial := range s.partials {
		partial.VisitValues(serviceSelector, func(value []byte) { resolverCounts[string(value)]++ })
	}
	for value, count := range resolverCounts {
		if len(resolverCounts) != leafCount || count < 16 || count > 48 {
			t.Fatalf("%d leaves are sampled, and %x by %d resolvers; expected all, each by 16 to 48", len(resolverCounts), value, count)
		}
	}
}

func TestOffsetBeyondTheMaximumIsRejected(t *testing.T) {
	s := newChurningService(t, 500, 2, maxSampleSize)
	base, held := s.trie, s.partials[1]
	editor := base.Edit()
	for number := range byte(40) { // These precede the window.
		key := trie.Key{len(trie.Key{}) - 1: 1 + number}
		editor.Set(key, append(key[:], 1))
	}
	next := Version{Trie: editor.Commit(), Selection: held.selection}
	encoded := mustEncode(t, Version{Trie: base, Selection: held.selection}, next)
	if offset := mustApply(t, held, encoded, next).offsets.getOffset(0); offset <= 8 {
		t.Fatalf("offset is %d, expected more than 8", offset)
	}
	held.selection.sample.MaxOffset = 8
	if _, err := held.applyDelta(xorCodec{}, encoded, next.Trie.Root(), held.selection); err == nil || !strings.Contains(err.Error(), "offset") {
		t.Errorf("error is %v, expected one about the offset", err)
	}
}

func TestSampleWithoutOffsetsHasTheEncodingOfStateVersion3(t *testing.T) {
	for expected, sample := range map[string]Sample{"\x80\x30": {MaxLeaves: 48}, "\x84\x30": {MaxLeaves: 48, MaxOffset: 8}} {
		var decoded Sample
		encoded := wire.Marshal(&sample)
		if err := wire.Unmarshal(encoded, &decoded); err != nil || decoded != sample || string(encoded[len(sample.Path):]) != expected {
			t.Errorf("%+v is encoded as %x, and decoded as %+v with error %v", sample, encoded, decoded, err)
		}
	}
}
