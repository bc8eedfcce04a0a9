package sim

import (
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/planner"
	"github.com/lomafreight/septet/internal/replica/keystore"
	"github.com/lomafreight/septet/internal/testing/memdisk"
	"github.com/lomafreight/septet/schema"
)

// unmountVolumes crashes replicas and gives each an empty data directory. The result crashes them
// again and restores their directories.
func unmountVolumes(replicas ...*Replica) (mountVolumes func()) {
	crashAll(replicas...)
	var volumes []*memdisk.Disk
	for _, replica := range replicas {
		volumes, replica.Data = append(volumes, replica.Data), memdisk.New(1)
	}
	return func() {
		crashAll(replicas...)
		for index, replica := range replicas {
			replica.Data = volumes[index]
		}
	}
}

func requireLearnerAtStart(t *testing.T, replica *Replica, expected bool) {
	t.Helper()
	replica.Start()
	if isLearner := replica.Node.Status().LearnerMark != nil; isLearner != expected {
		t.Fatalf("%s starts with isLearner = %v, expected %v", replica.Name, isLearner, expected)
	}
}

func TestLateVolumesNeedNoRecovery(t *testing.T) {
	for name, lateCount := range map[string]int{"one": 1, "three": 3, "all": 7} {
		t.Run(name, func(t *testing.T) {
			cluster, workload := bootCluster(t)
			late := cluster.Replicas[:lateCount]
			mountVolumes := unmountVolumes(late...)
			// The mount point keeps its files over the first restart, and loses them in the second.
			for _, stop := range []func(){func() { crashAll(late...) }, func() { unmountVolumes(late...) }, mountVolumes} {
				startAll(late...)
				require(t, cluster.RunFor(2*time.Second))
				stop()
			}
			startAll(late...)
			require(t, cluster.WaitUntilServing(10*time.Second, cluster.Replicas...))
			require(t, workload.Drain(10*time.Second, cluster.Replicas...))
		})
	}
}

// No case relies on a peer's proof of a rollback, since the check precedes the first message.
func TestOnlyTheAbsentDataDirectoryEndsALearner(t *testing.T) {
	t.Run("replacement that has caught up", func(t *testing.T) {
		cluster, _ := bootCluster(t)
		restartAsLearners(t, cluster, cluster.Replicas[:3])
		cluster.Replicas[0].Crash()
		requireLearnerAtStart(t, cluster.Replicas[0], true)
	})
	t.Run("backup", func(t *testing.T) {
		cluster, _ := bootCluster(t)
		replica := cluster.Replicas[0]
		backup := replica.Data.Clone()
		require(t, cluster.RunFor(11*time.Second))
		restartAsLearners(t, cluster, cluster.Replicas[:3])
		replica.Crash()
		replica.Data = backup
		requireLearnerAtStart(t, replica, true)
		require(t, cluster.RunUntil(5*time.Second, "the backup has caught up", func() bool { return replica.Node.CommittedSize() >= cluster.Replicas[6].Node.CommittedSize() }))
		replica.Crash()
		requireLearnerAtStart(t, replica, true)
	})
	t.Run("after an admin recovery and another loss", func(t *testing.T) {
		cluster, _ := bootCluster(t)
		late := cluster.Replicas[:4]
		mountVolumes := unmountVolumes(late...)
		restartAsLearners(t, cluster, late)
		link := collectSignatures(t, planRecovery(t, cluster, planner.Options{}), cluster.Replicas...)
		isolateReplicas(cluster)
		offerLinks([]schema.EpochLink{link}, late[0])
		restartAsLearners(t, cluster, late)
		mountVolumes()
		requireLearnerAtStart(t, late[0], true)
		requireLearnerAtStart(t, late[1], false)
	})
	t.Run("power loss at each write of the start", func(t *testing.T) {
		cluster, _ := bootCluster(t)
		replica := cluster.Replicas[0]
		replica.Crash()
		keys := replica.Keys.Clone()
		for index := range 60 {
			replica.Keys, replica.Data = keys.Clone(), memdisk.New(uint64(index))
			[]*memdisk.Disk{replica.Keys, replica.Data}[index%2].FailAt(index/2, memdisk.PowerLoss)
			replica.Start()
			replica.cancelDiskFaults()
			replica.Crash()
			requireLearnerAtStart(t, replica, true)
			replica.Crash()
		}
	})
}

// Both directories have a WAL. The checks precede the first message, so no peer proves the rollback.
func TestReplicaDoesNotVoteFromTheOtherDataDirectory(t *testing.T) {
	t.Run("volume is late a second time", func(t *testing.T) {
		cluster, workload := bootCluster(t)
		late := cluster.Replicas[:3]
		mountVolumes := unmountVolumes(late...)
		startAll(late...)
		require(t, cluster.RunFor(2*time.Second))
		mountPoint := late[0].Data
		mountVolumes()
		startAll(late...)
		require(t, cluster.WaitUntilServing(10*time.Second, cluster.Replicas...))

		mountVolumes = unmountVolumes(late[0])
		late[0].Data = mountPoint
		for range 2 {
			requireLearnerAtStart(t, late[0], true)
			late[0].Crash()
		}
		mountVolumes()
		requireLearnerAtStart(t, late[0], false)
		require(t, workload.Drain(10*time.Second, cluster.Replicas...))
	})
	t.Run("volume returns after the key has rotated", func(t *testing.T) {
		cluster, workload := bootCluster(t)
		replica := cluster.Replicas[0]
		mountVolume := unmountVolumes(replica)
		requireLearnerAtStart(t, replica, true)
		require(t, cluster.WaitUntilServing(10*time.Second, cluster.Replicas...))
		require(t, cluster.RunFor(11*time.Second)) // a probe rewrites the data mark
		replica.Crash()
		requireLearnerAtStart(t, replica, false)
		mountVolume()
		requireLearnerAtStart(t, replica, true)
		require(t, cluster.WaitUntilServing(10*time.Second, cluster.Replicas...))
		require(t, workload.Drain(10*time.Second, cluster.Replicas...))
	})
}

// The log is complete, so only the WAL distinguishes this directory from the one with the votes.
func TestLossOfAnyFileDoesNotEndALearner(t *testing.T) {
	cluster, _ := bootCluster(t)
	replica := cluster.Replicas[0]
	replica.Crash()
	require(t, replica.Data.Remove("wal"))
	requireLearnerAtStart(t, replica, true)
	replica.Crash()
	keys, data := replica.Keys, replica.Data
	names, err := data.List()
	require(t, err)
	for _, name := range names {
		if disk.Exists(data, name) { // false for a directory
			replica.Keys, replica.Data = keys.Clone(), data.Clone()
			require(t, replica.Data.Remove(name))
			requireLearnerAtStart(t, replica, true)
			replica.Crash()
		}
	}
}

func TestVoterReplacesACorruptDataMark(t *testing.T) {
	cluster, _ := bootCluster(t)
	replica := cluster.Replicas[0]
	replica.Crash()
	require(t, disk.WriteFile(replica.Keys, "data-mark", make([]byte, 100), 0o600))
	requireLearnerAtStart(t, replica, false)
	require(t, cluster.RunUntil(12*time.Second, "the data mark is replaced", func() bool {
		content, err := replica.Keys.ReadFile("data-mark")
		return err == nil && len(content) != 100
	}))
	_, err := keystore.ReadDataMark(replica.Keys)
	require(t, err)
}
