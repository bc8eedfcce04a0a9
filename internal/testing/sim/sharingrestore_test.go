package sim

import (
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/internal/state"
)

// The learner has accepted the recovery, and hears of the restored sharing before it receives that batch.
func TestLearnerResumesAfterItsPeersHaveRestoredTheSharing(t *testing.T) {
	cluster, workload := bootIdleCluster(t, state.MaxStateVersion)
	restoreBackup := createLogBackup(t, cluster.Replicas[0])
	workload.resolver.Close() // the checker must see no answer from the dropped branch
	refreshShares(t, workload)
	require(t, cluster.RunFor(2*time.Second))
	droppedSize, sharingID := int64(len(cluster.Entries())), cluster.Replicas[0].Node.CommittedView().Sharing().ID

	restoreBackup()
	others, late := cluster.Replicas[:6], cluster.Replicas[6:]
	call := buildRecoveryCall(cluster.Replicas, others[:1], droppedSize)
	call.Terms.Survivors = nil
	require(t, submitSignedRecovery(t, workload.Client, others[:1], call))
	require(t, cluster.RunFor(time.Second))
	isRestored := func() bool { return others[0].Node.CommittedView().Sharing().ID == sharingID }
	cluster.Network.Intercept = func(_, to *Replica, payload []byte) [][]byte {
		message, _ := decodePayload(payload)
		if (to == late[0] || isRestored()) && !isType[*peermsg.Announce](message) {
			return nil
		}
		return [][]byte{payload}
	}
	require(t, submitSignedRecovery(t, workload.Client, others, call))
	require(t, cluster.RunUntil(time.Minute, "the sharing is restored", isRestored))
	require(t, cluster.RunFor(time.Second/2))
	require(t, sendRecoveryCall(t, workload.Client, late, call))
	cluster.Network.Intercept = nil
	waitForMargin(t, cluster, 2)
}

// The members and their keys are those of the restored log again, and the epoch chain keeps the two removed ones.
func TestRestoreFromBeforeARevertedAdditionReusesNoMemberID(t *testing.T) {
	cluster, workload := bootIdleCluster(t, state.MaxStateVersion)
	restoreBackup, members := createLogBackup(t, cluster.Replicas[0]), cluster.Replicas
	workload.resolver.Close() // the checker must see no answer from the dropped branch
	replace(t, workload, nil, 2)
	removed := cluster.Replicas[len(members):]
	replace(t, workload, removed, 0)
	require(t, cluster.RunFor(12*time.Second)) // the members replace their shares at the next head
	lostChain := members[0].Node.Chain()

	restoreBackup()
	crashAll(removed...)
	members[0].Node.ReceiveOffer(&protocol.OfferLinks{Links: lostChain.LinksFrom(0)})
	require(t, cluster.RunFor(3*time.Second))
	call := coverDroppedBranch(cluster, buildRecoveryCall(members, members[:1], 1))
	call.Terms.Survivors, call.Terms.Epoch = nil, lostChain.Epoch()
	require(t, submitSignedRecovery(t, workload.Client, members, call))
	waitForMargin(t, cluster, 2)

	members = replace(t, &Workload{Client: cluster.NewClient()}, nil, 1)
	if added := getMembership(cluster).ByName(members[7].Name); added.ID != 10 {
		t.Errorf("%s has ID %d, expected 10", added.Name, added.ID)
	}
}

func TestRecoveryWithoutASkipReusesNoMemberID(t *testing.T) {
	cluster, workload := bootIdleCluster(t, 3)
	restoreBackup, members := createLogBackup(t, cluster.Replicas[0]), cluster.Replicas
	workload.resolver.Close() // the checker must see no answer from the dropped branch
	added := replace(t, workload, nil, 1)[7]
	droppedID := getMembership(cluster).ByName(added.Name).ID
	replace(t, workload, []*Replica{added}, 0)
	require(t, cluster.RunFor(12*time.Second)) // the members replace their shares at the next head

	restoreBackup()
	added.Crash()
	call := coverDroppedBranch(cluster, buildRecoveryCall(members, members[:1], 1))
	call.Terms.Survivors = nil
	require(t, submitSignedRecovery(t, workload.Client, members, call))
	waitForMargin(t, cluster, 2)

	added = replace(t, &Workload{Client: cluster.NewClient()}, nil, 1)[7]
	if id := getMembership(cluster).ByName(added.Name).ID; id != droppedID+1 {
		t.Errorf("%s has ID %d, expected %d", added.Name, id, droppedID+1)
	}
}
