package sim

import (
	"slices"
	"testing"
	"time"
)

func TestFirstBootLeavesTheRecoveryChannel(t *testing.T) {
	cluster, workload := bootCluster(t)
	if cluster.Network.RecoveryConnectionCount == 0 {
		t.Error("the first boot opened no recovery connection")
	}
	requireNormalChannels(t, cluster, cluster.Replicas...)
	require(t, cluster.RunFor(3*time.Second))
	require(t, workload.Drain(time.Second, cluster.Replicas...))
	if workload.FailedLookups > 0 || workload.AnsweredLookups == 0 {
		t.Errorf("%d lookups were answered and %d failed", workload.AnsweredLookups, workload.FailedLookups)
	}
	if view := cluster.Replicas[0].Node.Status().View; view != 0 {
		t.Errorf("a healthy cluster is in view %d", view)
	}
}

func TestSeedReproducesARun(t *testing.T) {
	t.Parallel()
	var logs [2][][]byte
	for i := range logs {
		cluster := New(Options{Seed: *seedFlag})
		_, err := cluster.Boot(requestInterval)
		require(t, err)
		cluster.Network.LossRate = 0.05
		findLeader(t, cluster).Crash()
		require(t, cluster.RunFor(2*time.Second))
		startAll(cluster.Replicas...)
		require(t, cluster.RunFor(2*time.Second))
		logs[i] = cluster.Entries()
	}
	if !slices.EqualFunc(logs[0], logs[1], slices.Equal) {
		t.Errorf("two runs gave different logs, of %d and %d entries", len(logs[0]), len(logs[1]))
	}
}

func TestTwoLeadersDieThenTheQuorumIsLost(t *testing.T) {
	cluster, workload := bootCluster(t)
	for range 2 {
		findLeader(t, cluster).Crash()
		requireProgress(t, workload, 5*time.Second)
	}
	if workload.FailedLookups > 0 {
		t.Errorf("%d lookups failed during view changes", workload.FailedLookups)
	}

	findLeader(t, cluster).Crash()
	require(t, cluster.RunFor(5*time.Second))
	issued, answered := len(workload.Issued), workload.AnsweredLookups
	require(t, cluster.RunFor(5*time.Second))
	if len(workload.Issued) != issued || workload.AnsweredLookups != answered {
		t.Error("four replicas issued a certificate or confirmed a lookup")
	}

	startAll(cluster.Replicas...)
	require(t, workload.Drain(20*time.Second, cluster.Replicas...))
}
