package sim

import (
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/consensus/pbft"
	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/schema"
)

// A faulty leader could otherwise undo each of its replacements with a rotation of its own key.
func TestCarriedOverBoundaryDoesNotReinstateItsProposer(t *testing.T) {
	cluster, workload := bootCluster(t)
	require(t, workload.Drain(time.Second))
	replaced := findLeader(t, cluster)
	id, epoch := replaced.process.directory.Self, replaced.Node.Chain().Epoch()
	workload.Submit(&schema.RequireRotation{Member: replaced.Name}, cluster.AdminKeys, nil)
	require(t, cluster.RunUntil(time.Second, "the rotation is due", func() bool { return replaced.Node.CommittedView().IsRotationDue(id) }))
	dropMessages(cluster, func(_ *Replica, _ peermsg.Message, inner pbft.Message) bool {
		vote, isVote := inner.(*pbft.Vote)
		return isVote && vote.Phase == pbft.PhaseCommit && vote.Epoch == epoch && vote.View == 0
	})
	require(t, cluster.RunUntil(5*time.Second, "the epoch ends", func() bool { return replaced.Node.Chain().Epoch() > epoch }))
	if proposer := replaced.Node.Chain().LinksFrom(epoch)[0].Boundary.Seal.Proposer; proposer != id {
		t.Fatalf("member %d proposed the boundary, expected %d", proposer, id)
	}
	workload.Interval = requestInterval
	requireProgress(t, workload, 5*time.Second)
	for _, seal := range listSeals(cluster) {
		if seal.Epoch > epoch && seal.Proposer == id {
			t.Fatalf("the replaced leader proposed slot %d of the next epoch", seal.Slot)
		}
	}
}
