package trie

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/lomafreight/septet/internal/base/arena"
)

// A versionPair is a Trie and the reference with the same updates.
type versionPair struct {
	trie      Trie
	reference *referenceNode
}

// generateUpdates returns at most count updates, whose keys branch at every depth and whose values have every size class.
func generateUpdates(random *rand.Rand, count int) []Update {
	updates := map[Key]Update{}
	for range count {
		key := generateKey(random)
		key[[]int{1, 7, 8, 15, 16, 20}[random.IntN(6)]] = byte(random.IntN(2) << random.IntN(8))
		length := random.IntN(1 << random.IntN(9))
		if random.IntN(100) == 0 {
			length = random.IntN(1 << random.IntN(18))
		}
		updates[key] = Update{key, bytes.Repeat([]byte{byte(random.IntN(256))}, length)}
		if random.IntN(3) == 0 {
			updates[key] = Update{Key: key}
		}
	}
	sorted := slices.SortedFunc(maps.Values(updates), func(a, b Update) int { return compareKeys(a.Key, b.Key) })
	random.Shuffle(len(sorted), func(i, j int) { sorted[i], sorted[j] = sorted[j], sorted[i] })
	return sorted
}

func compareNodes(actual Node, expected *referenceNode) error {
	switch {
	case actual.IsZero() != (expected == nil):
		return fmt.Errorf("IsZero is %t, expected %t", actual.IsZero(), expected == nil)
	case expected == nil:
		return nil
	case actual.Hash() != expected.hash || actual.Key() != expected.key || actual.Depth() != expected.depth || actual.LeafCount() != expected.leafCount:
		return fmt.Errorf("node has key %x, depth %d and hash %s, expected %x, %d and %s", actual.Key(), actual.Depth(), actual.Hash(), expected.key, expected.depth, expected.hash)
	case !actual.IsLeaf():
		if err := compareNodes(actual.Child(0), expected.children[0]); err != nil {
			return err
		}
		return compareNodes(actual.Child(1), expected.children[1])
	case !bytes.Equal(actual.AppendValue(nil), expected.value):
		return fmt.Errorf("key %x has a value of %d bytes that differs from the reference", expected.key, len(actual.AppendValue(nil)))
	}
	return nil
}

func copyThroughProof(t Trie, prefix Prefix) (Trie, error) {
	selection := NewSelection(prefix)
	proof, err := t.AppendProof(nil, selection, 64<<20)
	if err != nil {
		return Trie{}, err
	}
	partial, err := CheckProof(proof, t.Root(), selection)
	leaves, _ := partial.Select(prefix)
	return leaves, err
}

// deriveVersion applies one random operation to both. The result may be the only holder of its nodes.
func deriveVersion(random *rand.Rand, v versionPair) (_ versionPair, err error) {
	switch random.IntN(12) {
	case 0:
		prefix := NewPrefix(generateKey(random), random.IntN(3))
		return versionPair{v.trie.Subtree(prefix), v.reference.findSubtree(prefix)}, nil
	case 1:
		prefix := NewPrefix(generateKey(random), random.IntN(3))
		v.trie, err = copyThroughProof(v.trie, prefix)
		return versionPair{v.trie, v.reference.findSubtree(prefix)}, err
	case 2:
		var parts []Trie
		for index := range byte(8) {
			parts = append(parts, v.trie.Subtree(NewPrefix(Key{index << 5}, 3)))
		}
		return versionPair{Trie{}.Append(parts...), v.reference}, nil
	default:
		updates := generateUpdates(random, random.IntN(1<<random.IntN(12)))
		return versionPair{v.trie.Apply(updates), v.reference.apply(updates)}, nil
	}
}

