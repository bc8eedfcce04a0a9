package liars

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/cli/devcluster"
	"github.com/lomafreight/septet/test/harness"
	"github.com/lomafreight/septet/test/scenario"
)

// startLyingLeader returns a cluster whose leader can lie and is still honest.
func startLyingLeader(t *testing.T) (cluster *scenario.Cluster, leader int) {
	t.Helper()
	cluster = scenario.StartCluster(t, scenario.Options{})
	cluster.ConvertToLiars(scenario.AllReplicas...)
	return cluster, cluster.GetLeader()
}

func TestLeaderProcessCannotAdvanceLogAge(t *testing.T) {
	cluster, leader := startLyingLeader(t)
	reader, start := cluster.OpenClient(), time.Now()
	cluster.WaitForProgress(8)
	before, err := reader.GetHead(harness.NewContext(t))
	harness.Check(t, err)
	cluster.SetBehaviours(leader, "advance-age")
	cluster.WaitForLie(leader, "advance-age")
	cluster.WaitForProgress(8)
	after, err := reader.GetHead(harness.NewContext(t))
	harness.Check(t, err)
	// Batch time may be anywhere within the skew bound.
	if gain, limit := after.Seal.Age-before.Seal.Age, time.Since(start)+2*cluster.Genesis.Parameters.MaxClockSkew; gain > limit {
		t.Errorf("log age has advanced by %v, expected at most %v", gain, limit)
	}
	cluster.SetBehaviours(leader)
	cluster.Verify()
}

func TestLeaderProcessThatWithholdsSlotsIsReplaced(t *testing.T) {
	cluster, leader := startLyingLeader(t)
	cluster.SetBehaviours(leader, "withhold-slot")
	cluster.WaitForLie(leader, "withhold-slot")
	cluster.WaitForReplica(scenario.ListOthers(leader)[0], "has another leader", func(status *client.Status) bool {
		return status.Leader != devcluster.ReplicaName(leader)
	})
	cluster.SetBehaviours(leader)
	cluster.Verify()
}

func TestReplicaCatchesUpWhileProcessesForceASnapshot(t *testing.T) {
	cluster := scenario.StartCluster(t, scenario.Options{})
	const lagging = 7
	liars := []int{1, 2} // the first sources that a replica asks
	cluster.ConvertToLiars(liars...)
	cluster.KillReplicas(lagging)
	for _, number := range liars {
		cluster.SetBehaviours(number, "force-snapshot")
	}
	cluster.WaitForProgress(20)
	cluster.StartReplicas(lagging)
	cluster.WaitUntilHealthy(scenario.AllReplicas...)
	harness.WaitUntil(t, "a liar has refused entries", func() error {
		if !slices.ContainsFunc(liars, func(number int) bool { return cluster.HasLied(number, "force-snapshot") }) {
			return errors.New("no liar was asked")
		}
		return nil
	})
	if count := cluster.CountLogLines(lagging, "installed a snapshot"); count > 0 {
		t.Errorf("the lagging replica installed %d snapshots, expected it to replay entries", count)
	}
	for _, number := range liars {
		cluster.SetBehaviours(number)
	}
	cluster.Verify()
}
