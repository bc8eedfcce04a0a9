package changes

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/state/nametrie"
	"github.com/lomafreight/septet/internal/state/trie"
	"github.com/lomafreight/septet/schema"
)

var addresses = []string{"10.0.0.1:80", "10.0.0.2:443", "[2001:db8::1]:443", "[2001:DB8::1]:443", "[::ffff:10.0.0.1]:1", "r1.example.test:7000", ""}

// proveResult returns what a Merkle proof gives for the only selector of selection.
func proveResult(t *testing.T, names trie.Trie, selection trie.Selection) Result {
	delta, _ := trie.ProveDelta(trie.Version{}, trie.Version{Trie: names, Selection: selection}, 1<<20)
	partial, err := trie.CheckDelta(trie.Partial{}, delta, names.Root(), selection)
	if err != nil {
		t.Fatal(err)
	}
	leaves, prefixCount, _ := partial.Select(selection.Selectors()[0])
	return Result{Endpoints: nametrie.ListEndpoints(leaves, "s0"), IsComplete: leaves.Len() == prefixCount}
}

func changeRandomly(random *rand.Rand, base trie.Trie) trie.Trie {
	editor := base.Edit()
	for range random.IntN(1 << random.IntN(7)) {
		name := schema.InstanceName{Service: fmt.Sprint("s", random.IntN(3)), Instance: fmt.Sprint("i", random.IntN(24))}
		if random.IntN(3) == 0 {
			editor.Delete(nametrie.Key(name))
		} else {
			editor.Set(nametrie.Key(name), wire.Marshal(&schema.Endpoint{InstanceName: name, Address: addresses[random.IntN(len(addresses))], Datacenter: "dc1"}))
		}
	}
	return editor.Commit()
}

func TestChangesGiveWhatAProofGives(t *testing.T) {
	isEqual := func(a, b Result) bool { return a.IsComplete == b.IsComplete && slices.Equal(a.Endpoints, b.Endpoints) }
	selectors := []trie.Selector{
		{Prefix: nametrie.ServicePrefix("s0"), Sampled: true},
		{Prefix: nametrie.ServicePrefix("s0")},
		{Prefix: trie.NewPrefix(nametrie.Key(schema.InstanceName{Service: "s0", Instance: "i0"}), 192)},
	}
	for seed := range uint64(150) {
		random, base := rand.New(rand.NewPCG(seed, 1)), trie.Trie{}
		sample := trie.Sample{Path: trie.Key{byte(random.IntN(256))}, MaxLeaves: uint16(random.IntN(18)), ByRank: true}
		selection := trie.NewSelection(sample).Update(selectors[seed%3:][:1], nil)
		for range 40 {
			next := changeRandomly(random, base)
			held, expected := proveResult(t, base, selection), []Result{proveResult(t, next, selection)}
			if isEqual(held, expected[0]) {
				expected = nil
			}
			encoded, _ := NewEncoder(base, next, new(time.Duration)).AppendChanges(nil, selection)
			actual, err := Decode(encoded, 1, func(int) (string, []schema.Endpoint) { return "s0", held.Endpoints })
			if err != nil || !slices.EqualFunc(actual, expected, isEqual) {
				t.Fatalf("seed %d: results are %v with error %v, expected %v", seed, actual, err, expected)
			}
			base = next
		}
	}
}

func FuzzDecode(f *testing.F) {
	f.Add([]byte{0, 5, 1, 2, 0, 1, 'a', 6, 10, 0, 0, 1, 80, 0, 0})
	held := make([]schema.Endpoint, 3)
	f.Fuzz(func(t *testing.T, input []byte) {
		results, _ := Decode(input, 2, func(int) (string, []schema.Endpoint) { return "s0", held })
		for _, result := range results {
			if result.Index >= 2 || len(result.Endpoints) > len(held)+len(input) {
				t.Fatalf("selector %d has %d endpoints from %d bytes", result.Index, len(result.Endpoints), len(input))
			}
		}
	})
}
