package delta

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/state/nametrie"
	"github.com/lomafreight/septet/internal/state/trie"
	"github.com/lomafreight/septet/schema"
)

// changeNames sets or deletes count of nameCount instances, of which the first services have the most.
func changeNames(random *rand.Rand, names trie.Trie, nameCount, count int) trie.Trie {
	editor := names.Edit()
	for range count {
		number := random.IntN(nameCount)
		name := schema.InstanceName{Service: fmt.Sprint("s", number%(1+number/50)), Instance: fmt.Sprint("i", number)}
		if random.IntN(4) == 0 {
			editor.Delete(nametrie.Key(name))
		} else {
			editor.Set(nametrie.Key(name), wire.Marshal(&schema.Endpoint{InstanceName: name, Address: fmt.Sprint("10.0.0.1:", 1+random.IntN(9))}))
		}
	}
	return editor.Commit()
}

func TestMirrorFillsWhileNamesChange(t *testing.T) {
	t.Parallel()
	for _, nameCount := range []int{1, 3, 100, 6 * PageSize} {
		random, mirror, pageCount := rand.New(rand.NewPCG(uint64(nameCount), 1)), &Mirror{Sample: testSamples[2]}, 0
		names := changeNames(random, trie.Trie{}, nameCount, nameCount)
		for range 20 {
			var steps []*Changes
			var expected, actual []schema.Hash
			for range random.IntN(3) {
				next := changeNames(random, names, nameCount, random.IntN(min(nameCount+1, 500)))
				if last := mirror.GetLastKey(); last != nil && !mirror.IsComplete { // The boundary itself goes.
					editor := next.Edit()
					editor.Delete(*last)
					next = editor.Commit()
				}
				steps, expected, names = append(steps, new(ListChanges(names, next))), append(expected, next.Root()), next
			}
			var page *Page
			if !mirror.IsComplete {
				page, pageCount, expected = ProvePage(names, mirror.GetLastKey(), 0), pageCount+1, nil
			}
			var err error
			mirror, err = mirror.Apply(steps, page, names.Root(), func(step trie.Trie) { actual = append(actual, step.Root()) })
			if err != nil || !slices.Equal(actual, expected) || mirror.IsComplete != (mirror.Trie.Root() == names.Root()) {
				t.Fatalf("%d names: error is %v after the versions %v, expected %v", nameCount, err, actual, expected)
			}
		}
		if pageCount != names.Len()/PageSize+1 || !mirror.IsComplete {
			t.Errorf("%d leaves took %d pages, expected a complete mirror after %d", names.Len(), pageCount, names.Len()/PageSize+1)
		}
	}
}

func TestMirrorSelectsAsAPartialDoes(t *testing.T) {
	random, m := rand.New(rand.NewPCG(1, 3)), &model{values: map[trie.Key][]byte{}}
	for step := range 300 {
		m.editRandomly(random, 3)
		if sample := testSamples[step%3]; !m.checkSelector(t, &Mirror{Trie: m.Trie, IsComplete: true, Sample: sample}, sample, generateSelector(random)) {
			t.Fatal("a complete mirror does not prove a selector")
		}
	}
}

