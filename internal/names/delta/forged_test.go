package delta

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/state/nametrie"
	"github.com/lomafreight/septet/internal/state/trie"
	"github.com/lomafreight/septet/schema"
)

// addLongNames returns base with count more instances of 300 bytes, which pack to a few bytes each.
func addLongNames(base trie.Trie, count int) trie.Trie {
	editor := base.Edit()
	for number := range count {
		name := schema.InstanceName{Service: strings.Repeat("s", 60), Instance: fmt.Sprint("i", number)}
		editor.Set(nametrie.Key(name), wire.Marshal(&schema.Endpoint{InstanceName: name, Address: strings.Repeat("a", 200) + ":1"}))
	}
	return editor.Commit()
}

// It is not parallel, since it counts the allocations of the process.
func TestUnauthenticatedChangesAllocateNoMemoryEach(t *testing.T) {
	const count, maxAllocation = MaxChanges / 8, 1 << 20
	base := changeNames(rand.New(rand.NewPCG(1, 7)), trie.Trie{}, 1000, 1000)
	padded := addLongNames(base, count)
	additions, deletions := ListChanges(base, padded), ListChanges(padded, base)
	complete := &Mirror{Trie: base, IsComplete: true}
	for name, test := range map[string]struct {
		mirror  *Mirror
		steps   []*Changes
		page    *Page
		isValid bool
	}{
		"forged step":              {mirror: complete, steps: []*Changes{&additions}},
		"forged page":              {mirror: new(Mirror), page: ProvePage(padded, nil, 0)},
		"changes that cancel":      {mirror: complete, steps: slices.Repeat([]*Changes{&additions, &deletions}, 4), isValid: true},
		"deletions of absent keys": {mirror: complete, steps: []*Changes{&deletions}, isValid: true},
	} {
		for _, onStep := range []func(trie.Trie){nil, func(trie.Trie) {}} {
			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			_, err := test.mirror.Apply(test.steps, test.page, base.Root(), onStep)
			runtime.ReadMemStats(&after)
			if allocation := after.TotalAlloc - before.TotalAlloc; (err == nil) != test.isValid || allocation > maxAllocation {
				t.Errorf("%s: error is %v after %d bytes, expected isValid=%t and at most %d", name, err, allocation, test.isValid, maxAllocation)
			}
		}
	}
}

func TestVerifiedRootEqualsThatOfTheBuiltTrie(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 8))
	for range 2000 {
		nameCount := 1 + random.IntN(1<<random.IntN(9))
		base := changeNames(random, trie.Trie{}, nameCount, random.IntN(2*nameCount))
		names := base
		var steps []*Changes
		for range random.IntN(5) {
			next := changeNames(random, names, nameCount, random.IntN(2*nameCount))
			steps, names = append(steps, new(ListChanges(names, next))), next
		}
		expected := ListChanges(base, names)
		netCount, err := (&Mirror{Trie: base, IsComplete: true}).verifyUpdate(steps, new(Page), names.Root())
		if err != nil || netCount != expected.Count() {
			t.Fatalf("%d steps from %d leaves give %d net changes and %v, expected %d", len(steps), base.Len(), netCount, err, expected.Count())
		}
	}
}

func TestMirrorRejectsUnorderedChanges(t *testing.T) {
	for _, onStep := range []func(trie.Trie){nil, func(trie.Trie) {}} {
		_, err := (&Mirror{IsComplete: true}).Apply([]*Changes{{Deleted: []trie.Key{{2}, {1}}}}, nil, trie.Trie{}.Root(), onStep)
		if !errors.Is(err, errUnorderedChanges) {
			t.Errorf("error is %v, expected %v", err, errUnorderedChanges)
		}
	}
}
