package sim

import (
	"testing"

	"github.com/lomafreight/septet/internal/net/protocol"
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
