package clocks

import (
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/cli/devcluster"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/test/harness"
	"github.com/lomafreight/septet/test/scenario"
)

const year = 365 * 24 * time.Hour

func TestTwoWrongReplicaClocksChangeNoAnswer(t *testing.T) {
	start := time.Now()
	cluster := scenario.StartCluster(t, scenario.Options{})
	runbook := cluster.OpenRunbook("clocks")
	cluster.ConvertToLiars(scenario.AllReplicas...)
	// The errors are far beyond the skew bound, just beyond it, and within it.
	skew := cluster.Genesis.Parameters.MaxClockSkew
	for _, offset := range []time.Duration{year, skew + time.Second, skew / 2} {
		leader := cluster.GetLeader()
		wrong := []int{leader, leader%devcluster.ReplicaCount + 1}
		cluster.SetClockOffset(offset, wrong[0])
		cluster.SetClockOffset(-offset, wrong[1])
		if offset == year {
			runbook.WaitForOutput("symptom")
		}
		cluster.WaitForExpiry()
		cluster.SetClockOffset(0, wrong...)
		cluster.WaitUntilHealthy(scenario.AllReplicas...)
	}
	runbook.WaitForOutput("result")
	for index, entry := range cluster.Verify() {
		if seal, isSeal := entry.(*schema.Seal); isSeal && (seal.Time.Time().Before(start.Add(-skew)) || time.Until(seal.Time.Time()) > skew) {
			t.Fatalf("seal %d has time %v, and the test began at %v", index, seal.Time.Time(), start)
		}
	}
}

// jumpClocks sets the clocks of all replicas, and waits until they issue certificates by that time.
func jumpClocks(cluster *scenario.Cluster, offset time.Duration) {
	cluster.BeginOutage()
	cluster.SetClockOffset(offset, scenario.AllReplicas...)
	for _, number := range scenario.AllReplicas {
		cluster.WaitForReplica(number, "renews by its new clock", func(status *client.Status) bool {
			return status.WaitingFor == "" && status.CertificateExpiry.Sub(status.WallTime).Abs() < 2*cluster.CertificateLifetime
		})
	}
	if offset >= 0 {
		cluster.WaitUntilHealthy(scenario.AllReplicas...)
		return
	}
	// Before the genesis the root is not yet valid, and no expiry check is ever shifted.
	cluster.WaitForReplica(1, "uses only the recovery channel", func(status *client.Status) bool {
		return !slices.ContainsFunc(status.Peers, func(peer protocol.PeerStatus) bool { return peer.Channel != protocol.ChannelRecovery })
	})
	cluster.WaitForProgress(8)
}

// The agent and the client keep the machine's clock, so they are wrong relative to the whole cluster.
func TestWrongResolverClockChangesNoAnswer(t *testing.T) {
	cluster := scenario.StartCluster(t, scenario.Options{})
	cluster.ConvertToLiars(scenario.AllReplicas...)
	for _, offset := range []time.Duration{year, -year} {
		jumpClocks(cluster, offset)
		cluster.Require(scenario.ClientLookup, scenario.AgentLookup, scenario.AgentEndpoint)
		// The agent also keeps its lease, which lasts for one lifetime.
		cluster.WaitForExpiry()
		cluster.WaitForExpiry()
	}
	jumpClocks(cluster, 0)
	cluster.Verify()
}

func TestAllClocksJumpAYearAndReturn(t *testing.T) {
	// Leases and retention outlast the test, and a year of log age would end both.
	cluster := scenario.StartCluster(t, scenario.Options{CertificateLifetime: 10 * time.Minute, GenesisArguments: []string{"--retention=1h", "--max-clock-skew=2s"}})
	cluster.ConvertToLiars(scenario.AllReplicas...)
	cluster.IssueCertificate("billing", "b1", "--address=192.0.2.7:443")
	for _, offset := range []time.Duration{year, 0, -year, 0} {
		jumpClocks(cluster, offset)
		cluster.Require(scenario.ClientLookup, scenario.AgentLookup, scenario.AgentEndpoint)
		cluster.WaitForProgress(20)
		cluster.RunSeptet("name", "lookup", "billing", "--timeout", harness.Timeout.String()).Expect(0, "192.0.2.7:443")
	}
	cluster.RunSeptet("cert", "verify", cluster.IssueCertificate("billing", "b2")).Expect(0)
	// Verify reads every entry from each replica, so none was pruned.
	entries := cluster.Verify()
	if seal, _ := entries[len(entries)-1].(*schema.Seal); seal.Age > cluster.CertificateLifetime {
		t.Errorf("the log's age is %v after the jumps", seal.Age)
	}
}
