package names_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/internal/state/nametrie"
	"github.com/lomafreight/septet/internal/testing/namestest"
)

// recordCallbacks watches query, and returns the list to which each callback appends its description.
func (f *fixture) recordCallbacks(query names.Query) *[]string {
	f.Helper()
	callbacks := new([]string)
	_, err := f.resolver.Watch(query, func(answer names.Answer, err error) {
		switch {
		case errors.Is(err, names.ErrNotFresh):
			*callbacks = append(*callbacks, "ErrNotFresh")
		case err != nil:
			f.Errorf("the watch of %+v has error %v", query, err)
		case answer.Stale:
			*callbacks = append(*callbacks, fmt.Sprint(len(answer.Endpoints), " stale"))
		default:
			*callbacks = append(*callbacks, fmt.Sprint(len(answer.Endpoints), " fresh"))
		}
	})
	if err != nil {
		f.Fatalf("watch %+v: %v", query, err)
	}
	return callbacks
}

// requireCallbacks compares callbacks with expected after 20 s.
func (f *fixture) requireCallbacks(callbacks *[]string, expected ...string) {
	f.Helper()
	f.clock.RunFor(20 * time.Second)
	if !slices.Equal(*callbacks, expected) {
		f.Fatalf("the callbacks are %q, expected %q", *callbacks, expected)
	}
}

func TestReservedWatchesHaveTheirOwnLimit(t *testing.T) {
	f := newFixture(t, names.ResolverConfig{})
	addWatchesUntilRefused := func(query names.Query) int {
		for count := range names.MaxSelectors {
			if _, err := f.resolver.Watch(query, func(names.Answer, error) {}); errors.Is(err, names.ErrOverloaded) {
				return count
			}
		}
		return names.MaxSelectors
	}
	f.recordCallbacks(names.Query{Service: nametrie.GetRelayService("east"), All: true, AllowStale: true})
	if count := addWatchesUntilRefused(webQuery); count != 2048 {
		t.Errorf("%d watches of a service were accepted, expected 2048", count)
	}
	f.requireCallbacks(f.recordCallbacks(names.RevocationListQuery), "0 fresh")
	f.requireCallbacks(f.recordCallbacks(names.GetIncarnationQuery(1)), "0 fresh")
	if count := addWatchesUntilRefused(names.RevocationListQuery); count != 13 {
		t.Errorf("%d more reserved watches were accepted, expected 13", count)
	}
}

func TestStaleWatchNeedsOnlyALaggingReplica(t *testing.T) {
	// The resolver's expired view proves the instances of web without caching them.
	for query, count := range map[names.Query]int{{Service: "other"}: 4, {Service: "absent"}: 0, {Service: "web", Instance: "i1"}: 1, {Service: "web", Instance: "i0"}: 0} {
		t.Run(query.Service+query.Instance, func(t *testing.T) {
			f := newFixture(t, names.ResolverConfig{})
			f.Commit(namestest.MakeEndpoints("other", 4)...)
			f.Replicas[6].Lagging = true
			f.Commit(makeRemoval("web", "i0"))
			f.requireCurrent("web")
			f.setDown(true, 1, 2, 3, 4, 5, 6)
			f.clock.RunFor(6 * time.Second)
			query.AllowStale = true
			callbacks := f.recordCallbacks(query)
			f.requireCallbacks(callbacks, fmt.Sprint(count, " stale"))
			f.setDown(false, 1, 2, 3, 4, 5, 6)
			f.requireCallbacks(callbacks, fmt.Sprint(count, " stale"), fmt.Sprint(count, " fresh"))
		})
	}
}

func TestStaleWatchWithoutAReplicaIsRefusedOnce(t *testing.T) {
	for _, hasFallback := range []bool{false, true} {
		t.Run(fmt.Sprint("hasFallback=", hasFallback), func(t *testing.T) {
			f := newFixture(t, names.ResolverConfig{})
			f.Commit(namestest.MakeEndpoints("other", 4)...)
			f.Replicas[6].Lagging = true
			f.Commit(makeRemoval("web", "i0"))
			f.requireCurrent("web")
			f.setDown(true, 1, 2, 3, 4, 5, 6)
			f.clock.RunFor(6 * time.Second)
			if hasFallback {
				f.requireCallbacks(f.recordCallbacks(names.Query{Service: "db", AllowStale: true}), "2 stale")
			}
			f.setDown(true, 7)
			callbacks := f.recordCallbacks(names.Query{Service: "other", AllowStale: true})
			f.requireCallbacks(callbacks, "ErrNotFresh")
			f.setDown(false, 7)
			f.requireCallbacks(callbacks, "ErrNotFresh", "4 stale")
		})
	}
}

func TestStaleWatchDoesNotAbortEverySlowSync(t *testing.T) {
	f := newFixture(t, names.ResolverConfig{})
	f.Commit(namestest.MakeEndpoints("other", 4)...)
	f.requireCurrent("web")
	for _, replica := range f.Replicas {
		replica.ReplyDelay = 3500 * time.Millisecond
	}
	callbacks := f.recordCallbacks(names.Query{Service: "other", AllowStale: true})
	f.clock.RunFor(30 * time.Second)
	if !slices.Contains(*callbacks, "4 fresh") {
		t.Errorf("the callbacks are %q, expected a fresh answer", *callbacks)
	}
}

func TestStaleWatchesAreNotRefusedWhenTheQuorumReturns(t *testing.T) {
	// The first sync that succeeds must be one with a nonce, which depends on the outage's length.
	for outage := 20 * time.Second; outage < 24*time.Second; outage += 250 * time.Millisecond {
		t.Run(outage.String(), func(t *testing.T) { requireStaleWatchesBecomeFresh(t, outage) })
	}
}

func requireStaleWatchesBecomeFresh(t *testing.T, outage time.Duration) {
	const watchCount = 300 // more than one sync adds
	f := newFixture(t, names.ResolverConfig{})
	for i := range watchCount {
		f.Commit(namestest.MakeEndpoints(fmt.Sprint("service", i), 1)...)
	}
	f.Replicas[6].Lagging = true
	f.Commit(makeRemoval("web", "i0"))
	f.requireCurrent("web")
	f.setDown(true, 1, 2, 3, 4, 5, 6)
	f.clock.RunFor(6 * time.Second)
	var watches []*[]string
	for i := range watchCount {
		watches = append(watches, f.recordCallbacks(names.Query{Service: fmt.Sprint("service", i), AllowStale: true}))
	}
	f.clock.RunFor(outage)
	f.setDown(false, 1, 2, 3, 4, 5, 6)
	f.clock.RunFor(20 * time.Second)
	for i, callbacks := range watches {
		if expected := []string{"1 stale", "1 fresh"}; !slices.Equal(*callbacks, expected) {
			t.Fatalf("watch %d has the callbacks %q, expected %q", i, *callbacks, expected)
		}
	}
}
