package calling_test

import (
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/net/calling"
)

// This is an expected failure: it passes only while the bug shows. The call has the schedule of a stale CRL, and should reach
// the last replica within the 8 s of a command. See journal/bugs/connectors/connectors-stale-crl-times-out.md.
func TestKnownBugStalledRepliesDelayTheLastReplica(t *testing.T) {
	f := newFixture(t)
	setBehaviour(f.replicas[:2], ignoreAttempt)
	for _, r := range f.replicas[2:6] {
		r.dropsDials = true
	}
	f.startCall(&calling.Call[*replica]{AwaitsHandshake: func(r *replica) bool { return r.dropsDials }, MinTimeout: 1500 * time.Millisecond})
	f.RunFor(8 * time.Second)
	if f.resultCount > 0 {
		t.Error("the call has a result, so the bug is fixed: invert this test, and remove the known issue")
	}
	f.requireResults(1, time.Minute)
}
