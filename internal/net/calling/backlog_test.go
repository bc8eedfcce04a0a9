package calling_test

import (
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/net/calling"
)

func TestBacklogPassesPausedReplicasToUnconnectedOnes(t *testing.T) {
	f := newFixture(t)
	setBehaviour(f.replicas, serveUnderLoad(time.Minute))
	setBehaviour(f.replicas[1:3], ignoreAttempt)
	f.startRequests(5 * calling.MaxAttemptsPerReplica)
	f.RunFor(time.Second)
	f.expectBetween("required attempt count", f.sumCounts().requiredCount, 5*calling.MaxAttemptsPerReplica-2, 5*calling.MaxAttemptsPerReplica)
}

func TestDeclinedCopyDoesNotCloseTheWindowOfRequiredAttempts(t *testing.T) {
	f := newConnectedFixture(t)
	setBehaviour(f.replicas, serveUnderLoad(time.Second))
	f.startRequests(256)
	f.RunFor(2 * time.Second)
	primary := f.replicas[0]
	f.caller.Start(&calling.Call[*replica]{Send: f.sendAttempt, IsRedundant: true, FirstRank: 1})
	f.RunFor(2 * roundTrip)
	f.expectBetween("the primary's optional attempt count", primary.optionalCount, 1, 1)
	earlierCount := primary.requiredCount
	f.startRequests(64)
	f.RunFor(roundTrip + time.Millisecond)
	f.expectEqual("required attempt count after one round trip", primary.requiredCount-earlierCount, 64)
}

func TestProxiedBacklogFollowsEachReplicasRate(t *testing.T) {
	for _, isProxied := range []bool{false, true} {
		f := newConnectedFixture(t)
		setBehaviour(f.replicas, serveUnderLoad(4*time.Second))
		fast, slow := f.replicas[0], f.replicas[1]
		fast.behaviour = serveUnderLoad(500 * time.Millisecond)
		for range 30000 {
			f.startCall(&calling.Call[*replica]{IsRedundant: true, IsProxied: isProxied})
		}
		f.RunFor(5 * time.Second)
		expectedCount := calling.MaxAttemptsPerReplica
		if isProxied {
			expectedCount *= 3
		}
		f.expectEqual("pending attempt count of the fast replica", len(fast.pending), expectedCount)
		f.expectEqual("pending attempt count of a slow replica", len(slow.pending), calling.MaxAttemptsPerReplica)
	}
}

func TestRelayReturnsSoonOnlyToAReplicaThatHasServedSomeOfItsBacklog(t *testing.T) {
	for _, test := range []struct{ hasServed, drainsAtOnce bool }{{false, false}, {false, true}, {true, false}, {true, true}} {
		f, hasServed := newConnectedFixture(t), test.hasServed
		setBehaviour(f.replicas, serveUnderLoad(time.Second))
		slow := f.replicas[0]
		slow.behaviour = discardAttempt
		if hasServed {
			slow.behaviour = serveEvery(100 * time.Millisecond)
		}
		for range 200 {
			f.startCall(&calling.Call[*replica]{IsRedundant: true, IsProxied: true})
		}
		f.RunFor(time.Second)
		setBehaviour(f.replicas[1:], serveEvery(2*time.Millisecond))
		if test.drainsAtOnce {
			setBehaviour(f.replicas[1:], serveAfter(commitLatency))
		}
		for f.resultCount < 200 && f.Now() < time.Minute {
			f.RunFor(roundTrip)
		}
		if !hasServed || !test.drainsAtOnce { // Otherwise it has served, and holds no backlog at the end of its probation.
			f.expectEqual("the slow replica's rank after the backlog", f.getRank(slow), len(f.replicas)-1)
		}
		f.RunFor(4 * time.Second)
		if isRestored := f.getRank(slow) == 0; isRestored != hasServed {
			t.Errorf("the replica has rank %d with hasServed %t, expected rank 0 only if that is true", f.getRank(slow), hasServed)
		}
	}
}
