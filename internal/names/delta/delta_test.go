package delta

import (
	"bytes"
	"crypto/sha256"
	"crypto/subtle"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"reflect"
	"runtime"
	"slices"
	"testing"

	"github.com/lomafreight/septet/internal/state/nametrie"
	"github.com/lomafreight/septet/internal/state/trie"
	"github.com/lomafreight/septet/schema"
)

// An xorCodec is for values that are a key and one byte. It fails unless both sides use the same reference.
type xorCodec struct{ onLeaf func(rest []byte) }

func (xorCodec) AppendPacked(output, value, reference []byte) []byte {
	masked := bytes.Clone(value)
	subtle.XORBytes(masked, masked, reference)
	return append(output, masked...)
}

func (c xorCodec) AppendUnpacked(output, input, reference []byte) (extended []byte, key trie.Key, rest []byte, err error) {
	if len(input) <= len(key) {
		return output, key, nil, io.ErrUnexpectedEOF
	}
	value := c.AppendPacked(nil, input[:len(key)+1], reference)
	if c.onLeaf != nil {
		c.onLeaf(input[len(value):])
	}
	return append(output, value...), trie.Key(value), input[len(value):], nil
}

// The last sample's window wraps around.
var testSamples = []Sample{{Path: trie.Key{0x5d}, MaxLeaves: 3}, {Path: trie.Key{0x11}, MaxLeaves: 1}, {Path: trie.Key{0xfe}, MaxLeaves: 8}}

// offsetSamples are those that a delta may shift. The last can go around a small prefix more than once.
var offsetSamples = []Sample{{Path: trie.Key{0x5d}, MaxLeaves: 3, MaxOffset: 1}, {Path: trie.Key{0xfe}, MaxLeaves: 8, MaxOffset: 2}, {MaxLeaves: 1, MaxOffset: 8}}

// generateKey returns one of 2,048 keys of 32 services, which branch in every word.
func generateKey(random *rand.Rand) (key trie.Key) {
	for _, index := range []int{0, 5, 63, 64, 127, 128, 131, 140, 191, 192, 255} {
		key[index/8] |= byte(random.IntN(2)) << (7 - index%8)
	}
	return key
}

func generateSelector(random *rand.Rand) Selector {
	return Selector{trie.NewPrefix(generateKey(random), []int{128, 128, 128, 132, 192, 256}[random.IntN(6)]), random.IntN(4) > 0}
}

// A model is a trie and its contents.
type model struct {
	trie.Trie
	values map[trie.Key][]byte
}

func (m *model) editRandomly(random *rand.Rand, count int) {
	editor, keys := m.Edit(), slices.SortedFunc(maps.Keys(m.values), compareKeys)
	for range count {
		if key := generateKey(random); len(keys) == 0 || random.IntN(3) > 0 {
			m.values[key] = append(key[:], byte(random.IntN(256)))
			editor.Set(key, m.values[key])
		} else {
			key = keys[random.IntN(len(keys))]
			delete(m.values, key)
			editor.Delete(key)
		}
	}
	m.Trie = editor.Commit()
}

func compareKeys(a, b trie.Key) int { return bytes.Compare(a[:], b[:]) }

// checkSelector checks that whatever source proves for selector is true, and returns whether it does.
func (m *model) checkSelector(t *testing.T, source Source, sample Sample, selector Selector) bool {
	t.Helper()
	keys := slices.DeleteFunc(slices.Collect(maps.Keys(m.values)), func(key trie.Key) bool { return !selector.Prefix.Contains(trie.NewPrefix(key, trie.KeyBits)) })
	slices.SortFunc(keys, compareKeys)
	if subtree, isProven := source.FindSubtree(selector.Prefix); isProven && subtree != (Subtree{m.Subtree(selector.Prefix).Root(), len(keys)}) {
		t.Fatalf("selector %v has the subtree %v, expected %d leaves", selector, subtree, len(keys))
	}
	if selector.Sampled && len(keys) > int(sample.MaxLeaves) {
		start := len(keys) * int(sample.Path[0]) / 256
		if partial, isPartial := source.(*Partial); isPartial && slices.Contains(partial.selection.selectors, selector) {
			offset := partial.offsets.getOffset(slices.Index(partial.selection.selectors, selector))
			if start = (start + offset + len(keys)*maxSampleSize) % len(keys); max(offset, -offset) > int(sample.MaxOffset) {
				t.Fatalf("selector %v has the offset %d, expected at most %d", selector, offset, sample.MaxOffset)
			}
		}
		keys = slices.SortedFunc(slices.Values(slices.Repeat(keys, 2)[start:][:max(1, 2*sample.MaxLeaves/3)]), compareKeys)
	}
	var actual, expected []byte
	for _, key := range keys {
		expected = append(expected, m.values[key]...)
	}
	isProven := source.VisitValues(selector, func(value []byte) { actual = append(actual, value...) })
	if isProven && !bytes.Equal(actual, expected) {
		t.Fatalf("selector %v has the values %x, expected %x", selector, actual, expected)
	}
	return isProven
}

