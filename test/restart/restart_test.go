package restart

import (
	"strings"
	"testing"
	"time"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/cli/devcluster"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/test/harness"
	"github.com/lomafreight/septet/test/scenario"
)

// cutPower kills every replica and the agent, and waits until all their certificates have expired.
func cutPower(cluster *scenario.Cluster) {
	cluster.BeginOutage()
	cluster.KillReplicas()
	cluster.Agent().Kill()
	cluster.WaitForExpiry()
}

func startAgent(t *testing.T, cluster *scenario.Cluster) {
	t.Helper()
	_, err := cluster.StartAgent()
	harness.Check(t, err)
}

// restorePower starts the agent and all replicas, and waits until they work.
func restorePower(t *testing.T, cluster *scenario.Cluster) {
	t.Helper()
	startAgent(t, cluster)
	start := time.Now()
	cluster.StartReplicas()
	cluster.WaitForProgress(1)
	t.Logf("first certificate %v after the start", time.Since(start).Round(time.Millisecond))
	cluster.EndOutage(scenario.AllReplicas...)
}

func TestColdRestartAfterEveryCertificateHasExpired(t *testing.T) {
	cluster := scenario.StartCluster(t, scenario.Options{})
	cutPower(cluster)
	cluster.RunSeptet("cert", "verify", cluster.Path("hello")).Expect(1, "expired")
	restorePower(t, cluster)
	cluster.RunSeptet("cert", "verify", cluster.Path("hello")).Expect(0)
	cluster.Verify()
}

func TestFourReplicasWaitAndFiveServe(t *testing.T) {
	cluster := scenario.StartCluster(t, scenario.Options{})
	runbook := cluster.OpenRunbook("cold-restart")
	cutPower(cluster)
	startAgent(t, cluster)
	runbook.StartReplicas("start", 2, 3, 5, 7)
	runbook.WaitForOutput("waiting")
	size := cluster.GetStatus().Size
	cluster.RunSeptet("cert", "issue", "billing", "--instance", "b1", "--out", t.TempDir(), "--timeout", "3s").Expect(4, "quorum")
	cluster.RunSeptet("name", "lookup", "hello", "--timeout", "3s").Expect(4, "quorum")
	if current := cluster.GetStatus().Size; current != size {
		t.Fatalf("four replicas extended the log from size %d to %d", size, current)
	}

	start := time.Now()
	runbook.StartReplicas("start", 6)
	cluster.WaitForProgress(1)
	t.Logf("first certificate %v after the fifth start", time.Since(start).Round(time.Millisecond))
	cluster.EndOutage(2, 3, 5, 6, 7)
	runbook.WaitForOutput("serving")
	runbook.WaitForOutput("agent", "CREDENTIALS="+cluster.Path("hello"))
	// The five also renew without the other two.
	cluster.WaitForExpiry()
	runbook.StartReplicas("start", 1, 4)
	cluster.Verify()
}

func TestReplicasReturnInAnyOrderWithGaps(t *testing.T) {
	cluster := scenario.StartCluster(t, scenario.Options{})
	cutPower(cluster)
	// The first waits for two lifetimes, and the last misses several renewals of the others.
	order := []int{6, 1, 7, 4, 2, 5, 3}
	for index, number := range order {
		cluster.StartReplicas(number)
		if index == 4 {
			cluster.WaitUntilHealthy(order[:5]...)
			startAgent(t, cluster)
			cluster.EndOutage(order[:5]...)
		}
		time.Sleep(cluster.CertificateLifetime / 2)
	}
	cluster.Verify()
}

func TestRestartWithOnlySomeCertificatesExpired(t *testing.T) {
	cluster := scenario.StartCluster(t, scenario.Options{CertificateLifetime: 20 * time.Second})
	cluster.KillReplicas(1, 2)
	cluster.WaitForExpiry()
	// Two more stop with valid certificates, and the quorum needs the two whose certificates have expired.
	cluster.BeginOutage()
	cluster.KillReplicas(3, 4)
	cluster.StartReplicas(1, 2)
	cluster.EndOutage(1, 2, 5, 6, 7)

	// A paused process keeps its expired certificate and its connections, as after a suspension.
	cluster.StartReplicas(3, 4)
	cluster.WaitUntilHealthy(scenario.AllReplicas...)
	cluster.BeginOutage()
	for _, number := range []int{5, 6, 7} {
		cluster.Replica(number).Pause()
	}
	cluster.WaitForExpiry()
	for _, number := range []int{5, 6, 7} {
		cluster.Replica(number).Resume()
	}
	cluster.Verify()
}

