package calling_test

import (
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/net/calling"
)

// This is an expected failure: it passes only while the bug shows. The request should commit soon, since six correct
// replicas are idle after its first second. See journal/bug-liar-holds-hosts-under-load.md.
func TestKnownBugLiarHoldsARequestAfterALoad(t *testing.T) {
	f := newFixture(t)
	f.replicas[0].behaviour = discardAttempt
	setDialError(f.replicas[1:], calling.ErrDialDeclined)
	f.startRequests(1)
	f.RunFor(time.Second)
	setDialError(f.replicas[1:], nil)
	f.RunFor(10 * time.Second)
	if f.resultCount > 0 {
		t.Error("the request committed within 10s of the load, so the bug is fixed: invert this test, and remove the known issue")
	}
	f.requireResults(1, 15*time.Second)
}
