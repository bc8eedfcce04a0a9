package sim

import (
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/planner"
	"github.com/lomafreight/septet/schema"
)

// A recovery needs five signatures, also if the admins abandon the other two members.
func TestKnownBugOneLiarBlocksARecoveryWithFiveParticipants(t *testing.T) {
	f := newLossFixture(t, nil)
	f.startParticipants(t)
	f.cluster.Lie(f.survivors[:1], "refuse-recovery")
	request := planRecovery(t, f.cluster, acceptLoss(f.abandoned...))
	if _, err := f.cluster.NewPlanner().Submit(request); err == nil {
		t.Fatal("the recovery has succeeded, so the bug is fixed: invert this test, and remove the known issue")
	}
	f.cluster.Lie(f.survivors[:1])
	recoverCluster(t, f.cluster, acceptLoss(f.abandoned...))
}

// Nothing proves the decided change to the operator, who must take one member's word for it.
func TestKnownBugUncommittedControlChangeBlocksARecovery(t *testing.T) {
	cluster, _, _ := loseUncommittedAdminChange(t)
	requireNoPlan(t, cluster, acceptLoss(cluster.Replicas[5:]...), planner.ControlNotConfirmed)
}

func TestKnownBugSignedLossUndoesARevocation(t *testing.T) {
	cluster, workload := bootIdleCluster(t, schema.LatestStateVersion)
	agent := startAgent(t, cluster, "h0")
	serial := agent.identities[agent.Name].GetCredential().Receipt.Index
	agent.Crash()
	require(t, cluster.RunFor(1500*time.Millisecond))
	restoreBackup := createLogBackup(t, cluster.Replicas[0])
	name := schema.InstanceName{Service: agent.Service, Instance: agent.Name}
	require(t, workload.Administer(&schema.RevokeCertificate{Name: name, Index: serial, KeepInstance: true}))
	require(t, cluster.RunFor(1500*time.Millisecond))
	if !isRevoked(t, cluster.Replicas[0], serial) {
		t.Fatalf("the CRL lacks serial number %d before the loss", serial)
	}
	restoreBackup(cluster.Replicas...)
	recoverCluster(t, cluster, acceptLoss())
	requireRecovered(t, workload, 2)
	if isRevoked(t, cluster.Replicas[0], serial) {
		t.Error("the revocation has outlived the loss, so the bug is fixed: invert this test, and remove the known issue")
	}
}
