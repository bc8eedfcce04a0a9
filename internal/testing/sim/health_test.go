package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/net/health"
	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/internal/testing/memdisk"
	"github.com/lomafreight/septet/schema"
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

// r3 and r4 do not hear r1 and r2, so no quorum may include a member of each pair.
func TestOneWayCutsLowerTheMargin(t *testing.T) {
	cluster, workload := bootCluster(t)
	waitForMargin(t, cluster, 2)
	cluster.Network.IsBlocked = func(from, to *Replica) bool {
		return slices.Contains(cluster.Replicas[:2], from) && slices.Contains(cluster.Replicas[2:4], to)
	}
	waitForMargin(t, cluster, 0)
	observation := (&randomRun{Cluster: cluster}).observeCluster()
	if margin, verdict := observation.Assess().Margin(), observation.CheckStop([]string{"r6", "r7"}, 0); margin != 0 || verdict.Safe {
		t.Errorf("status has the margin %d and the verdict on stopping r6 and r7 is %+v, expected 0 and not safe", margin, verdict)
	}
	requireProgress(t, workload, 10*time.Second)
	cluster.Network.IsBlocked = nil
	waitForMargin(t, cluster, 2)
}

func TestReplicaThatNoPeerHearsIsNotReady(t *testing.T) {
	cluster, _ := bootCluster(t)
	waitForMargin(t, cluster, 2)
	unheard := cluster.Replicas[4]
	cluster.Network.IsBlocked = func(from, _ *Replica) bool { return from == unheard }
	require(t, cluster.RunFor(4*time.Second))
	if status := unheard.Node.Status(); status.IsReady() || unheard.IsServing() || status.Impairments&health.Unconfirmed == 0 {
		t.Errorf("%s has the impairments %q and waits for %q, expected it to be unconfirmed and to admit no request", unheard.Name, status.Impairments, status.WaitingFor)
	}
	cluster.Network.IsBlocked = nil
	waitForMargin(t, cluster, 2)
}

// The successor of r3 has its name, and is stuck in its backfill.
func TestPendingNamesakeDoesNotAffectTheHealthOfAMember(t *testing.T) {
	cluster, workload := bootWithBundles(t, 1)
	interceptWithoutEntries(cluster, func(_, _ *Replica, message peermsg.Message) bool { return !isType[*peermsg.Tiles](message) })
	successor := cluster.AddReplica()
	described := successor.Member
	described.Name = "r3"
	successor.Start()
	require(t, workload.Administer(&schema.ChangeMembership{Remove: []string{"r3"}, Add: []schema.Member{described}}))
	require(t, cluster.RunFor(4*time.Second))
	observer := cluster.Replicas[0]
	if status, margin := observer.Node.Status(), (&randomRun{Cluster: cluster}).observeCluster().Assess().Margin(); status.Margin != 2 || margin != 2 {
		t.Errorf("the margin is %d at %s and %d in status, expected 2", status.Margin, observer.Name, margin)
	}
	if addresses := observer.process.directory.Peers[6].Addresses; addresses[0] != successor.Address {
		t.Errorf("%s dials the successor at %v, expected %s first", observer.Name, addresses, successor.Address)
	}
}

// `septet status` takes this growth as proof of a quorum. See journal/bugs/commands/status-under-one-way-cuts.md.
func TestIdleLogGrowsUnderOneWayCutsThatAllowWrites(t *testing.T) {
	cluster, workload := bootCluster(t)
	unheardMembers := map[string][]string{"r1": {"r2", "r5", "r7"}, "r5": {"r2", "r4"}, "r6": {"r2", "r4"}}
	cluster.Network.IsBlocked = func(from, to *Replica) bool { return slices.Contains(unheardMembers[to.Name], from.Name) }
	require(t, cluster.RunFor(5*time.Second))
	observer := cluster.Replicas[2].Node
	initialSize := observer.Status().Size
	require(t, cluster.RunUntil(11*time.Second, "an idle batch commits", func() bool { return observer.Status().Size > initialSize }))
	requireProgress(t, workload, 15*time.Second)
	admitting := slices.DeleteFunc(slices.Clone(cluster.Replicas), func(r *Replica) bool { return r.Node.Status().WaitingFor != "" })
	if len(admitting) >= cluster.Replicas[0].Node.Chain().Latest().Quorum() {
		t.Errorf("%v admit requests, expected fewer than a quorum", listNames(admitting))
	}
}
