package names_test

import (
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/names"
)

// This is an expected failure: it passes only while the bug shows. In a burst from 40,000 hosts some syncs wait 3 s at
// correct replicas. Each reply is still fresh, so no lookup should be refused. See journal/bugs/names/burst-refuses-lookups.md.
func TestKnownBugBurstKeepsAResolverStale(t *testing.T) {
	t.Parallel()
	f := newFixture(t, names.ResolverConfig{})
	resolver, _ := newDialingResolver(f, 0)
	f.clock.RunFor(3 * time.Second)
	f.setLoad(3 * time.Second)
	if _, total := f.measureStaleness(resolver, 30*time.Second); total == 0 {
		t.Error("the resolver stayed fresh, so the bug is fixed: invert this test, and remove the known issue")
	}
}

// This is an expected failure: it passes only while the bug shows. A resolver should stay fresh, since six replicas
// are correct and keep their own resolvers fresh. See journal/bugs/names/liar-holds-hosts-under-load.md.
func TestKnownBugLiarKeepsItsResolverStaleUnderHeavyLoad(t *testing.T) {
	t.Parallel()
	f := newFixture(t, names.ResolverConfig{})
	resolver, _ := newDialingResolver(f, 0)
	f.clock.RunFor(3 * time.Second)
	f.setLoad(2 * loadedLatency)
	f.Replicas[0].ReplyDelay = time.Hour
	if _, total := f.measureStaleness(resolver, time.Minute); total == 0 {
		t.Error("the resolver stayed fresh, so the bug is fixed: invert this test, and remove the known issue")
	}
}

// This is an expected failure: it passes only while the bug shows. A cached name should need no replica.
// See journal/bugs/names/hosts-fresh-sync-evicts-stale-names.md.
func TestKnownBugShortQuorumEvictsNamesOfTheFallback(t *testing.T) {
	t.Parallel()
	f, _ := newFallbackFixture(t, 1)
	f.setDown(false, 1, 2, 3, 4, 5, 6)
	isFresh := f.clock.RunUntil(15*time.Second, func() bool {
		_, err := f.resolver.Lookup(names.Query{Service: "web", All: true})
		return err == nil
	})
	if !isFresh {
		t.Fatal("the resolver is stale 15 s after the quorum has returned")
	}
	f.setDown(true, 1, 2, 3, 4, 5, 6, 7)
	f.clock.RunFor(10 * time.Second)
	if _, err := f.resolve(names.Query{Service: "db", AllowStale: true}); err == nil {
		t.Error("service db is still cached, so the bug is fixed: invert this test, and remove the known issue")
	}
}
