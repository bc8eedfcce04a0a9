package names_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/internal/state/trie"
	"github.com/lomafreight/septet/internal/testing/namestest"
	"github.com/lomafreight/septet/schema"
)

func TestRefreshesShareRoundsAndWaitBriefly(t *testing.T) {
	f := newFixture(t, names.ResolverConfig{})
	for range 50 {
		f.NewResolver(names.ResolverConfig{Continuous: true})
		f.clock.RunFor(17 * time.Millisecond)
	}
	f.requireCurrent("web")
	f.clock.RunFor(3 * time.Second)
	before := f.Replicas[0].Server.Stats()
	for range 10 {
		head := f.resolver.Status().Head
		f.Commit(namestest.MakeEndpoints("web", 4)...)
		f.clock.RunUntil(time.Second, func() bool { return f.resolver.Status().Head != head })
		// The reply follows 6 one-way delays and the wait for the cohort.
		if age := names.MaxStaleness - 100*time.Millisecond - f.resolver.Status().TTL; age > 8*oneWayDelay {
			t.Fatalf("a refresh took %v, expected at most %v", age, 8*oneWayDelay)
		}
	}
	if after := f.Replicas[0].Server.Stats(); after.Rounds-before.Rounds > 81 || after.Syncs-before.Syncs < 50*9 {
		t.Errorf("%d syncs took %d rounds in 8 s, expected at least 450 in 10 rounds a second", after.Syncs-before.Syncs, after.Rounds-before.Rounds)
	}
}

func TestCongestedServerHasIdleNamesEvictedAndRefusesNoLookup(t *testing.T) {
	const serviceCount = 30
	for relayCount := range 2 {
		f, relays := newRelayFixture(t, relayCount)
		server := &f.Replicas[0].Faults
		if relayCount > 0 {
			server = &relays[0].Faults
		}
		for service := range serviceCount {
			f.Commit(namestest.MakeEndpoints(fmt.Sprint("s", service), 2)...)
		}
		requireAllNames := func() {
			for service := range serviceCount {
				f.requireCurrent(fmt.Sprint("s", service))
			}
			f.requireCurrent("web")
		}
		requireAllNames()
		f.requireNoRefusal(allWebQuery, 10*time.Second)
		server.IsCongested = true
		// The eviction precedes the first delta, so it takes one interval and not two.
		if f.requireNoRefusal(allWebQuery, time.Second); f.resolver.Status().CachedNames != 1 {
			t.Fatalf("%d relays: %d names are cached, expected only the busy one", relayCount, f.resolver.Status().CachedNames)
		}
		requireAllNames()
		server.IsCongested = false
		f.requireNoRefusal(allWebQuery, 25*time.Second)
		requireAllNames()
		if f.requireNoRefusal(allWebQuery, 10*time.Second); f.resolver.Status().CachedNames != serviceCount+1 {
			t.Fatalf("%d relays: %d names are cached after the congestion, expected %d", relayCount, f.resolver.Status().CachedNames, serviceCount+1)
		}
	}
}

func TestCongestedReplicasServeRelaysBeforeTheirResolvers(t *testing.T) {
	f, relays := newRelayFixture(t, 1)
	direct, _ := f.NewResolver(names.ResolverConfig{Continuous: true})
	f.requireCurrent("web")
	for _, replica := range f.Replicas {
		replica.IsCongested = true
	}
	// Only the first replica serves the relay, so only it may refuse.
	relays[0].ReplyDelay = 2 * time.Second
	f.requireNoRefusal(allWebQuery, 20*time.Second)
	if stats := f.Replicas[0].Server.Stats(); stats.Refusals == 0 {
		t.Errorf("the relay's replica has refused 0 of %d syncs, expected those of the relay's resolver", stats.Syncs)
	}
	if ttls := []time.Duration{relays[0].Status().TTL, direct.Status().TTL, f.resolver.Status().TTL}; slices.Contains(ttls, 0) {
		t.Errorf("the relay, a resolver without relays and one with them have the TTLs %v, expected none to be 0", ttls)
	}

	// Without a working relay there is nothing to reserve capacity for.
	relays[0].Down, relays[0].Upstream.IsPartitioned = true, true
	f.requireNoRefusal(allWebQuery, 2*names.MaxStaleness)
	refusalCount := f.Replicas[0].Server.Stats().Refusals
	f.setDown(true, 2, 3)
	f.requireNoRefusal(allWebQuery, 2*names.MaxStaleness)
	if f.requireChanges(2); f.Replicas[0].Server.Stats().Refusals != refusalCount {
		t.Error("a replica that serves no relay has refused a resolver")
	}
}

func TestFaultyRelayCausesNoRefusalIfReplicasReserveCapacityForIt(t *testing.T) {
	f, relays := newRelayFixture(t, 1)
	for _, replica := range f.Replicas {
		replica.IsCongested = true
		// Each replica serves a relay.
		session, request := replica.Server.NewSession(), names.SyncRequest{IsRelayTier: true, Held: &names.HeldSelection{Selectors: make([]trie.Selector, 1)}}
		sched.Every(f.clock, time.Second, func() { session.HandleSync(wire.Marshal(&request), func([]byte, *schema.Refusal) {}) })
	}
	f.requireCurrent("web")
	f.requireNoRefusal(allWebQuery, 2*time.Second)
	relays[0].Down = true
	f.setDown(true, 1, 2)
	if f.requireChanges(10); f.Replicas[2].Server.Stats().Refusals == 0 {
		t.Error("the first correct replica has refused 0 syncs, expected it to delay the fallback")
	}
}
