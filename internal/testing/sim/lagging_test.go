package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/consensus/pbft"
	"github.com/lomafreight/septet/internal/replica/peermsg"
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
