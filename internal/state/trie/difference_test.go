package trie

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestDifferencesMatchMaps(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 2))
	editor, model := Trie{}.Edit(), map[Key][]byte{}
	for round := range 100 {
		before, modelBefore := editor.Commit(), maps.Clone(model)
		editRandomly(random, editor, model, random.IntN(8)+round%10/9*8*walkCount)
		after := editor.Commit()
		if round%2 == 0 { // Equal subtrees then share no node.
			rebuilt := Trie{}.Edit()
			for key, value := range after.All() {
				rebuilt.Set(key, value)
			}
			after = rebuilt.Commit()
		}
		union := maps.Clone(model)
		maps.Copy(union, modelBefore)
		expected := slices.DeleteFunc(slices.SortedFunc(maps.Keys(union), compareKeys), func(key Key) bool { return bytes.Equal(model[key], modelBefore[key]) })
		count := 0
		for oldLeaf, leaf := range after.Differences(before) {
			if count == len(expected) {
				t.Fatalf("round %d has more than %d differences", round, count)
			}
			requireLeaf(t, oldLeaf, expected[count], modelBefore)
			requireLeaf(t, leaf, expected[count], model)
			count++
		}
		if count != len(expected) {
			t.Fatalf("round %d has %d differences, expected %d", round, count, len(expected))
		}
		for range after.Differences(before) {
			break // The runtime panics if the iterator continues.
		}
	}
}

func requireLeaf(t *testing.T, leaf Node, key Key, model map[Key][]byte) {
	t.Helper()
	value, isPresent := model[key]
	if leaf.IsZero() == isPresent || isPresent && (leaf.Key() != key || !bytes.Equal(leaf.AppendValue(nil), value)) {
		t.Fatalf("leaf differs from the value %x of key %x", value, key)
	}
}

// BenchmarkChangedSince lists 2,000 changes between consecutive versions of a million leaves.
func BenchmarkChangedSince(b *testing.B) {
	const leafCount, changeCount = 1_000_000, 2000
	applyUpdates := func(base Trie, first, count int, value byte) Trie {
		updates := make([]Update, count)
		for i := range updates {
			updates[i] = Update{sha256.Sum256(binary.BigEndian.AppendUint32(nil, uint32(first+i))), bytes.Repeat([]byte{value}, 80)}
		}
		return base.Apply(updates)
	}
	versions := []Trie{applyUpdates(Trie{}, 0, leafCount, 0)}
	for first := 0; first < leafCount/2; first += changeCount {
		versions = append(versions, applyUpdates(versions[len(versions)-1], first, changeCount, 1))
	}
	b.ResetTimer()
	for step := range (b.N + changeCount - 1) / changeCount {
		index := step * 37 % (len(versions) - 1)
		for range versions[index+1].ChangedSince(versions[index]) {
		}
	}
}