func mustEncode(t testing.TB, base, next Version) []byte {
	t.Helper()
	encoded, err := new(Encoder).appendDelta(nil, xorCodec{}, &base, &next, 16<<20)
	if err != nil {
		t.Fatal(err)
	}
	return encoded
}

func mustApply(t testing.TB, partial *Partial, encoded []byte, next Version) *Partial {
	t.Helper()
	result, err := partial.applyDelta(xorCodec{}, encoded, next.Trie.Root(), next.Selection)
	if err != nil {
		t.Fatal(err)
	}
	return result
}

// releasedDigest is that of all the deltas of this test, which the decoder of state version 3 has accepted.
const releasedDigest = "819dfae68c05faeff9ba925233fb6e6a78663825d25fce017bd592520d147462"

func TestDeltaFollowsTrieAndSelection(t *testing.T) {
	t.Parallel()
	digest := sha256.New()
	for seed := range uint64(120) {
		random, sample, m := rand.New(rand.NewPCG(seed, 2)), testSamples[seed%3], &model{values: map[trie.Key][]byte{}}
		m.editRandomly(random, int(seed%5*seed))
		partial, base := NewPartial(sample), Version{Selection: NewSelection(sample)}
		for range 60 {
			m.editRandomly(random, random.IntN(1+int(seed%16)))
			var add, remove []Selector
			for range random.IntN(2) * random.IntN(4) {
				add = append(add, generateSelector(random))
			}
			for _, selector := range base.Selection.Selectors() {
				if random.IntN(20) == 0 {
					remove = append(remove, selector)
				}
			}
			next := Version{Trie: m.Trie, Selection: base.Selection.Update(add, remove)}
			if random.IntN(10) == 0 {
				base = Version{} // the server has lost the base
			}
			encoded := mustEncode(t, base, next)
			digest.Write(encoded)
			partial, base = mustApply(t, partial, encoded, next), next
			for _, selector := range next.Selection.Selectors() {
				if !m.checkSelector(t, partial, sample, selector) {
					t.Fatalf("seed %d: selector %v of the selection is not proven", seed, selector)
				}
			}
			m.checkSelector(t, partial, sample, generateSelector(random))
			if direct := mustApply(t, NewPartial(sample), mustEncode(t, Version{}, next), next); !reflect.DeepEqual(partial, direct) {
				t.Fatalf("seed %d: the Partial differs from that of a self-contained proof", seed)
			}
			if encoded := mustEncode(t, next, next); len(encoded) != 1 {
				t.Fatalf("seed %d: delta without a change has %d bytes, expected 1", seed, len(encoded))
			}
		}
	}
	if actual := fmt.Sprintf("%x", digest.Sum(nil)); actual != releasedDigest {
		t.Errorf("the deltas have the digest %s, expected %s", actual, releasedDigest)
	}
}

// A deltaFixture is a Partial and the next version, whose contents are model.
type deltaFixture struct {
	*model
	partial    *Partial
	base, next Version
}

func newDeltaFixture(t testing.TB, sample Sample) deltaFixture {
	random, f := rand.New(rand.NewPCG(3, 3)), deltaFixture{model: &model{values: map[trie.Key][]byte{}}}
	advance := func(selection Selection, count int) Version {
		f.editRandomly(random, count)
		for range 5 {
			selection = selection.Update([]Selector{generateSelector(random)}, nil)
		}
		return Version{Trie: f.Trie, Selection: selection}
	}
	f.base = advance(NewSelection(sample), 500)
	f.partial = mustApply(t, NewPartial(sample), mustEncode(t, Version{}, f.base), f.base)
	if sample.MaxOffset > 0 { // A self-contained proof has no offsets.
		shifted := advance(f.base.Selection, 60)
		f.partial, f.base = mustApply(t, f.partial, mustEncode(t, f.base, shifted), shifted), shifted
		f.base.Offsets = f.partial.offsets
	}
	f.next = advance(f.base.Selection, 60)
	return f
}

// checkSoundness checks that encoded is either rejected or proves the true contents.
func (f deltaFixture) checkSoundness(t *testing.T, encoded []byte) (isAccepted bool) {
	t.Helper()
	partial, err := f.partial.applyDelta(xorCodec{}, encoded, f.Root(), f.next.Selection)
	for _, selector := range f.next.Selection.Selectors() {
		if err == nil && !f.checkSelector(t, partial, f.next.Selection.sample, selector) {
			t.Fatalf("accepted delta %x does not prove selector %v", encoded, selector)
		}
	}
	return err == nil
}

