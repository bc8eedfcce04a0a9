package trie

import (
	"bytes"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
)

const testMaxLength = 1 << 20

// The last sample's window wraps around.
var testSamples = []Sample{
	{Path: Key(bytes.Repeat([]byte{0x9d, 0x35}, 16)), MaxLeaves: 3},
	{Path: Key{0x5d}, MaxLeaves: 3, ByRank: true},
	{Path: Key{0xfe}, MaxLeaves: 8, ByRank: true},
}

func runForEachSample(t *testing.T, test func(*testing.T, Sample)) {
	for index, sample := range testSamples {
		t.Run(strconv.Itoa(index), func(t *testing.T) { test(t, sample) })
	}
}

// selectNaively is the definition of the keys that a selector names.
func selectNaively(model map[Key][]byte, selector Selector, sample Sample) (keys []Key, prefixCount int) {
	keys = slices.DeleteFunc(slices.SortedFunc(maps.Keys(model), compareKeys), func(key Key) bool {
		return !selector.Prefix.Contains(NewPrefix(key, KeyBits))
	})
	prefixCount = len(keys)
	if selector.Sampled && sample.ByRank && len(keys) > int(sample.MaxLeaves) {
		return slices.Repeat(keys, 2)[len(keys)*int(sample.Path[0])/256:][:2*sample.MaxLeaves/3], prefixCount
	}
	for selector.Sampled && len(keys) > int(sample.MaxLeaves) {
		depth := countCommonBits(&keys[0], &keys[len(keys)-1])
		keys = slices.DeleteFunc(keys, func(key Key) bool { return getBit(&key, depth) != getBit(&sample.Path, depth) })
	}
	return keys, prefixCount
}

func generateSelector(random *rand.Rand) Selector {
	prefix := generatePrefix(random)
	return Selector{prefix, prefix.Len() < 4 || random.IntN(2) == 0}
}

// checkSelect checks that whatever partial proves for selector is true, and returns whether it does.
func checkSelect(t *testing.T, partial Partial, model map[Key][]byte, selector Selector) bool {
	t.Helper()
	leaves, prefixCount, proven := partial.Select(selector)
	if proven {
		expected, expectedCount := selectNaively(model, selector, partial.selection.sample)
		checkLeaves(t, leaves.All(), model, func(key Key) bool { return slices.Contains(expected, key) })
		if prefixCount != expectedCount {
			t.Fatalf("selector %v has count %d, expected %d", selector, prefixCount, expectedCount)
		}
	}
	return proven
}

func mustProve(t testing.TB, base, next Version) []byte {
	t.Helper()
	delta, err := ProveDelta(base, next, testMaxLength)
	if err != nil {
		t.Fatal(err)
	}
	return delta
}

func TestDeltaFollowsTrieAndSelection(t *testing.T) {
	runForEachSample(t, testDeltaFollowsTrieAndSelection)
}

func testDeltaFollowsTrieAndSelection(t *testing.T, sample Sample) {
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 2))
		editor, model := Trie{}.Edit(), map[Key][]byte{}
		partial, base := NewPartial(sample), Version{Selection: NewSelection(sample)}
		for range 60 {
			editRandomly(random, editor, model, random.IntN(1+int(seed%8)))
			var add, remove []Selector
			for range random.IntN(3) {
				add = append(add, generateSelector(random))
			}
			for _, selector := range base.Selection.Selectors() {
				if random.IntN(6) == 0 {
					remove = append(remove, selector)
				}
			}
			next := Version{editor.Commit(), base.Selection.Update(add, remove)}
			if random.IntN(10) == 0 {
				base = Version{} // the prover has lost the base
			}
			var err error
			partial, err = CheckDelta(partial, mustProve(t, base, next), next.Trie.Root(), next.Selection)
			if err != nil {
				t.Fatalf("seed %d: %v", seed, err)
			}
			for _, selector := range slices.Concat(next.Selection.Selectors(), add) {
				if !checkSelect(t, partial, model, selector) {
					t.Fatalf("seed %d: selector %v of the selection is not proven", seed, selector)
				}
			}
			checkSelect(t, partial, model, generateSelector(random))
			// A Partial that was reached by deltas holds no more than a self-contained proof does.
			if !bytes.Equal(mustProve(t, Version{}, Version{partial.nodes, next.Selection}), mustProve(t, Version{}, next)) {
				t.Fatalf("seed %d: the Partial differs from a self-contained proof", seed)
			}
			if delta := mustProve(t, next, next); len(delta) != 1 {
				t.Fatalf("seed %d: delta without a change has %d bytes, expected 1", seed, len(delta))
			}
			base = next
		}
	}
}