// checkVersion compares the values only after the last use of the Trie, when its nodes may have been freed.
func checkVersion(random *rand.Rand, v versionPair) error {
	if random.IntN(2) == 0 {
		return compareNodes(v.trie.RootNode(), v.reference)
	}
	expected, actual := v.reference.appendLeaves(nil), []Update(nil)
	for key, value := range v.trie.All() {
		if random.IntN(2) == 0 {
			value, _ = v.trie.Get(key)
		}
		actual = append(actual, Update{key, value})
	}
	runtime.Gosched()
	if !slices.EqualFunc(actual, expected, func(a, b Update) bool { return a.Key == b.Key && bytes.Equal(a.Value, b.Value) }) {
		return fmt.Errorf("the %d leaves differ from the %d of the reference", len(actual), len(expected))
	}
	return nil
}

// Goroutines derive versions from each other's, drop them and read them, while collections poison what they free.
func TestVersionsMatchTheReferenceDuringCollections(t *testing.T) {
	arena.EnablePoisoning()
	const workerCount, minStepCount, minCollectionCount = 4, 300, 30
	var versions [6]atomic.Pointer[versionPair]
	for i := range versions {
		versions[i].Store(new(versionPair))
	}
	var workers, collector sync.WaitGroup
	var collectionCount atomic.Int64
	var isDone atomic.Bool
	collector.Go(func() {
		for ; !isDone.Load(); collectionCount.Add(1) {
			arena.Collect()
		}
	})
	for seed := range uint64(workerCount) {
		workers.Go(func() {
			random := rand.New(rand.NewPCG(seed, 6))
			for step := 0; step < minStepCount || collectionCount.Load() < minCollectionCount; step++ {
				derived, err := deriveVersion(random, *versions[random.IntN(len(versions))].Load())
				if err == nil {
					err = checkVersion(random, *versions[random.IntN(len(versions))].Swap(&derived))
				}
				if err != nil {
					t.Errorf("seed %d, step %d: %v", seed, step, err)
					return
				}
			}
		})
	}
	workers.Wait()
	isDone.Store(true)
	collector.Wait()
}

func makeNumberedUpdates(count int, value byte) (updates []Update) {
	for number := range uint64(count) {
		updates = append(updates, Update{sha256.Sum256(binary.AppendUvarint(nil, number)), bytes.Repeat([]byte{value}, 100)})
	}
	return updates
}

// The iterator is the only holder of its version.
func TestIterationOutlivesItsTrie(t *testing.T) {
	arena.EnablePoisoning()
	count := 0
	for _, value := range (Trie{}).Apply(makeNumberedUpdates(1000, 7)).All() {
		if count++; count%200 == 1 {
			arena.Collect()
		}
		if !bytes.Equal(value, bytes.Repeat([]byte{7}, 100)) {
			t.Fatalf("leaf %d has value %x, expected 100 bytes of 07", count, value)
		}
	}
	if count != 1000 {
		t.Fatalf("the iteration has %d leaves, expected 1000", count)
	}
}

func measureLiveLength() int {
	arena.Collect()
	return arena.ReadStatistics().LiveLength
}

func TestSlowReaderRetainsOnlyItsVersion(t *testing.T) {
	arena.EnablePoisoning()
	const leafCount = 2000
	initialLength := measureLiveLength()
	held := Trie{}.Apply(makeNumberedUpdates(leafCount, 0))
	versionLength, latest := measureLiveLength()-initialLength, held
	for round := range byte(50) {
		latest = latest.Apply(makeNumberedUpdates(leafCount, round+1))
	}
	if length := measureLiveLength() - initialLength; length != 2*versionLength {
		t.Errorf("the first and the last of 51 versions retain %d bytes, expected %d", length, 2*versionLength)
	}
	if err := compareNodes(held.RootNode(), (*referenceNode)(nil).apply(makeNumberedUpdates(leafCount, 0))); err != nil {
		t.Error(err)
	}
	if length := measureLiveLength() - initialLength; length != versionLength {
		t.Errorf("the last version retains %d bytes, expected %d", length, versionLength)
	}
	runtime.KeepAlive(latest)
}