// A flipped bit may be one that completes its group, and that nothing reads.
func TestCorruptDeltaIsRejected(t *testing.T) {
	t.Parallel()
	for _, sample := range slices.Concat(testSamples, offsetSamples) {
		f := newDeltaFixture(t, sample)
		encoded := mustEncode(t, f.base, f.next)
		genuine := mustApply(t, f.partial, encoded, f.next)
		for index := range 8 * len(encoded) {
			corrupt := bytes.Clone(encoded)
			corrupt[index/8] ^= 1 << (index % 8)
			if f.checkSoundness(t, encoded[:index/8]) || f.checkSoundness(t, corrupt) && !reflect.DeepEqual(mustApply(t, f.partial, corrupt, f.next), genuine) {
				t.Fatalf("delta that is corrupt or cut at bit %d is accepted", index)
			}
		}
	}
}

// A delta for fewer selectors has the right root, and hides leaves behind their hashes.
func TestIncompleteDeltaIsRejected(t *testing.T) {
	for _, sample := range testSamples {
		f, rejectedCount := newDeltaFixture(t, sample), 0
		for _, selector := range f.next.Selection.Selectors() {
			if !f.checkSoundness(t, mustEncode(t, f.base, Version{Trie: f.Trie, Selection: f.next.Selection.Update(nil, []Selector{selector})})) {
				rejectedCount++
			}
		}
		otherPath := NewSelection(Sample{Path: trie.Key{0x90}, MaxLeaves: sample.MaxLeaves}).Update(f.next.Selection.Selectors(), nil)
		if rejectedCount == 0 || f.checkSoundness(t, mustEncode(t, Version{}, Version{Trie: f.Trie, Selection: otherPath})) {
			t.Fatalf("%d deltas without a selector are rejected, expected some, and that for another sample", rejectedCount)
		}
	}
}

func TestAppendLimitsLength(t *testing.T) {
	f := newDeltaFixture(t, testSamples[0])
	if _, err := new(Encoder).appendDelta(nil, xorCodec{}, &Version{}, &f.next, 100); !errors.Is(err, ErrTooLarge) {
		t.Fatalf("error is %v, expected ErrTooLarge", err)
	}
}

func FuzzApply(f *testing.F) {
	var fixtures []deltaFixture
	for _, sample := range slices.Concat(testSamples, offsetSamples) {
		fixture := newDeltaFixture(f, sample)
		f.Add(mustEncode(f, fixture.base, fixture.next))
		f.Add(mustEncode(f, Version{}, fixture.next))
		fixtures = append(fixtures, fixture)
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		for _, fixture := range fixtures {
			fixture.checkSoundness(t, encoded)
		}
	})
}

// makeLargeService returns a trie with leafCount random keys of one service, and the delta that proves all of it.
func makeLargeService(t *testing.T, leafCount int, makeValue func(trie.Key) []byte) (Version, []byte) {
	editor, random := trie.Trie{}.Edit(), rand.NewChaCha8([32]byte{})
	for range leafCount {
		var key trie.Key
		_, _ = random.Read(key[prefixLength:])
		editor.Set(key, makeValue(key))
	}
	version := Version{Trie: editor.Commit(), Selection: NewSelection(Sample{}).Update([]Selector{{Prefix: trie.NewPrefix(trie.Key{}, nametrie.ServiceBits)}}, nil)}
	return version, mustEncode(t, Version{}, version)
}

func measureLiveHeap() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

func TestLargeDeltaIsRetainedOnlyAfterItsRootIsChecked(t *testing.T) {
	const leafCount = 150_000
	version, encoded := makeLargeService(t, leafCount, func(key trie.Key) []byte { return append(key[:], 1) })
	initialLength, retainedLength := measureLiveHeap(), 0
	codec := xorCodec{onLeaf: func(rest []byte) {
		if len(rest) == 0 {
			retainedLength = measureLiveHeap() - initialLength
		}
	}}
	_, err := NewPartial(Sample{}).applyDelta(codec, encoded, schema.Hash{1}, version.Selection)
	if err == nil || retainedLength == 0 || retainedLength > 12<<20 {
		t.Errorf("a wrong root gives error %v after retaining %d bytes, expected an error and at most 12 MiB", err, retainedLength)
	}
	heldCount := 0
	mustApply(t, NewPartial(Sample{}), encoded, version).VisitValues(version.Selection.selectors[0], func([]byte) { heldCount++ })
	if heldCount != leafCount {
		t.Errorf("the right root gives %d leaves, expected %d", heldCount, leafCount)
	}
}

