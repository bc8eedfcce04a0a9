package calling_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/net/calling"
	"github.com/lomafreight/septet/schema"
)

// measureSyncs runs count urgent calls, a second apart, and returns the longest time that one has taken.
func (f *fixture) measureSyncs(count int) (longest time.Duration) {
	for range count {
		startedAt := f.Now()
		f.startUrgentCall()
		f.requireResults(f.resultCount+1, time.Minute)
		longest = max(longest, f.Now()-startedAt)
		f.RunFor(time.Second)
	}
	return longest
}

func TestRefusedRequestsDoNotHoldAnUrgentCallAtSilentReplicas(t *testing.T) {
	for seed := range uint64(40) {
		f := newSeededFixture(t, seed)
		requestAttempts := map[*attempt]bool{}
		setBehaviour(f.replicas, func(f *fixture, a *attempt) {
			if requestAttempts[a] {
				refuseWith(schema.Overloaded, 10*time.Second)(f, a)
			} else {
				replyAfter(0)(f, a)
			}
		})
		for range 60 {
			f.caller.Start(&calling.Call[*replica]{IsRedundant: true, Send: func(a *attempt) func() {
				requestAttempts[a] = true
				return f.sendAttempt(a)
			}})
		}
		f.measureSyncs(5)
		ranked := f.caller.RankReplicas()
		setBehaviour([]*replica{f.caller.GetPrimary(), ranked[seed%7]}, ignoreAttempt)
		if longest := f.measureSyncs(60); longest > 2*time.Second {
			t.Errorf("with seed %d an urgent call took %v, expected at most 2s", seed, longest)
		}
	}
}

func TestCallsPassMoreThanTwoUnansweredDials(t *testing.T) {
	for name, call := range map[string]calling.Call[*replica]{"urgent": {HedgeInterval: 200 * time.Millisecond, MaxAttempts: 3}, "read": {}} {
		for _, silentCount := range []int{3, 7} {
			t.Run(name, func(t *testing.T) {
				f := newFixture(t)
				var replicas []calling.Replica[*replica]
				for _, r := range f.replicas {
					replicas = append(replicas, calling.DescribeReplica(r, &schema.Member{Datacenter: r.site}, "a"))
				}
				if silentCount == len(f.replicas) {
					replicas = append(replicas, calling.DescribeReplica(&replica{behaviour: replyAfter(0), pending: map[*attempt]bool{}}, nil, "a"))
				}
				f.caller.SetReplicas(replicas, 2)
				for _, r := range f.replicas[:silentCount] {
					r.dropsDials = true
				}
				f.startCall(new(call))
				f.requireResults(1, 2500*time.Millisecond)
			})
		}
	}
}

// Each call ends before its dials do, as a sync does.
func TestRefusingFallbackDoesNotTakeEveryDial(t *testing.T) {
	for seed := range uint64(20) {
		f := newSeededFixture(t, seed)
		fallback := &replica{dialErr: errConnectionRefused, pending: map[*attempt]bool{}}
		replicas := []calling.Replica[*replica]{calling.DescribeReplica(fallback, nil, "a")}
		for _, r := range f.replicas {
			replicas = append(replicas, calling.DescribeReplica(r, &schema.Member{Datacenter: r.site}, "a"))
		}
		f.caller.SetReplicas(replicas, 2)
		for _, r := range f.replicas[:6] {
			r.dropsDials = true
		}
		for range 4 {
			call := f.startCall(&calling.Call[*replica]{HedgeInterval: 200 * time.Millisecond, MaxAttempts: 3})
			if f.RunUntil(2*time.Second, func() bool { return f.resultCount > 0 }) {
				break
			}
			call.Cancel()
		}
		if f.resultCount == 0 || fallback.dialCount != 1 {
			t.Errorf("seed %d gave %d results after %d dials of the fallback, expected 1 and 1", seed, f.resultCount, fallback.dialCount)
		}
	}
}