// A deltaFixture is a Partial and the next version, whose contents are model.
type deltaFixture struct {
	format     Format
	partial    Partial
	base, next Version
	model      map[Key][]byte
}

func newDeltaFixture(t testing.TB, sample Sample) deltaFixture {
	random := rand.New(rand.NewPCG(3, 3))
	f, editor := deltaFixture{model: map[Key][]byte{}}, Trie{}.Edit()
	advance := func(selection Selection, count int) Version {
		editRandomly(random, editor, f.model, count)
		for range 6 {
			selection = selection.Update([]Selector{{NewPrefix(generateKey(random), 80), random.IntN(2) == 0}}, nil)
		}
		return Version{editor.Commit(), selection}
	}
	f.base = advance(NewSelection(sample).Update([]Selector{{Sampled: true}}, nil), 500)
	f.next = advance(f.base.Selection, 30)
	var err error
	f.partial, err = CheckDelta(Partial{}, mustProve(t, Version{}, f.base), f.base.Trie.Root(), f.base.Selection)
	if err != nil {
		t.Fatal(err)
	}
	return f
}

// checkSoundness checks that delta is either rejected or proves the true contents.
func (f deltaFixture) checkSoundness(t *testing.T, delta []byte) (accepted bool) {
	t.Helper()
	partial, err := f.format.CheckDelta(f.partial, delta, f.next.Trie.Root(), f.next.Selection)
	if err != nil {
		return false
	}
	for _, selector := range f.next.Selection.Selectors() {
		if !checkSelect(t, partial, f.model, selector) {
			t.Fatalf("accepted delta %x does not prove selector %v", delta, selector)
		}
	}
	return true
}

func TestCorruptDeltaIsRejected(t *testing.T) { runForEachSample(t, testCorruptDeltaIsRejected) }

func testCorruptDeltaIsRejected(t *testing.T, sample Sample) {
	f := newDeltaFixture(t, sample)
	delta := mustProve(t, f.base, f.next)
	if !f.checkSoundness(t, delta) {
		t.Fatal("the genuine delta is rejected")
	}
	for index := range delta {
		corrupt := bytes.Clone(delta)
		corrupt[index] ^= 1 << (index % 8)
		if f.checkSoundness(t, corrupt) || f.checkSoundness(t, delta[:index]) {
			t.Fatalf("delta that is corrupt or cut at byte %d is accepted", index)
		}
	}
}

// A delta for fewer selectors has the right root, and hides leaves behind their hashes.
func TestIncompleteDeltaIsRejected(t *testing.T) { runForEachSample(t, testIncompleteDeltaIsRejected) }

func testIncompleteDeltaIsRejected(t *testing.T, sample Sample) {
	f := newDeltaFixture(t, sample)
	rejectedCount := 0
	for _, selector := range f.next.Selection.Selectors() {
		smaller := Version{f.next.Trie, f.next.Selection.Update(nil, []Selector{selector})}
		if !f.checkSoundness(t, mustProve(t, f.base, smaller)) {
			rejectedCount++
		}
	}
	if rejectedCount == 0 {
		t.Fatal("no selector's omission changed the delta")
	}
	otherPath := NewSelection(Sample{MaxLeaves: sample.MaxLeaves, ByRank: sample.ByRank}).Update(f.next.Selection.Selectors(), nil)
	if f.checkSoundness(t, mustProve(t, Version{}, Version{f.next.Trie, otherPath})) {
		t.Fatal("delta for another sample is accepted")
	}
}

func TestProveDeltaLimitsLength(t *testing.T) {
	if _, err := ProveDelta(Version{}, newDeltaFixture(t, testSamples[0]).next, 100); !errors.Is(err, ErrDeltaTooLarge) {
		t.Fatalf("error is %v, expected ErrDeltaTooLarge", err)
	}
}

func FuzzCheckDelta(f *testing.F) {
	var fixtures []deltaFixture
	for _, sample := range testSamples {
		fixture := newDeltaFixture(f, sample)
		f.Add(mustProve(f, fixture.base, fixture.next))
		f.Add(mustProve(f, Version{}, fixture.next))
		fixtures = append(fixtures, fixture)
	}
	f.Fuzz(func(t *testing.T, delta []byte) {
		for _, fixture := range fixtures {
			fixture.checkSoundness(t, delta)
		}
	})
}
