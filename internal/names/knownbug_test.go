package names_test

import (
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/names"
)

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