// A codec may pack a repeated value in one byte.
func TestDeltaThatRepeatsALeafIsRejectedAtOnce(t *testing.T) {
	version, encoded := makeLargeService(t, 1000, func(trie.Key) []byte { return make([]byte, len(trie.Key{})+1) })
	leafCount := 0
	_, err := NewPartial(Sample{}).applyDelta(xorCodec{onLeaf: func([]byte) { leafCount++ }}, encoded, version.Trie.Root(), version.Selection)
	if err == nil || leafCount > 2 {
		t.Errorf("error is %v after %d leaves, expected an error after at most 2", err, leafCount)
	}
}

func TestBitsRoundTripBetweenBytes(t *testing.T) {
	var w bitWriter
	values := []int{0, 1, -1, 2, -2, 1000, -1000, 1<<30 - 1, 1 - 1<<30}
	for index, value := range values {
		w.writeSignedGolomb(value)
		w.output = append(w.output, byte(index))
	}
	r := bitReader{input: w.output}
	for index, expected := range values {
		if value, marker := r.readSignedGolomb(), r.readBytes(1)[0]; value != expected || int(marker) != index || r.err != nil {
			t.Fatalf("read %d and byte %d with error %v, expected %d and %d", value, marker, r.err, expected, index)
		}
	}
	r = bitReader{input: bytes.Repeat([]byte{0xff}, 100)}
	if value := r.readGolomb(); r.err == nil || len(r.input) < 90 {
		t.Errorf("unterminated code gives %d with error %v and leaves %d bytes, expected an early error", value, r.err, len(r.input))
	}
}

// A new node directly above a held one determines all of its prefix, from which a held selector may diverge.
func TestDeltaInsertsANodeAboveOneThatProvesAnAbsence(t *testing.T) {
	selectService := func(firstByte byte) Selector {
		return Selector{Prefix: trie.NewPrefix(trie.Key{firstByte}, nametrie.ServiceBits)}
	}
	m := &model{values: map[trie.Key][]byte{}}
	addServices := func(firstBytes ...byte) trie.Trie {
		editor := m.Edit()
		for _, firstByte := range firstBytes {
			key := trie.Key{firstByte}
			m.values[key] = append(key[:], 1)
			editor.Set(key, m.values[key])
		}
		m.Trie = editor.Commit()
		return m.Trie
	}
	// The root has the prefix 1, and two pruned children. The absent service has the bit of the right one.
	base := Version{Trie: addServices(0b1000_0000, 0b1100_0000, 0b1110_0000), Selection: NewSelection(Sample{}).Update([]Selector{selectService(0b0100_0000)}, nil)}
	next := Version{Trie: addServices(0b0000_0000), Selection: base.Selection.Update([]Selector{selectService(0b1100_0000)}, nil)}
	partial := mustApply(t, NewPartial(Sample{}), mustEncode(t, Version{}, base), base)
	partial = mustApply(t, partial, mustEncode(t, base, next), next)
	for _, selector := range next.Selection.Selectors() {
		if !m.checkSelector(t, partial, Sample{}, selector) {
			t.Errorf("selector %v of the selection is not proven", selector)
		}
	}
}

// The keys of generateKey have few adjacent branches, and so few nodes whose parent determines their whole prefix.
func TestDeltaFollowsServicesThatBranchAtAdjacentBits(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3000) {
		random, sample, m := rand.New(rand.NewPCG(seed, 5)), testSamples[seed%3], &model{values: map[trie.Key][]byte{}}
		generateDenseKey := func() trie.Key { return trie.Key{0: byte(random.IntN(16)), prefixLength: byte(random.IntN(8))} }
		partial, base := NewPartial(sample), Version{Selection: NewSelection(sample)}
		for range 10 {
			editor := m.Edit()
			for range random.IntN(4) {
				if key := generateDenseKey(); m.values[key] == nil {
					m.values[key] = append(key[:], 1)
					editor.Set(key, m.values[key])
				} else {
					delete(m.values, key)
					editor.Delete(key)
				}
			}
			m.Trie = editor.Commit()
			added := Selector{trie.NewPrefix(generateDenseKey(), nametrie.ServiceBits+8*random.IntN(2)), random.IntN(2) == 0}
			next := Version{Trie: m.Trie, Selection: base.Selection.Update([]Selector{added}, base.Selection.Selectors()[:min(len(base.Selection.Selectors()), random.IntN(2))])}
			partial, base = mustApply(t, partial, mustEncode(t, base, next), next), next
			if direct := mustApply(t, NewPartial(sample), mustEncode(t, Version{}, next), next); !reflect.DeepEqual(partial, direct) || !m.checkSelector(t, partial, sample, added) {
				t.Fatalf("seed %d: the Partial differs from that of a self-contained proof, or does not prove %v", seed, added)
			}
		}
	}
}
