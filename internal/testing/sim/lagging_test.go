package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/consensus/pbft"
	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

// stallQuorum has r6 and r7 miss more slots than the pipeline holds, and withholds their entries for 20 s, as if the gap were long. Meanwhile
// r4 and r5 have behaviours, or crash if there are none. It requires a new head soon after the catch-up, and returns the number of view changes.
func stallQuorum(t *testing.T, isRestarted bool, behaviours ...string) uint64 {
	t.Helper()
	cluster, workload := bootCluster(t)
	workload.Interval = 20 * time.Millisecond
	observer, failing, lagging := cluster.Replicas[1], cluster.Replicas[3:5], cluster.Replicas[5:]
	view, isCutOff := observer.Node.Status().View, true
	dropMessages(cluster, func(to *Replica, outer peermsg.Message, _ pbft.Message) bool {
		return isType[*peermsg.Entries](outer) || isCutOff && slices.Contains(lagging, to)
	})
	if isRestarted {
		crashAll(lagging...)
	}
	require(t, cluster.RunFor(3*time.Second))
	if isRestarted {
		startAll(lagging...)
	}
	isCutOff = false
	require(t, cluster.RunFor(time.Second))
	if len(behaviours) == 0 {
		crashAll(failing...)
	} else {
		cluster.Lie(failing, behaviours...)
	}
	require(t, cluster.RunFor(2*time.Second))
	workload.Interval = time.Second
	size := observer.Node.Status().Size
	require(t, cluster.RunFor(18*time.Second))
	if grownSize := observer.Node.Status().Size; grownSize != size {
		t.Fatalf("the head has grown from %d to %d entries without a quorum", size, grownSize)
	}

	cluster.Network.Intercept = nil
	require(t, cluster.RunUntil(20*time.Second, "both have caught up", func() bool {
		return lagging[0].Node.Log().Size() >= size && lagging[1].Node.Log().Size() >= size
	}))
	require(t, cluster.RunUntil(2*time.Second, "a head commits", func() bool { return observer.Node.Status().Size > size }))
	requireProgress(t, workload, 5*time.Second)
	return observer.Node.Status().View - view
}

func TestQuorumThatWaitsForLaggingMembersKeepsItsLeader(t *testing.T) {
	for name, behaviours := range map[string][]string{"crashed": nil, "lying": {"complain", "no-votes", "no-cosignatures"}} {
		t.Run(name, func(t *testing.T) {
			if viewChangeCount := stallQuorum(t, false, behaviours...); viewChangeCount != 0 {
				t.Errorf("%d view changes, expected none", viewChangeCount)
			}
		})
	}
}

// A member that has restarted does not vote before it has caught up, so the liars can end views until then.
func TestLiarsKeepNoBackoffFromTheWaitForRestartedMembers(t *testing.T) {
	stallQuorum(t, true, "no-votes", "no-cosignatures", "drop=proposals")
}

// The proposals that have waited in its connections are as old as the pause, which is no fault of the leader.
func TestResumedMemberDoesNotComplainAboutQueuedProposals(t *testing.T) {
	cluster, workload := bootCluster(t)
	cluster.Lie(cluster.Replicas[3:5], "complain")
	view := cluster.Replicas[1].Node.Status().View
	cluster.Replicas[6].Pause(5 * time.Second)
	require(t, cluster.RunFor(7*time.Second))
	requireProgress(t, workload, time.Second)
	if laterView := cluster.Replicas[1].Node.Status().View; laterView != view {
		t.Errorf("the view is %d, expected %d", laterView, view)
	}
}

// As many members lag as a head allows. They prepare the batches unverified, and with the liars they are one short of a quorum.
func TestVotesOfLaggingMembersDecideNoInvalidBatch(t *testing.T) {
	for name, boot := range map[string]func(*testing.T) (*Cluster, *Workload){"seven": bootCluster, "nine": bootNineReplicas} {
		t.Run(name, func(t *testing.T) {
			cluster, workload := boot(t)
			workload.Interval = 20 * time.Millisecond
			observer := cluster.Replicas[2].Node
			liars, lagging := cluster.Replicas[:2], cluster.Replicas[observer.Chain().Latest().Quorum():]
			workload.Avoid(slices.Concat(liars, lagging)...)
			cluster.Network.IsBlocked = func(from, to *Replica) bool { return slices.Contains(lagging, from) || slices.Contains(lagging, to) }
			laggingVoteCount := 0
			var invalidDigests []schema.Hash
			dropMessages(cluster, func(_ *Replica, outer peermsg.Message, inner pbft.Message) bool {
				switch message := inner.(type) {
				case *pbft.Proposal:
					if batch, err := state.ParseBatch(message.Payload); err == nil && len(batch.Requests) >= peermsg.MaxForwardedRequests {
						invalidDigests = append(invalidDigests, message.Vote.Digest)
					}
				case *pbft.Vote:
					if int(message.Member) > observer.Chain().Latest().Quorum() && slices.Contains(invalidDigests, message.Digest) {
						laggingVoteCount++
					}
				}
				return isType[*peermsg.Entries](outer)
			})
			require(t, cluster.RunFor(3*time.Second))
			cluster.Network.IsBlocked = nil
			require(t, cluster.RunFor(time.Second))
			wastedCount := observer.Stats().WastedRequests
			cluster.Lie(liars, "invalid-batches")
			require(t, cluster.RunFor(time.Second))
			cluster.Network.Intercept = nil
			requireProgress(t, workload, 10*time.Second)
			if count := observer.Stats().WastedRequests - wastedCount; laggingVoteCount == 0 || count != 0 {
				t.Errorf("lagging members sent %d votes for invalid batches and %d requests were refused, expected some and none", laggingVoteCount, count)
			}
		})
	}
}
