package calling_test

import (
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/net/calling"
	"github.com/lomafreight/septet/schema"
)

func TestLiarDoesNotHoldARequestAfterALoad(t *testing.T) {
	for seed := range uint64(20) {
		f := newSeededFixture(t, seed)
		f.replicas[0].behaviour = discardAttempt
		setDialError(f.replicas[1:], calling.ErrDialDeclined)
		f.startRequests(1)
		f.RunFor(time.Second)
		setDialError(f.replicas[1:], nil)
		f.requireResults(1, 10*time.Second)
	}
}

// newBackloggedFixture has replicas that decline the dials of ordinary copies, and every copy.
func newBackloggedFixture(t *testing.T, wait time.Duration) *fixture {
	f := newFixture(t)
	setDialError(f.replicas, calling.ErrDialDeclined)
	setBehaviour(f.replicas, serveUnderLoad(wait))
	f.admitsLateDials = true
	return f
}

func TestLiarsDoNotHoldARequestUnderALastingBacklog(t *testing.T) {
	for _, laterRequestCount := range []int{0, 10} {
		f := newBackloggedFixture(t, time.Second)
		setBehaviour(f.replicas[:2], discardAttempt)
		f.startRequests(1)
		f.RunFor(time.Second)
		f.replicas[0].behaviour = serveAfter(0)
		for range laterRequestCount {
			f.startRequests(1)
			f.RunFor(time.Second)
		}
		f.requireResults(1+laterRequestCount, 19*time.Second-f.Now())
		t.Logf("with %d later requests, the first committed at %v", laterRequestCount, f.Now())
	}
}

func TestBacklogThatDrainsInOrderCausesNoLateDial(t *testing.T) {
	f := newBackloggedFixture(t, 36*time.Second)
	f.replicas[0].behaviour = serveEvery(9 * time.Second)
	f.startRequests(3)
	f.requireResults(3, 28*time.Second)
	f.expectEqual("dial count", f.sumCounts().dialCount, 5)
	f.expectEqual("connection count", f.countConnections(), 1)
}

func TestSaturatedClusterGetsTwoDialsForEachUrgency(t *testing.T) {
	f := newFixture(t)
	f.replicas[0].behaviour = refuseWith(schema.Unavailable, 0)
	setDialError(f.replicas[1:], calling.ErrSaturated)
	urgency := calling.Ordinary
	f.startCall(&calling.Call[*replica]{HedgeInterval: time.Second, MaxAttempts: 3, GetUrgency: func(*replica, bool) calling.Urgency { return urgency }})
	f.RunFor(5 * time.Second)
	f.expectEqual("further dial count", f.sumCounts().dialCount-1, 2)
	urgency = calling.Late
	f.RunFor(14 * time.Second)
	f.expectEqual("further dial count once the call is late", f.sumCounts().dialCount-1, 4)
}

func TestRetryAfterOfALiarDoesNotDelayALateHedge(t *testing.T) {
	f := newFixture(t)
	f.replicas[0].behaviour = refuseWith(schema.Unavailable, time.Hour)
	setDialError(f.replicas[1:], calling.ErrSaturated)
	f.admitsLateDials = true
	urgency := calling.Ordinary
	f.startCall(&calling.Call[*replica]{HedgeInterval: time.Second, MaxAttempts: 3, GetUrgency: func(*replica, bool) calling.Urgency { return urgency }})
	f.RunFor(time.Second)
	urgency = calling.Late
	f.requireResults(1, 200*time.Millisecond)
}
