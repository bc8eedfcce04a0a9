package sim

import (
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/replica/peermsg"
)

// keepBusy has every replica announce a backlog of a minute from now on.
func keepBusy(t *testing.T, cluster *Cluster) {
	t.Helper()
	cluster.Network.Intercept = func(_, _ *Replica, payload []byte) [][]byte {
		message, _ := decodePayload(payload)
		if announce, isAnnounce := message.(*peermsg.Announce); isAnnounce {
			announce.Wait, announce.Load = time.Minute, 100_000
			return [][]byte{peermsg.Messages.Marshal(announce)}
		}
		return [][]byte{payload}
	}
	require(t, cluster.RunFor(2*time.Second))
}

func TestPermanentBacklogStopsNoScrubOrRepair(t *testing.T) {
	s := newRepairScenario(t, true)
	keepBusy(t, s.Cluster)
	replica := s.faultTarget
	for _, path := range []string{listPaths(replica, "log/hashes-0")[0], listSnapshotPaths(replica)[0]} {
		require(t, replica.Data.DamageDevice(path, 40))
	}
	require(t, replica.Keys.DamageDevice("secrets", 40))
	s.waitUntil(scrubTimeout, "the snapshot and the secrets are found damaged", func() bool { return replica.Node.Stats().DamagedFileCount == 2 })
	s.waitUntil(scrubTimeout, "the tile is found damaged", func() bool { return replica.Node.Log().Stats().CorruptTileCount > 0 })
	s.waitUntil(scrubTimeout, "the snapshot is repaired", func() bool { return replica.Node.Stats().SnapshotsRepaired > 0 })
}

func TestPermanentBacklogBlocksNoReplacementInAPrunedLog(t *testing.T) {
	cluster, workload := bootPruningCluster(t)
	require(t, cluster.RunUntil(time.Minute, "entries are pruned", func() bool { return cluster.Replicas[6].Node.Log().FirstIndex() > 0 }))
	raiseRetention(t, workload)
	keepBusy(t, cluster)
	replace(t, workload, cluster.Replicas[6:7], 1)
	requireReplayFromSnapshot(t, cluster.Replicas[7])
}
