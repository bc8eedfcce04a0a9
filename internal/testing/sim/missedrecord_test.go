package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/consensus/pbft"
	"github.com/lomafreight/septet/internal/net/protocol"
	replicacommit "github.com/lomafreight/septet/internal/replica/commit"
	"github.com/lomafreight/septet/internal/replica/peermsg"
)

// The dropped branch ends before the boundary of the recovered epoch, so only the recovery record puts it in doubt.
func TestReplicaOnADroppedBranchStopsIfTheLinksPrecedeTheRecord(t *testing.T) {
	cluster, workload, kept := startBranchWithoutSurvivors(t)
	lost, abandoned, survivors := cluster.Replicas[:3], cluster.Replicas[3], cluster.Replicas[5:]
	workload.FloodRegistrations(lost[0], 1)
	require(t, cluster.RunFor(3*time.Second))
	recoverWithLoss(t, workload.Client, kept, lost, survivors)
	waitForMargin(t, cluster, 0)
	require(t, cluster.RunFor(5*time.Second))

	// A replica that runs throughout the recovery gets no record from its first chain fetch or with the replies to its Hello.
	cluster.Network.IsBlocked = func(from, to *Replica) bool { return from == abandoned || to == abandoned }
	dropMessages(cluster, func(_ *Replica, outer peermsg.Message, _ pbft.Message) bool {
		return isType[*peermsg.Recoveries](outer)
	})
	abandoned.Start()
	abandoned.process.checkedSize = abandoned.Node.Log().Size() // its log is known to differ
	abandoned.Node.ReceiveChain(survivors[0].Node.BuildChainReply(&protocol.GetChain{Epoch: abandoned.Node.Chain().Epoch()}))
	if actual, expected := abandoned.Node.Chain().Epoch(), survivors[0].Node.Chain().Epoch(); actual != expected {
		t.Fatalf("%s is in epoch %d, expected %d", abandoned.Name, actual, expected)
	}
	require(t, cluster.RunFor(200*time.Millisecond))
	cluster.Network.IsBlocked = nil
	require(t, cluster.RunFor(3*time.Second))

	cluster.Network.Intercept = nil
	err := cluster.RunFor(5 * time.Second)
	if len(cluster.violations) != 1 || !errors.Is(abandoned.Failure, replicacommit.ErrContradictedLog) {
		t.Fatalf("violations are %v, expected only that %s stops on a dropped branch\n%s", err, abandoned.Name, cluster.Describe())
	}
	cluster.violations = nil
}
