package trie

import (
	"math/rand/v2"
	"runtime"
	"testing"

	"github.com/lomafreight/septet/internal/base/arena"
	"github.com/lomafreight/septet/schema"
)

// An observedCodec calls onLeaf with the input that follows each leaf.
type observedCodec struct {
	xorCodec
	onLeaf func(rest []byte)
}

func (c observedCodec) ReadLeaf(input, reference []byte) (key Key, value, rest []byte, err error) {
	key, value, rest, err = c.xorCodec.ReadLeaf(input, reference)
	c.onLeaf(rest)
	return key, value, rest, err
}

// makePackedDelta returns a trie with leafCount random keys, and the delta that proves all of it.
func makePackedDelta(t *testing.T, leafCount int, makeValue func(Key) []byte) (Version, []byte) {
	editor, random := Trie{}.Edit(), rand.NewChaCha8([32]byte{})
	for range leafCount {
		var key Key
		_, _ = random.Read(key[:])
		editor.Set(key, makeValue(key))
	}
	selection := NewSelection(Sample{}).Update([]Selector{{}}, nil)
	var diff Diff
	diff.Reset(Trie{}, editor.Commit())
	delta, err := diff.AppendDelta(nil, packedFormat, Selection{}, selection, 16<<20)
	if err != nil {
		t.Fatal(err)
	}
	return Version{diff.next, selection}, delta
}

func measureLiveHeap() int {
	var stats runtime.MemStats
	arena.Collect()
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

func TestLargeDeltaIsRetainedOnlyAfterItsRootIsChecked(t *testing.T) {
	const leafCount = 150_000
	version, delta := makePackedDelta(t, leafCount, func(key Key) []byte { return append(key[:], 1) })
	initialLength, retainedLength := measureLiveHeap(), 0
	format := packedFormat
	format.Leaves = observedCodec{onLeaf: func(rest []byte) {
		if len(rest) == 0 {
			retainedLength = measureLiveHeap() - initialLength
		}
	}}
	_, err := format.CheckDelta(Partial{}, delta, schema.Hash{1}, version.Selection)
	if err == nil || retainedLength == 0 || retainedLength > 12<<20 {
		t.Errorf("a wrong root gives error %v after retaining %d bytes, expected an error and at most 12 MiB", err, retainedLength)
	}

	partial, err := packedFormat.CheckDelta(Partial{}, delta, version.Trie.Root(), version.Selection)
	heldCount := 0
	for range partial.nodes.All() {
		heldCount++
	}
	if err != nil || heldCount != leafCount {
		t.Errorf("the right root gives %d leaves and error %v, expected %d leaves", heldCount, err, leafCount)
	}
}

// A LeafCodec may encode a repeated value in one byte.
func TestDeltaThatRepeatsALeafIsRejectedAtOnce(t *testing.T) {
	version, delta := makePackedDelta(t, 1000, func(Key) []byte { return make([]byte, len(Key{})+1) })
	format, leafCount := packedFormat, 0
	format.Leaves = observedCodec{onLeaf: func([]byte) { leafCount++ }}
	_, err := format.CheckDelta(Partial{}, delta, version.Trie.Root(), version.Selection)
	if err == nil || leafCount > 2 {
		t.Errorf("error is %v after %d leaves, expected an error after at most 2", err, leafCount)
	}
}
