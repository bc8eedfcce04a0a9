package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/net/health"
	"github.com/lomafreight/septet/internal/testing/memdisk"
)

// waitForMargin runs the cluster until every running replica reports expected.
func waitForMargin(t *testing.T, cluster *Cluster, expected int) {
	t.Helper()
	require(t, cluster.RunUntil(15*time.Second, fmt.Sprint("the margin is ", expected), func() bool {
		return !slices.ContainsFunc(cluster.Replicas, func(r *Replica) bool { return r.Node != nil && r.Node.Status().Margin != expected })
	}))
}

func requireImpairments(t *testing.T, replica *Replica, expected health.Impairments) {
	t.Helper()
	if status := replica.Node.Status(); status.Impairments != expected || status.IsReady() || len(status.ImpairmentCauses) == 0 {
		t.Errorf("%s reports %q, expected %q with a cause", replica.Name, status.DescribeProblem(), expected)
	}
}

func TestMembersWithoutSharesAddNothingToTheMargin(t *testing.T) {
	cluster, workload := bootClusterAtStateVersion(t, 1) // which does not reshare by itself
	waitForMargin(t, cluster, 2)
	restored := cluster.Replicas[5:]
	restores := []func(){createBackup(restored[0]), createBackup(restored[1])}
	refreshShares(t, workload)
	for i, restoreBackup := range restores {
		restoreBackup()
		require(t, cluster.WaitUntilServing(5*time.Second, restored[i]))
		require(t, cluster.RunFor(time.Second))
		waitForMargin(t, cluster, 1-i)
		requireImpairments(t, restored[i], health.LacksShares)
	}
	refreshShares(t, workload)
	waitForMargin(t, cluster, 2)
}

func TestDeletedWALLowersTheMargin(t *testing.T) {
	cluster, _ := bootCluster(t)
	waitForMargin(t, cluster, 2)
	require(t, cluster.Replicas[3].Data.Remove("wal"))
	waitForMargin(t, cluster, 1)
	requireImpairments(t, cluster.Replicas[3], health.CannotRestart)
}

func TestUnwritableKeyDirectoryLowersTheMargin(t *testing.T) {
	cluster, workload := bootCluster(t)
	workload.Interval = 0
	waitForMargin(t, cluster, 2)
	cluster.Replicas[3].Keys.FailAt(0, memdisk.NoSpace)
	waitForMargin(t, cluster, 1)
	requireImpairments(t, cluster.Replicas[3], health.CannotWrite)
	waitForMargin(t, cluster, 2)
}

func TestDeletedSecretsAreReportedAndStoredAgain(t *testing.T) {
	cluster, _ := bootCluster(t)
	replica := cluster.Replicas[3]
	require(t, replica.Keys.Remove("secrets"))
	require(t, cluster.RunUntil(2*time.Second, "the deletion is counted", func() bool { return replica.Node.Stats().DamagedFileCount == 1 }))
	replica.Crash()
	replica.Start()
	waitForMargin(t, cluster, 2)
}

// Their certificates stay valid and they follow the log, but they vote for no batch.
func TestMembersWithWrongClocksAddNothingToTheMargin(t *testing.T) {
	cluster, _ := bootCluster(t)
	waitForMargin(t, cluster, 2)
	for i, replica := range cluster.Replicas[5:] {
		replica.ClockOffset = 2 * cluster.Genesis.Parameters.MaxClockSkew
		waitForMargin(t, cluster, 1-i)
		if impairments := replica.Node.Status().Impairments; impairments != health.WrongClock {
			t.Errorf("%s reports %q, expected %q", replica.Name, impairments, health.WrongClock)
		}
	}
	cluster.Replicas[5].ClockOffset, cluster.Replicas[6].ClockOffset = 0, 0
	waitForMargin(t, cluster, 2)
}

// A quorum that includes both ends of a cut link decides nothing.
func TestCutLinksLowerTheMargin(t *testing.T) {
	cluster, _ := bootCluster(t)
	waitForMargin(t, cluster, 2)
	cutLinks := map[*Replica]*Replica{}
	cluster.Network.IsBlocked = func(from, to *Replica) bool { return cutLinks[from] == to || cutLinks[to] == from }
	for i := range 2 {
		cutLinks[cluster.Replicas[1+i]] = cluster.Replicas[5+i]
		waitForMargin(t, cluster, 1-i)
	}
	clear(cutLinks)
	waitForMargin(t, cluster, 2)
}
