package calling_test

import (
	"testing"
	"time"
)

// A relay whose heartbeat column was late still holds the host's requests in its queue.
func TestDemotionKeepsPendingAttempts(t *testing.T) {
	f := newFixture(t)
	ranked := f.caller.RankReplicas()
	setBehaviour(ranked, discardAttempt)
	f.startRequests(1)
	f.RunFor(time.Second)
	f.caller.Demote(ranked[0])
	f.expectEqual("pending attempts at the demoted replica", len(ranked[0].pending), 1)
	f.expectEqual("rank of the demoted replica", f.getRank(ranked[0]), len(ranked)-1)
}

func TestResultOfAnEarlierAttemptDoesNotEndADemotion(t *testing.T) {
	f := newFixture(t)
	ranked := f.caller.RankReplicas()
	setBehaviour(ranked, discardAttempt)
	ranked[0].behaviour = serveAfter(commitLatency)
	f.startRequests(1)
	f.RunFor(commitLatency / 2)
	f.caller.Demote(ranked[0])
	f.requireResults(1, time.Second)
	f.expectEqual("rank of the demoted replica", f.getRank(ranked[0]), len(ranked)-1)
}
