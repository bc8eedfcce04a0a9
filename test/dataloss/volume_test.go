package dataloss

import (
	"errors"
	"os"
	"testing"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/test/harness"
	"github.com/lomafreight/septet/test/scenario"
)

func TestVolumesMountedAfterTheStartNeedNoRecovery(t *testing.T) {
	cluster := scenario.StartCluster(t, scenario.Options{})
	late := []int{1, 2, 3}
	rename := func(number int, oldName, newName string) error {
		return os.Rename(cluster.ReplicaPath(number, oldName), cluster.ReplicaPath(number, newName))
	}
	cluster.BeginOutage()
	cluster.KillReplicas(late...)
	for _, number := range late {
		harness.Check(t, rename(number, "data", "volume"))
	}
	// r1 and r2 start a second time, and so find a WAL at the mount point.
	for _, started := range [][]int{late, late[:2]} {
		cluster.KillReplicas(started...)
		cluster.StartReplicas(started...)
		for _, number := range started {
			cluster.WaitForReplica(number, "is a learner with entries", func(status *client.Status) bool { return status.LearnerMark != nil && status.Size > 0 })
		}
	}
	// Like a mount, this changes what the path names while r2 and r3 run.
	cluster.KillReplicas(1)
	for _, number := range late {
		harness.Check(t, errors.Join(rename(number, "data", "mount-point"), rename(number, "volume", "data")))
	}
	cluster.EndOutage(scenario.ListOthers(1)...)
	cluster.StartReplicas(1)
	cluster.WaitUntilHealthy(scenario.AllReplicas...)
	for _, number := range late[1:] {
		cluster.WaitForReplica(number, "uses its volume", func(*client.Status) bool { return cluster.CountLogLines(number, "has been mounted") == 1 })
	}
	if count := cluster.CountLogLines(1, "the data directory is back"); count != 1 {
		t.Errorf("r1 has recognized its volume %d times, expected 1", count)
	}
	cluster.Verify()
}

func TestVolumesMountedTogetherOverVotersKeepTheirVotes(t *testing.T) {
	cluster := scenario.StartCluster(t, scenario.Options{})
	late := []int{2, 4, 6}
	for _, number := range late {
		cluster.KillReplicas(number)
		harness.Check(t, os.Rename(cluster.ReplicaPath(number, "data"), cluster.ReplicaPath(number, "volume")))
		cluster.StartReplicas(number)
		cluster.WaitUntilHealthy(scenario.AllReplicas...)
	}
	cluster.KillReplicas(late[0]) // it then starts as a voter
	cluster.StartReplicas(late[0])
	cluster.WaitUntilHealthy(scenario.AllReplicas...)

	cluster.BeginOutage()
	for _, number := range late {
		harness.Check(t, os.Rename(cluster.ReplicaPath(number, "data"), cluster.ReplicaPath(number, "mount-point")))
		harness.Check(t, os.Rename(cluster.ReplicaPath(number, "volume"), cluster.ReplicaPath(number, "data")))
	}
	for _, number := range late {
		cluster.WaitForReplica(number, "uses its volume", func(*client.Status) bool { return cluster.CountLogLines(number, "has been mounted") == 1 })
	}
	cluster.EndOutage(scenario.AllReplicas...)
	cluster.KillReplicas(late[1])
	cluster.StartReplicas(late[1])
	cluster.WaitUntilHealthy(scenario.AllReplicas...)
	for _, number := range late {
		if count := cluster.CountLogLines(number, "data was lost"); count != 1 {
			t.Errorf("r%d has become a learner %d times, expected 1", number, count)
		}
	}
	cluster.Verify()
}