func TestCallUsesAConnectedFallbackOnlyIfItsDialsAreUnanswered(t *testing.T) {
	for name, testCase := range map[string]struct {
		isRedundant, dropsDials bool
		expectedAttemptCount    int
	}{"request": {true, true, 1}, "read": {false, true, 1}, "request with answered dials": {true, false, 0}} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			fallback := &replica{behaviour: replyAfter(0), state: calling.Connected, pending: map[*attempt]bool{}}
			replicas := []calling.Replica[*replica]{calling.DescribeReplica(fallback, nil, "a")}
			for _, r := range f.replicas {
				r.dropsDials, r.behaviour = testCase.dropsDials, serveAfter(3*time.Second)
				r.state = calling.Connecting // A poll of the members precedes the call.
				replicas = append(replicas, calling.DescribeReplica(r, &schema.Member{Datacenter: r.site}, "a"))
			}
			f.caller.SetReplicas(replicas, 2)
			f.startCall(&calling.Call[*replica]{IsRedundant: testCase.isRedundant})
			f.requireResults(1, 4*time.Second)
			f.expectEqual("attempt count at the fallback", fallback.optionalCount+fallback.requiredCount, testCase.expectedAttemptCount)
		})
	}
}

// Early hedges would share a slow link with the replies that are arriving.
func TestCallHedgesEarlyOnlyAfterUnansweredHandshakes(t *testing.T) {
	for _, test := range []struct {
		handshakeCount    int
		duration          time.Duration
		expectedDialCount int
	}{{0, 4400 * time.Millisecond, 3}, {0, 6 * time.Second, 7}, {1, 7500 * time.Millisecond, 7}, {7, 7 * time.Second, 5}} {
		f := newFixture(t)
		for _, r := range f.replicas {
			r.dropsDials = true
		}
		isLinkIdle := func(r *replica) bool { return slices.Index(f.replicas, r) >= test.handshakeCount }
		f.startCall(&calling.Call[*replica]{IsLinkIdle: isLinkIdle, MinTimeout: 1500 * time.Millisecond})
		f.RunFor(test.duration)
		f.expectEqual(fmt.Sprintf("dial count after %v with %d handshakes", test.duration, test.handshakeCount), f.sumCounts().dialCount, test.expectedDialCount)
	}
}

// The call has the schedule of a stale CRL, and a command has 8 s.
func TestStalledRepliesDoNotDelayTheLastReplica(t *testing.T) {
	for stalledCount := range 7 {
		f := newFixture(t)
		setBehaviour(f.replicas[:stalledCount], ignoreAttempt)
		for _, r := range f.replicas[stalledCount:6] {
			r.dropsDials = true
		}
		f.startCall(&calling.Call[*replica]{IsLinkIdle: func(*replica) bool { return true }, MinTimeout: 1500 * time.Millisecond})
		f.requireResults(1, 7*time.Second)
	}
}

// The connection limit keeps a call from most replicas during an outage, so it has tried some far more often than others.
func TestRejectionAfterAnOutageWaitsForOneTurnOfTheDeadReplicas(t *testing.T) {
	for seed := range uint64(21) {
		f := newSeededFixture(t, seed)
		setBehaviour(f.replicas, refuseWith(schema.Unavailable, 0))
		setDialError([]*replica{f.replicas[seed%7], f.replicas[(seed+1+seed/7)%7]}, errConnectionRefused)
		f.startRequests(1)
		f.RunFor(20 * time.Second)
		setBehaviour(f.replicas, refuseWith(schema.Superseded, 0))
		for _, r := range f.replicas {
			r.state = calling.Disconnected
		}
		start := f.Now()
		if f.RunUntil(time.Minute, func() bool { return len(f.rejections) > 0 }); f.Now()-start > 6*time.Second {
			t.Errorf("with seed %d the rejection has taken %v, expected at most 6s", seed, f.Now()-start)
		}
	}
}
