package calling_test

import (
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/net/calling"
)

// This is an expected failure: it passes only while the bug shows. The request should commit soon, but replicas whose
// syncs are late decline even its late dials. See journal/bug-liar-holds-hosts-under-load.md.
func TestKnownBugLiarHoldsARequestWhileSyncsAreLate(t *testing.T) {
	f := newFixture(t)
	f.replicas[0].behaviour = discardAttempt
	setDialError(f.replicas[1:], calling.ErrDialDeclined)
	f.startRequests(1)
	if f.RunFor(20 * time.Second); f.resultCount > 0 {
		t.Error("the request committed within 20s, so the bug is fixed: invert this test, and remove the known issue")
	}
	f.requireResults(1, 16*time.Second)
}