func TestColdRestartWithTwoLiarsOfferingCheckpoints(t *testing.T) {
	cluster := scenario.StartCluster(t, scenario.Options{})
	// The liars keep running through the outage, so that they remember old heads and votes.
	liars := []int{1, 2}
	honest := scenario.ListOthers(liars...)
	cluster.ConvertToLiars(liars...)
	for _, behaviour := range []string{"replay", "forge-heads"} {
		for _, number := range liars {
			cluster.SetBehaviours(number, behaviour)
		}
		cluster.WaitForProgress(20)
		cluster.BeginOutage()
		cluster.KillReplicas(honest...)
		cluster.Agent().Kill()
		cluster.WaitForExpiry()

		// Three honest replicas and the liars are a quorum, so the first three hear mostly lies.
		cluster.StartReplicas(honest[:3]...)
		time.Sleep(2 * time.Second)
		cluster.StartReplicas(honest[3:]...)
		startAgent(t, cluster)
		cluster.EndOutage(honest...)
		for _, number := range liars {
			cluster.WaitForLie(number, behaviour)
		}
	}
	for _, number := range honest {
		if cluster.CountLogLines(number, "data was lost") > 0 {
			t.Errorf("the liars made r%d a learner", number)
		}
	}
	for _, number := range liars {
		cluster.SetBehaviours(number)
	}
	cluster.Verify()
}

func TestReplicaReturnsWithARetiredKey(t *testing.T) {
	const stale = 3
	cluster := scenario.StartCluster(t, scenario.Options{})
	restoreKeys, restoreData := cluster.BackUp(stale, "keys"), cluster.BackUp(stale, "data")
	retiredKey := cluster.ReadKeys(stale).Signing
	cluster.RunSeptet("member", "rotate", devcluster.ReplicaName(stale), "--timeout=2m").Expect(0)
	cluster.WaitForReplica(stale, "has rotated", func(*client.Status) bool { return !cluster.ReadKeys(stale).Signing.Equal(retiredKey) })
	cluster.WaitUntilHealthy(scenario.AllReplicas...)
	cutPower(cluster)
	restoreKeys()
	restoreData()

	// It does not complete a quorum of four others.
	cluster.StartReplicas(1, 2, stale, 4, 5)
	cluster.WaitForReplica(stale, "knows that its key is retired", func(status *client.Status) bool { return status.Phase == protocol.PhaseRetired })
	cluster.WaitForReplica(1, "waits for it", func(status *client.Status) bool {
		return strings.Contains(status.WaitingFor, "no reply from r3, r6, r7")
	})
	cluster.StartReplicas(6, 7)
	startAgent(t, cluster)
	cluster.EndOutage(scenario.ListOthers(stale)...)
	for _, number := range scenario.ListOthers(stale) {
		status, err := cluster.GetReplicaStatus(number)
		harness.Check(t, err)
		for _, peer := range status.Peers {
			if peer.Name == devcluster.ReplicaName(stale) && peer.Channel != protocol.ChannelDown {
				t.Errorf("%s has a %s channel to the retired key", status.Name, peer.Channel)
			}
		}
	}
	if report := cluster.GetStatus().Replicas[stale-1]; report.Status != nil {
		t.Errorf("a client accepted a status from the retired key: %+v", report.Status)
	}
	renewal := &schema.RenewTransport{Member: devcluster.ReplicaName(stale), TransportKey: schema.PublicKeyOf(client.GenerateSigningKey()), MaxStateVersion: 1}
	if _, err := cluster.OpenClient().Execute(harness.NewContext(t), renewal, retiredKey); !client.IsRejected(err, schema.Unauthorized) {
		t.Errorf("a renewal signed by the retired key gave %v, expected a rejection as unauthorized", err)
	}

	harness.Check(t, cluster.InitReplica(t.Context(), 8))
	cluster.StartReplicas(8)
	cluster.RunSeptet("member", "replace", devcluster.ReplicaName(stale), cluster.ReplicaPath(8, "member.toml"), "--timeout=2m").Expect(0)
	cluster.WaitForMembers(1, 2, 4, 5, 6, 7, 8)
	cluster.Verify()
}
