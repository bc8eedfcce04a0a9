package names_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/internal/state/nametrie"
	"github.com/lomafreight/septet/internal/testing/namestest"
	"github.com/lomafreight/septet/schema"
)

// newLargeFixture has so many services that a resolver can rarely derive an absence.
func newLargeFixture(t *testing.T) (*fixture, []schema.Endpoint) {
	f, endpoints := newFixture(t, names.ResolverConfig{}), namestest.MakeServices(40_000, 1)
	f.Log.StateVersion = 2
	f.Commit(endpoints...)
	return f, endpoints
}

func TestLookupOfTwoAbsentRecordsEndsWithAFullCacheAndABusyLog(t *testing.T) {
	t.Parallel()
	f, endpoints := newLargeFixture(t)
	for _, endpoint := range endpoints[:names.MaxSelectors] {
		f.resolver.Resolve(names.Query{Service: endpoint.Service}, func(names.Answer, error) {})
	}
	f.clock.RunFor(3 * time.Second)
	for _, endpoint := range endpoints[len(endpoints)-10:] {
		lookupCount := 0
		lookup := names.LookupFunc(func(query names.Query) (names.Answer, error) {
			if lookupCount++; lookupCount > 20 {
				t.Fatalf("no answer for %v after 20 lookups", query)
			}
			f.Commit()
			return f.resolve(query)
		})
		if answer, err := lookup.LookUpName(names.Query{Service: endpoint.Service, Instance: "absent"}); err != nil || len(answer.Endpoints) > 0 {
			t.Fatalf("answer is %+v, %v, expected a proven absence", answer.Record, err)
		}
		if answer, _, err := lookup.LookUpWithdrawn(names.Query{Service: endpoint.Service, Tag: "absent"}); err != nil || len(answer.Endpoints) > 0 {
			t.Fatalf("answer for a tag is %+v, %v, expected a proven absence", answer.Record, err)
		}
	}
}

func TestLookupOfTwoRecordsIsRefusedIfTheirHeadsNeverMatch(t *testing.T) {
	var size int64
	lookup := names.LookupFunc(func(names.Query) (names.Answer, error) {
		if size++; size > 100 {
			t.Fatal("no result after 100 lookups")
		}
		return names.Answer{Head: &schema.Head{Tree: schema.Tree{Size: size}}}, nil
	})
	if _, _, err := lookup.LookUpBoth(webQuery, allWebQuery); !errors.Is(err, names.ErrOverloaded) {
		t.Fatalf("error is %v, expected ErrOverloaded", err)
	}
}

func TestFloodOfMissesKeepsTheAbsentRecordsInUse(t *testing.T) {
	t.Parallel()
	f, _ := newLargeFixture(t)
	leaf := &nametrie.Leaf{Endpoint: namestest.MakeEndpoints("unhealthy", 1)[0], Section: nametrie.Section{Kind: nametrie.Withdrawn}}
	editor := f.Trie.Edit()
	editor.Set(leaf.GetKey(), wire.Marshal(leaf))
	f.Trie = editor.Commit()
	f.Commit()
	used := []names.Query{
		{Service: "repeated"}, names.DualStackQuery, {Service: "web", Datacenter: "dc9"},
		{Service: "unhealthy", Instance: "i0"}, {Service: "unhealthy", Instance: "i0", Withdrawn: true},
	}
	for _, queries := range [][]names.Query{used[:1], used} {
		f.clock.RunFor(time.Second)
		for _, query := range queries {
			if _, err := f.resolve(query); err != nil {
				t.Fatal(err)
			}
		}
	}
	for index := range 12_000 {
		f.resolver.Resolve(names.Query{Service: fmt.Sprint("absent", index)}, func(names.Answer, error) {})
		if index%200 == 0 {
			f.clock.RunFor(30 * time.Millisecond)
		}
	}
	for _, query := range used {
		if answer, err := f.resolver.Lookup(query); err != nil || f.resolver.Revalidate(answer.Record) == 0 {
			t.Errorf("%+v is not cached after the flood: %v", query, err)
		}
	}
}

func TestIdleResolverSyncsForAStaleLookupOfADerivableAbsence(t *testing.T) {
	f := newFixture(t, names.ResolverConfig{})
	f.resolver, f.client = f.NewDiscoveringResolver("dc1", schema.PublicKey{}, nil)
	f.requireCurrent("absent")
	f.clock.RunFor(time.Minute)
	for index := range 100 {
		if answer, err := f.resolver.Lookup(names.Query{Service: fmt.Sprint("s", index), AllowStale: true}); !errors.Is(err, names.ErrNotCached) {
			t.Fatalf("answer is %+v, %v, expected ErrNotCached", answer, err)
		}
	}
	if answer, err := f.resolve(names.Query{Service: "s0", AllowStale: true}); err != nil || answer.Stale {
		t.Fatalf("answer is %+v, %v, expected a fresh one", answer, err)
	}
}

func TestNewResolverBehindARelayRefusesWithinThreeSeconds(t *testing.T) {
	f := newFixture(t, names.ResolverConfig{})
	relay := f.NewRelay()
	f.clock.RunFor(time.Second)
	f.setDown(true, 5, 6, 7)
	f.clock.RunFor(6 * time.Second)
	for range 7 {
		f.resolver, f.client = f.NewResolver(names.ResolverConfig{}, relay)
		startedAt := f.clock.Now()
		if _, err := f.resolve(webQuery); !errors.Is(err, names.ErrNotFresh) || f.clock.Now()-startedAt > 3*time.Second {
			t.Fatalf("error is %v after %v, expected ErrNotFresh within 3 s", err, f.clock.Now()-startedAt)
		}
		f.resolver.Close()
		f.clock.RunFor(300 * time.Millisecond)
	}
}
