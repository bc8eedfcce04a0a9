package names_test

import (
	"testing"
	"time"
)

// A resolver has one sync in flight, and so has its relay. The resolver reaches only the relay.
func TestKnownBugLateCommitsRefuseLookupsBehindARelay(t *testing.T) {
	f := newLateCommitFixture(t, 1, 2*time.Second)
	for end := f.clock.Now() + 20*time.Second; f.clock.Now() < end; f.clock.RunFor(10 * time.Millisecond) {
		if _, err := f.resolver.Lookup(allWebQuery); err != nil {
			return
		}
	}
	t.Error("no lookup was refused, so the bug is fixed: invert this test, and remove the known issue")
}
