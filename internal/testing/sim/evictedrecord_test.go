package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/replica/recovery"
	"github.com/lomafreight/septet/schema"
)

func TestReplicasServeAnEvictedRecoveryRecord(t *testing.T) {
	cluster, workload := bootIdleCluster(t, 3)
	restoreBackup, firstEpoch := createLogBackup(t, cluster.Replicas[0]), cluster.Replicas[0].Node.Chain().Epoch()
	for range protocol.MaxRecoveryRecords + 1 {
		require(t, recoverFromBackup(t, workload, restoreBackup))
	}
	requireServedRecordCount(t, cluster, protocol.MaxRecoveryRecords)
	for _, replica := range cluster.Replicas {
		var records []schema.RecoveryRecord
		replica.Node.NewSession(schema.PublicKey{}, func(frame protocol.Frame) {
			records = frame.Message.(*protocol.RecoveriesReply).Records
		}).Handle(protocol.Frame{Message: &protocol.GetRecoveries{EndEpoch: firstEpoch + 1}})
		if len(records) != 1 || records[0].Terms.Epoch != firstEpoch {
			t.Errorf("%s serves %d records before epoch %d, expected only that of epoch %d", replica.Name, len(records), firstEpoch+1, firstEpoch)
		}
	}
}

func TestMemberReceivesAnEvictedRecordAndStopsOnItsDroppedBranch(t *testing.T) {
	cluster, workload := bootIdleCluster(t, 3)
	restoreBackup, member := createLogBackup(t, cluster.Replicas[0]), cluster.Replicas[6]
	workload.resolver.Close() // the checker must see no answer from the dropped branch
	workload.FloodRegistrations(cluster.Replicas[0], 1)
	require(t, cluster.RunFor(3*time.Second))
	droppedData, participants := member.Data.Clone(), cluster.Replicas[:6]
	member.Crash()
	memberKeys := member.Keys.Clone()
	member.isOutOfService = true
	for i := range protocol.MaxRecoveryRecords + 1 {
		restoreBackup()
		require(t, cluster.RunFor(3*time.Second))
		call := buildRestoreCall(getCommittedHead(participants[0]), participants[0].Node.Chain().Epoch(), participants)
		require(t, submitSignedRecovery(t, workload.Client, participants, call))
		waitForMargin(t, cluster, 1)
		require(t, cluster.RunFor(3*time.Second))
		if i == 0 { // only the first record covers droppedData
			restoreBackup = createLogBackup(t, participants[0])
		}
	}

	withoutArchive := participants[5]
	withoutArchive.Crash()
	require(t, withoutArchive.Keys.Remove(recovery.FileName))
	withoutArchive.Start()
	if err := cluster.RunFor(5 * time.Second); err != nil || slices.ContainsFunc(participants, func(r *Replica) bool { return len(r.Node.ListEvictedRecoveries().Records) != 1 }) {
		t.Errorf("error is %v, expected every participant to hold one evicted record", err)
	}

	member.Data, member.Keys, member.isOutOfService = droppedData, memberKeys, false
	member.Start()
	member.process.checkedSize = member.Node.Log().Size() // its log is known to differ
	err := cluster.RunFor(5 * time.Second)
	if expected := "on a branch that an admin recovery has dropped"; !strings.Contains(fmt.Sprint(member.Failure), expected) {
		t.Errorf("%s has the failure %v and the violations are %v, expected it to stop %s", member.Name, member.Failure, err, expected)
	}
}

func TestLaggingMemberIgnoresABoundaryThatAnEvictedRecordSkips(t *testing.T) {
	workload, call := restoreBeforeRotations(t, 1)
	cluster := workload.cluster
	participants, member := cluster.Replicas[:6], cluster.Replicas[6]
	skippedLinks := participants[0].Node.Chain().LinksFrom(call.Terms.Head.Seal.Epoch)
	memberData, memberKeys := member.Data.Clone(), member.Keys.Clone()
	member.isOutOfService = true
	recoverParticipants := func(call *protocol.Recover) {
		require(t, submitSignedRecovery(t, workload.Client, participants, call))
		waitForMargin(t, cluster, 1)
		require(t, cluster.RunFor(3*time.Second))
	}
	recoverParticipants(call)
	restoreBackup := createLogBackup(t, participants[0])
	for range protocol.MaxRecoveryRecords {
		restoreBackup()
		require(t, cluster.RunFor(3*time.Second))
		recoverParticipants(buildRestoreCall(getCommittedHead(participants[0]), participants[0].Node.Chain().Epoch(), participants))
	}

	member.Data, member.Keys, member.isOutOfService = memberData, memberKeys, false
	member.Start()
	member.Node.ReceiveOffer(&protocol.OfferLinks{Links: skippedLinks[:1]})
	waitForMargin(t, cluster, 2)
}