func TestMirrorRejectsWrongUpdates(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 2))
	base := changeNames(random, trie.Trie{}, 8*PageSize, 4*PageSize)
	next := changeNames(random, base, 8*PageSize, 100)
	partial, err := new(Mirror).Apply(nil, ProvePage(base, nil, 0), base.Root(), nil)
	if err != nil {
		t.Fatal(err)
	}
	steps, last := []*Changes{new(ListChanges(base, next))}, partial.GetLastKey()
	editPage := func(edit func(*Page)) *Page {
		page := ProvePage(next, last, 0)
		edit(page)
		return page
	}
	laterKey := *last
	laterKey[0]++
	for name, page := range map[string]*Page{
		"no page":                  nil,
		"a page that skips leaves": ProvePage(next, &laterKey, 0),
		"the first page again":     ProvePage(next, nil, 0),
		"a page of the base":       ProvePage(base, last, 0),
		"a false end":              editPage(func(p *Page) { p.Rest = nil }),
		"a wrong count":            editPage(func(p *Page) { p.Rest[0].leafCount++ }),
		"a truncated page":         editPage(func(p *Page) { p.Leaves.Values = p.Leaves.Values[:1000] }),
	} {
		if _, err := partial.Apply(steps, page, next.Root(), nil); err == nil {
			t.Errorf("an update with %s is accepted", name)
		}
	}
	if _, err := partial.Apply(nil, ProvePage(next, last, 0), next.Root(), nil); err == nil {
		t.Error("an update without the changes of the held leaves is accepted")
	}
	if _, err := partial.Apply(steps, ProvePage(next, last, 0), next.Root(), nil); err != nil {
		t.Errorf("the genuine update gives %v", err)
	}
}

func FuzzMirrorUpdate(f *testing.F) {
	names := changeNames(rand.New(rand.NewPCG(1, 4)), trie.Trie{}, 20, 20)
	f.Add(wire.Marshal(ProvePage(names, nil, 0)))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var page Page
		if wire.Unmarshal(encoded, &page) != nil {
			return
		}
		if mirror, err := new(Mirror).Apply([]*Changes{&page.Leaves}, &page, names.Root(), nil); err == nil && mirror.Trie.Root() != names.Root() {
			t.Fatalf("mirror has root %v, expected %v", mirror.Trie.Root(), names.Root())
		}
	})
}

// A relay retains the version of each step for 15 s, and takes ten updates a second.
func TestStepsWhoseChangesCancelGiveNoVersions(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 5))
	base := changeNames(random, trie.Trie{}, 1000, 1000)
	manyNames, editor := changeNames(random, base, 1<<20, 5000), base.Edit()
	for number := range 20 {
		name := schema.InstanceName{Service: "large", Instance: fmt.Sprint("i", number)}
		editor.Set(nametrie.Key(name), append(wire.Marshal(&schema.Endpoint{InstanceName: name}), make([]byte, 60_000)...))
	}
	mirror := &Mirror{Trie: base, IsComplete: true}
	for name, padded := range map[string]trie.Trie{"many names": manyNames, "long values": editor.Commit()} {
		for expectedCount, last := range map[int]trie.Trie{0: base, 2: padded} {
			versionCount := 0
			_, err := mirror.Apply([]*Changes{new(ListChanges(base, padded)), new(ListChanges(padded, last))}, nil, last.Root(), func(trie.Trie) { versionCount++ })
			if err != nil || versionCount != expectedCount {
				t.Errorf("%s: update gives error %v and %d versions, expected none and %d", name, err, versionCount, expectedCount)
			}
		}
	}
}

// A relay also retains the result of each update, so copies of unchanged leaves would cost it a whole trie for each.
func TestUpdateWithoutNetChangesRetainsNoNewNode(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 6))
	base := changeNames(random, trie.Trie{}, 1<<20, 5000)
	allLeaves, noLeaves := ListChanges(trie.Trie{}, base), ListChanges(base, trie.Trie{})
	for name, steps := range map[string][]*Changes{
		"equal values":              {&allLeaves},
		"equal values in two steps": {&allLeaves, {}},
		"deleted and set in a step": {{noLeaves.Deleted, allLeaves.Values, allLeaves.SetCount}},
		"deleted and set again":     {&noLeaves, &allLeaves},
	} {
		var retained []trie.Trie
		next, err := (&Mirror{Trie: base, IsComplete: true}).Apply(steps, nil, base.Root(), func(version trie.Trie) { retained = append(retained, version) })
		if err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		for index, version := range append(retained, next.Trie) {
			if !version.RootNode().IsSame(base.RootNode()) {
				t.Errorf("%s: version %d has nodes of its own, expected those of the base", name, index)
			}
		}
	}
}
