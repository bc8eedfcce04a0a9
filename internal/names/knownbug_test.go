package names_test

import (
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/names"
)

// This is an expected failure: it passes only while the bug shows. A resolver should stay fresh, since six replicas
// are correct and keep their own resolvers fresh. See journal/bug-liar-holds-hosts-under-load.md.
func TestKnownBugLiarKeepsItsResolverStaleUnderLoad(t *testing.T) {
	t.Parallel()
	f := newFixture(t, names.ResolverConfig{})
	resolver, _ := newDialingResolver(f, 0)
	f.clock.RunFor(3 * time.Second)
	f.setLoad(loadedLatency)
	f.Replicas[0].ReplyDelay = time.Hour
	if _, total := f.measureStaleness(resolver, time.Minute); total == 0 {
		t.Error("the resolver stayed fresh, so the bug is fixed: invert this test, and remove the known issue")
	}
}
