package names_test

import (
	"testing"
	"time"
)

// A relay has one round in flight. The resolver reaches only the relay, and its sync arrives just after the first slow round has begun.
func TestKnownBugSuddenCommitDelayRefusesLookupsOnceBehindARelay(t *testing.T) {
	f := newLateCommitFixture(t, 1, 2*time.Second, 520*time.Millisecond)
	for end := f.clock.Now() + 5*time.Second; f.clock.Now() < end; f.clock.RunFor(10 * time.Millisecond) {
		if _, err := f.resolver.Lookup(allWebQuery); err != nil {
			f.clock.RunFor(500 * time.Millisecond)
			f.requireNoRefusal(allWebQuery, 20*time.Second)
			return
		}
	}
	t.Error("no lookup was refused, so the bug is fixed: invert this test, and remove the known issue")
}
