package sim

import (
	"errors"
	"syscall"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/testing/memdisk"
)

// requireRejoin starts a replica that has lost data. It must not serve until its key has rotated.
func requireRejoin(t *testing.T, w *Workload, replica *Replica) {
	t.Helper()
	oldKey := getMembership(w.cluster).ByName(replica.Name).SigningKey
	replica.Start()
	require(t, w.cluster.WaitUntilServing(10*time.Second, replica))
	if getMembership(w.cluster).ByKey(oldKey) != nil {
		t.Fatalf("%s serves with the key whose votes it has forgotten", replica.Name)
	}
}

func TestEmptyDataDirectoryRejoinsAndKeepsItsShares(t *testing.T) {
	cluster, workload := bootCluster(t)
	rotate(t, workload, cluster.Replicas[0]) // its key is then in no epoch that it still knows
	for _, replica := range cluster.Replicas[:3] {
		replica.WipeData()
		requireRejoin(t, workload, replica)
	}
	crashAll(cluster.Replicas[5:]...)
	requireProgress(t, workload, 10*time.Second)
	require(t, workload.Drain(10*time.Second, cluster.Replicas[:5]...))
}

func TestRolledBackDataDirectoryRejoins(t *testing.T) {
	for name, withKeys := range map[string]bool{"data": false, "data and keys": true} {
		t.Run(name, func(t *testing.T) {
			cluster, workload := bootCluster(t)
			faultTarget := cluster.Replicas[1]
			keys, data := faultTarget.Keys.Clone(), faultTarget.Data.Clone()
			requireProgress(t, workload, time.Second)
			faultTarget.Crash()
			faultTarget.Data = data
			if withKeys {
				faultTarget.Keys = keys
			}
			requireRejoin(t, workload, faultTarget)
			require(t, workload.Drain(5*time.Second, cluster.Replicas...))
		})
	}
}

func TestLearnerRestartsDuringItsRecovery(t *testing.T) {
	cluster, workload := bootCluster(t)
	faultTarget := cluster.Replicas[4]
	faultTarget.WipeData()
	for delay := 10 * time.Millisecond; !faultTarget.IsServing(); delay += 15 * time.Millisecond {
		faultTarget.Crash()
		faultTarget.Start()
		require(t, cluster.RunFor(delay))
		if delay > 2*time.Second {
			t.Fatalf("the learner did not rejoin\n%s", cluster.Describe())
		}
	}
	if getMembership(cluster).ByKey(faultTarget.SigningKey) != nil {
		t.Fatal("the learner serves with its old key")
	}
	require(t, workload.Drain(5*time.Second, cluster.Replicas...))
}

func TestDiskErrorStopsTheReplica(t *testing.T) {
	cluster, workload := bootCluster(t)
	faultTarget := cluster.Replicas[0]
	for skipCount := range 6 {
		for _, injected := range []struct {
			fault memdisk.Fault
			err   error
		}{{memdisk.NoSpace, syscall.ENOSPC}, {memdisk.SyncFailure, syscall.EIO}} {
			faultTarget.Data.FailAt(skipCount, injected.fault)
			require(t, cluster.RunUntil(5*time.Second, "the replica stops", func() bool { return faultTarget.Node == nil }))
			if !errors.Is(faultTarget.Failure, injected.err) {
				t.Fatalf("the replica stopped with %v, expected %v", faultTarget.Failure, injected.err)
			}
			faultTarget.Start()
			require(t, cluster.WaitUntilServing(10*time.Second, faultTarget))
		}
	}
	require(t, workload.Drain(5*time.Second, cluster.Replicas...))
}
