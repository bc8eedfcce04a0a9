package liveness

import (
	"testing"
	"time"
)

// A member cannot tell a fleet whose hosts have all died from one that is cut off, or whose heartbeats it has refused.
func TestKnownBugDeadHostsOutlastTheTimeout(t *testing.T) {
	for name, hasRefusedHeartbeats := range map[string]bool{"no host is left": false, "heartbeats are refused": true} {
		f := newFixture()
		f.config.HasRefusedHeartbeats = func() bool { return hasRefusedHeartbeats }
		if f.clock.RunFor(time.Minute); hasRefusedHeartbeats {
			f.sendHeartbeat()
		}
		if f.updateIsolation(f.clock.Now()); f.getExtraTimeout(f.clock.Now()) == 0 {
			t.Errorf("%s: marks do not wait, so the bug is fixed: invert this test, and remove the known issue", name)
		}
	}
}
