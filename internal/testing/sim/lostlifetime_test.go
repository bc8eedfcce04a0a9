package sim

import (
	"testing"
	"time"

	"github.com/lomafreight/septet/schema"
)

func TestLostCertificateStaysRevokedForTheLifetimeOfTheDroppedBranch(t *testing.T) {
	cluster := newCluster(t)
	cluster.Genesis.Parameters = schema.DefaultParameters(20 * time.Second)
	cluster.Genesis.Parameters.KeyRotationInterval, cluster.Genesis.Parameters.ShareRefreshInterval = time.Hour, time.Hour
	workload, err := cluster.Boot(0)
	require(t, err)
	require(t, cluster.RunFor(2*time.Second))
	source := cluster.Replicas[0].Node
	for size := int64(0); size != source.Log().Size(); { // the backup needs the saved head of its whole log
		size = source.Log().Size()
		require(t, cluster.RunFor(1200*time.Millisecond))
	}
	restoreBackup := createLogBackup(t, cluster.Replicas[0])
	workload.resolver.Close() // the checker must see no answer from the dropped branch
	parameters := cluster.Genesis.Parameters
	keptLifetime := parameters.CertificateLifetime
	parameters.CertificateLifetime, parameters.Retention = 10*keptLifetime, max(parameters.Retention, 10*keptLifetime)
	require(t, workload.Administer(&schema.SetParameters{Parameters: parameters}))
	workload.Issue()
	require(t, workload.Drain(5*time.Second, cluster.Replicas...))
	require(t, cluster.RunFor(3*time.Second))
	lostIndex, droppedSize := workload.Issued[len(workload.Issued)-1].Receipt.Index, int64(len(cluster.Entries()))

	restoreBackup()
	call := buildRecoveryCall(cluster.Replicas, cluster.Replicas[:1], droppedSize)
	call.Terms.Survivors = nil
	require(t, submitSignedRecovery(t, workload.Client, cluster.Replicas, call))
	waitForMargin(t, cluster, 2)
	require(t, cluster.RunFor(2*keptLifetime))
	if !isRevoked(t, cluster.Replicas[0], lostIndex) {
		t.Errorf("serial number %d is not revoked after %v, and its certificate has lifetime %v", lostIndex, 2*keptLifetime, parameters.CertificateLifetime)
	}
}
