package sim

import (
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/evidence"
	"github.com/lomafreight/septet/internal/node"
	"github.com/lomafreight/septet/internal/pbft"
	"github.com/lomafreight/septet/internal/sched"
	"github.com/lomafreight/septet/schema"
)

func TestRandomHistories(t *testing.T) {
	t.Parallel()
	count := uint64(8)
	if IsShortened() {
		count = 1
	}
	for seed := *seedFlag; seed < *seedFlag+count; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if *logFlag {
				require(t, RunRandom(seed, os.Stderr))
			} else {
				require(t, RunRandom(seed, nil))
			}
		})
	}
}

func TestTwinsCauseNoForkAndLeaveEvidence(t *testing.T) {
	cluster, workload := bootCluster(t)
	honest := slices.Concat(cluster.Replicas[:1], cluster.Replicas[3:])
	twins := []*Replica{cluster.Replicas[1].AddTwin(), cluster.Replicas[2].AddTwin()}
	cluster.ShuffleTwins(twins, 50*time.Millisecond, func() bool { return true })
	require(t, cluster.RunFor(time.Second))
	honest[0].Pause(time.Second) // the next two leaders have twins
	workload.Interval = 50 * time.Millisecond
	require(t, cluster.RunFor(3*time.Second))
	require(t, workload.Drain(10*time.Second, honest...))
	if !slices.ContainsFunc(cluster.CheckEvidence(), func(f *evidence.Finding) bool { return f.Kind == evidence.KindEquivocation }) {
		t.Error("no replica holds evidence of an equivocation")
	}
}

func TestHostileClientsChangeNothing(t *testing.T) {
	cluster, workload := bootCluster(t)
	stranger := cluster.NewClient()
	enrolled, err := cluster.StartWorkload(0)
	require(t, err)
	sched.Every(cluster.clock, 2*time.Millisecond, func() {
		to := cluster.Replicas[cluster.Random.IntN(len(cluster.Replicas))]
		stranger.MakeHostileCall(to)
		enrolled.MakeHostileCall(to)
	})
	require(t, cluster.RunFor(2*time.Second))
	require(t, workload.Drain(time.Second, cluster.Replicas...))
	if workload.FailedLookups > 0 || workload.MaxLatency > 200*time.Millisecond {
		t.Errorf("%d lookups failed, and the slowest certificate took %v", workload.FailedLookups, workload.MaxLatency)
	}
	if status := cluster.Replicas[0].Node.Status(); status.View != 0 || status.Epoch != 1 {
		t.Errorf("the cluster is in view %d of epoch %d, expected view 0 of epoch 1", status.View, status.Epoch)
	}
}

// dropMessages drops the messages between replicas for which isDropped is true.
func dropMessages(cluster *Cluster, isDropped func(to *Replica, outer node.Message, inner pbft.Message) bool) {
	cluster.Network.Intercept = func(_, to *Replica, payload []byte) [][]byte {
		if outer, inner := decodePayload(payload); isDropped(to, outer, inner) {
			return nil
		}
		return [][]byte{payload}
	}
}

// Three replicas execute a boundary that the other four have only prepared. After a power loss the
// four need the votes of the three.
func TestBoundaryThatAMinorityExecutedIsDecidedAfterAPowerLoss(t *testing.T) {
	cluster, workload := bootCluster(t)
	require(t, workload.Drain(time.Second))
	ahead, rotating := cluster.Replicas[:3], cluster.Replicas[4]
	rotation := &schema.RequireRotation{Member: rotating.Name}
	workload.Submit(rotation, cluster.AdminKeys, nil)
	isDue := func() bool { return rotating.Node.CommittedView().IsRotationDue(5) }
	require(t, cluster.RunUntil(time.Second, "the rotation is due", isDue))
	slot := rotating.Node.CommittedView().Seal().Slot
	dropMessages(cluster, func(to *Replica, _ node.Message, inner pbft.Message) bool {
		vote, isVote := inner.(*pbft.Vote)
		return !slices.Contains(ahead, to) && isCommitMessage(inner) && (!isVote || vote.Slot > slot)
	})
	require(t, cluster.RunFor(200*time.Millisecond))
	if first, last := ahead[0].Node.Log().Size(), rotating.Node.Log().Size(); first <= last {
		t.Fatalf("the logs have sizes %d and %d, expected the first to be ahead", first, last)
	}
	crashAll(cluster.Replicas...)
	cluster.Network.Intercept, workload.Interval = nil, requestInterval
	startAll(cluster.Replicas...)
	requireProgress(t, workload, 5*time.Second)
}
