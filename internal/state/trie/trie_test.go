package trie

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"iter"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
)

// generateKey draws from about 2,000 keys that share long prefixes and differ in the last bits.
func generateKey(random *rand.Rand) (key Key) {
	key[0], key[9], key[31] = byte(random.IntN(16)<<4), byte(random.IntN(8)), byte(random.IntN(16))
	return key
}

func generatePrefix(random *rand.Rand) Prefix {
	lengths := []int{0, 2, 4, 4, 60, 78, 80, 80, 128, 128, 254, 256}
	return NewPrefix(generateKey(random), lengths[random.IntN(len(lengths))])
}

// editRandomly applies count random updates to both editor and model.
func editRandomly(random *rand.Rand, editor *Editor, model map[Key][]byte, count int) {
	for range count {
		key := generateKey(random)
		if keys := slices.SortedFunc(maps.Keys(model), compareKeys); len(keys) > 0 && random.IntN(3) == 0 {
			key = keys[random.IntN(len(keys))]
		}
		if random.IntN(3) == 0 {
			editor.Delete(key)
			delete(model, key)
		} else {
			model[key] = []byte{byte(random.IntN(4))}
			editor.Set(key, model[key])
		}
	}
}

func compareKeys(a, b Key) int { return bytes.Compare(a[:], b[:]) }

// checkLeaves checks that leaves yields, in order, the entries of model that include accepts.
func checkLeaves(t *testing.T, leaves iter.Seq2[Key, []byte], model map[Key][]byte, include func(Key) bool) {
	t.Helper()
	expected := slices.DeleteFunc(slices.SortedFunc(maps.Keys(model), compareKeys), func(key Key) bool { return !include(key) })
	var actual []Key
	for key, value := range leaves {
		actual = append(actual, key)
		if !bytes.Equal(value, model[key]) {
			t.Fatalf("key %x has value %x, expected %x", key, value, model[key])
		}
	}
	if !slices.Equal(actual, expected) {
		t.Fatalf("keys are %x, expected %x", actual, expected)
	}
}

func TestTrieMatchesMap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	editor, model := Trie{}.Edit(), map[Key][]byte{}
	for round := range 200 {
		before, modelBefore := editor.Commit(), maps.Clone(model)
		editRandomly(random, editor, model, random.IntN(8)+round%50/49*3*walkCount)
		prefix, start := generatePrefix(random), generateKey(random)
		isInPrefix := func(key Key) bool { return prefix.Contains(NewPrefix(key, KeyBits)) }
		(&Reader{Trie: before}).PrefetchValues([]Key{start, prefix.First()})
		editor.PrefetchPaths([]Key{start})
		for key, expected := range modelBefore {
			if value, present := editor.Get(key); present != (model[key] != nil) || !bytes.Equal(value, model[key]) {
				t.Fatalf("uncommitted Get(%x) = %x, %t, expected %x after %x", key, value, present, model[key], expected)
			}
		}
		checkLeaves(t, editor.Scan(prefix), model, isInPrefix)

		after := editor.Commit()
		checkLeaves(t, before.All(), modelBefore, func(Key) bool { return true })
		checkLeaves(t, after.Subtree(prefix).All(), model, isInPrefix)
		checkLeaves(t, after.From(start), model, func(key Key) bool { return compareKeys(key, start) >= 0 })
		checkLeaves(t, after.ChangedSince(before), model, func(key Key) bool { return !bytes.Equal(model[key], modelBefore[key]) })
		if value, present := after.Get(start); present != (model[start] != nil) || !bytes.Equal(value, model[start]) {
			t.Fatalf("Get(%x) = %x, %t, expected %x", start, value, present, model[start])
		}
		if count := len(maps.Collect(editor.Scan(prefix))); after.Len() != len(model) || editor.Count(prefix) != count {
			t.Fatalf("Len is %d and Count %d, expected %d and %d", after.Len(), editor.Count(prefix), len(model), count)
		}
		if expected := computeNaiveRoot(slices.SortedFunc(maps.Keys(model), compareKeys), model); after.Root() != expected {
			t.Fatalf("root is %s, expected %x", after.Root(), expected)
		}
		if joined := after.Subtree(NewPrefix(Key{}, 1)).Append(after.Subtree(NewPrefix(Key{0x80}, 1))); joined.Root() != after.Root() {
			t.Fatalf("joined halves have root %s, expected %s", joined.Root(), after.Root())
		}
	}
}

// computeNaiveRoot is the definition of the root hash, which is part of the log's format.
func computeNaiveRoot(keys []Key, model map[Key][]byte) [32]byte {
	switch len(keys) {
	case 0:
		return [32]byte{}
	case 1:
		return sha256.Sum256(slices.Concat([]byte{0}, keys[0][:], model[keys[0]]))
	}
	depth := 0
	for getBit(&keys[0], depth) == getBit(&keys[len(keys)-1], depth) {
		depth++
	}
	middle := slices.IndexFunc(keys, func(key Key) bool { return getBit(&key, depth) == 1 })
	prefix, left, right := NewPrefix(keys[0], depth).First(), computeNaiveRoot(keys[:middle], model), computeNaiveRoot(keys[middle:], model)
	return sha256.Sum256(slices.Concat([]byte{1}, prefix[:], binary.BigEndian.AppendUint32([]byte{byte(depth)}, uint32(len(keys))), left[:], right[:]))
}

// BenchmarkUpdate measures one update of 200 bytes, hashing included, on 1,600,000 leaves.
func BenchmarkUpdate(b *testing.B) {
	const leafCount = 1_600_000
	value, random := make([]byte, 200), rand.New(rand.NewPCG(1, 1))
	updates := make([]Update, leafCount)
	for i := range updates {
		updates[i] = Update{sha256.Sum256(binary.AppendUvarint(nil, uint64(i))), value}
	}
	current := Trie{}.Apply(updates)
	for _, batchSize := range []int{10, 500, 4000} {
		b.Run(strconv.Itoa(batchSize), func(b *testing.B) {
			for i := 1; b.Loop(); i++ {
				if i%batchSize == 0 {
					current = current.Apply(updates[random.IntN(leafCount-batchSize):][:batchSize])
				}
			}
		})
	}
}
