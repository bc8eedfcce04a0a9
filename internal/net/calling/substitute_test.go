package calling_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/net/calling"
	"github.com/lomafreight/septet/schema"
)

func (f *fixture) runSyncs(count int) {
	for range count {
		f.startUrgentCall()
		f.RunFor(2 * time.Second)
	}
}

func TestHostsOfAStoppedReplicaMoveOnceAndSpreadOut(t *testing.T) {
	const hostCount = 200
	for _, isKilled := range []bool{false, true} {
		hostCounts := map[schema.MemberID]int{}
		for seed := range uint64(hostCount) {
			f := newSeededFixture(t, seed)
			f.runSyncs(1)
			f.replicas[0].behaviour = ignoreAttempt
			if isKilled {
				setDialError(f.replicas[:1], errConnectionRefused)
			}
			f.runSyncs(60)
			f.expectEqual("result count", f.resultCount, 61)
			f.expectEqual("dial count of the survivors", f.sumCounts().dialCount-f.replicas[0].dialCount, 1)
			hostCounts[f.caller.GetPrimary().id]++
		}
		for id, count := range hostCounts {
			if count > hostCount/3 {
				t.Errorf("replica %d has %d of %d hosts, expected at most a third", id, count, hostCount)
			}
		}
	}
}

func TestHostStaysWithTheReplicaThatAnswered(t *testing.T) {
	f := newFixture(t)
	f.replicas[0].behaviour, f.replicas[1].dialErr = ignoreAttempt, errConnectionRefused
	f.runSyncs(10)
	f.expectEqual("required attempt count", f.replicas[2].requiredCount, 9)
	f.expectEqual("dial count", f.sumCounts().dialCount, 3)
	f.expectEqual("rank", f.getRank(f.replicas[2]), 0)
	f.caller.ReportFailure(f.replicas[5], errConnectionRefused)
	f.expectEqual("rank after another replica's failure", f.getRank(f.replicas[2]), 0)
}

func TestHostReturnsToItsOwnSiteOnceThatIsReachable(t *testing.T) {
	f := newFixture(t)
	home := f.replicas[0]
	home.dialErr = errConnectionRefused
	f.runSyncs(1)
	home.dialErr = nil
	f.runSyncs(10)
	f.expectBetween("required attempt count", home.requiredCount, 1, 10)
}

func TestReturnToAPausedReplicaDelaysNoSync(t *testing.T) {
	f := newFixture(t)
	home := f.replicas[0]
	f.replicas[1].state, f.replicas[1].behaviour, home.behaviour = calling.Connected, serveAfter(0), ignoreAttempt
	for count := 1; count <= 2; count++ {
		f.startUrgentCall()
		f.requireResults(count, roundTrip)
		f.RunFor(time.Second)
		home.state = calling.Connecting
	}
	f.expectEqual("attempt count during the handshake", home.optionalCount, 1)
}

func TestReplacePrimaryIgnoresARemovedReplica(t *testing.T) {
	f := newFixture(t)
	f.caller.ReplacePrimary(f.replicas[0], f.replicas[2])
	f.caller.ReplacePrimary(new(replica), f.replicas[1])
	f.expectEqual("rank of the substitute", f.getRank(f.replicas[2]), 0)
}

// A relay chooses its replicas without regard to sites, and all relays of a datacenter must choose the same.
func TestSubstituteLeavesTheFirstRanksOnceThePrimaryHasReturned(t *testing.T) {
	f := newFixture(t)
	var replicas []calling.Replica[*replica]
	for rank, r := range f.replicas {
		replicas = append(replicas, calling.Replica[*replica]{Key: r, Rank: rank})
	}
	f.caller = calling.New(calling.Config[*replica]{Scheduler: &f.Virtual, Random: rand.New(rand.NewPCG(1, 2)), DropsSubstitute: true}, replicas, 2)
	f.caller.ReplacePrimary(f.replicas[0], f.replicas[6])
	f.expectEqual("the substitute's rank during the penalty", f.getRank(f.replicas[6]), 0)
	f.RunFor(time.Minute)
	f.expectEqual("the substitute's rank after the penalty", f.getRank(f.replicas[6]), 6)
}
