package test

import (
	"os"
	"testing"
	"time"

	"github.com/miekg/dns"

	"github.com/lomafreight/septet/internal/cli/devcluster"
	"github.com/lomafreight/septet/test/harness"
)

func TestReplicasFailOneByOne(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{})
	cluster.StartReadyAgent()
	issued := cluster.IssueCertificate("billing", "before")
	load := cluster.StartLoad()
	load.WaitForProgress(20)

	// The leader and its successor fail: issuance and lookups continue.
	leader := devcluster.ReplicaNumber(cluster.WaitForStatus("there is a leader", func(status harness.Status) bool { return status.Leader != "" }).Leader)
	getFollower := func(distance int) int { return (leader-1+distance)%devcluster.ReplicaCount + 1 }
	cluster.KillReplicas(leader, getFollower(1))
	load.WaitForProgress(50)
	cluster.IssueCertificate("billing", "two-down", "--address", "192.0.2.1:443")
	cluster.RunSeptet("name", "lookup", "billing").Expect(0, "192.0.2.1:443")
	cluster.WaitForDNS("billing.svc", dns.RcodeSuccess)
	if status := cluster.GetStatus(); status.Serving != 5 || !status.HasQuorum {
		t.Fatalf("status has %d serving members, expected 5 and a quorum", status.Serving)
	}

	// A third fails: writes are refused, lookups are refused within 5 s, and signed data stays readable.
	cluster.KillReplicas(getFollower(2))
	time.Sleep(5 * time.Second)
	certificates := load.Stop()
	if response, err := cluster.QueryDNS("billing.svc", dns.TypeA); err != nil || response.Rcode != dns.RcodeServerFailure {
		t.Fatalf("5 s without a quorum, DNS gave %v, %v, expected SERVFAIL", response, err)
	}
	if response, err := cluster.QueryDNS("billing.svc.stale", dns.TypeA); err != nil || len(response.Answer) != 1 {
		t.Fatalf("the stale zone gave %v, %v, expected one address", response, err)
	}
	outputDirectory := t.TempDir()
	cluster.RunSeptet("cert", "issue", "billing", "--instance", "three-down", "--out", outputDirectory).Expect(exitUnavailable, "quorum")
	if files, _ := os.ReadDir(outputDirectory); len(files) > 0 {
		t.Errorf("a failed issuance wrote %v", files)
	}
	cluster.RunSeptet("name", "register", "billing", "--instance", "three-down", "--address", "192.0.2.3:443", "--timeout", "3s").Expect(exitUnavailable)
	cluster.RunSeptet("name", "lookup", "billing").Expect(exitUnavailable, "quorum")
	cluster.RunSeptet("name", "lookup", "billing", "--allow-stale").Expect(0, "stale", "192.0.2.1:443")
	cluster.RunSeptet("status").Expect(0, "NO QUORUM")
	cluster.RunSeptet("status", "--require-quorum").Expect(exitUnavailable)
	cluster.RunSeptet("cert", "verify", issued).Expect(exitUnavailable, "may be revoked")
	cluster.RunSeptet("cert", "verify", issued, "--skip-revocation").Expect(0)
	cluster.RunSeptet("crl", "--allow-stale").Expect(0)
	for distance := 3; distance < devcluster.ReplicaCount; distance++ {
		cluster.CheckReceipts(getFollower(distance), certificates)
	}

	// One returns, which restores the quorum.
	cluster.StartReplicas(leader)
	cluster.IssueCertificate("billing", "after")
	cluster.WaitForDNS("billing.svc", dns.RcodeSuccess)
	for distance := 3; distance <= devcluster.ReplicaCount; distance++ {
		cluster.CheckReceipts(getFollower(distance), certificates)
	}
}

func TestReceiptsSurviveKillingEveryReplica(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{})
	issued := cluster.IssueCertificate("billing", "before")
	load := cluster.StartLoad()
	for range 3 {
		load.WaitForProgress(30)
		cluster.KillReplicas()
		cluster.RunSeptet("cert", "verify", issued, "--skip-revocation").Expect(0, "not checked")
		cluster.StartReplicas()
	}
	load.WaitForProgress(30)
	certificates := load.Stop()
	for number := 1; number <= devcluster.ReplicaCount; number++ {
		cluster.CheckReceipts(number, certificates)
	}
}

func TestPausedLeaderIsReplacedAndCatchesUp(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{})
	load := cluster.StartLoad()
	load.WaitForProgress(20)
	leader := devcluster.ReplicaNumber(cluster.WaitForStatus("there is a leader", func(status harness.Status) bool { return status.Leader != "" }).Leader)
	cluster.Replica(leader).Pause()
	load.WaitForProgress(50)
	cluster.Replica(leader).Resume()
	load.WaitForProgress(20)
	cluster.CheckReceipts(leader, load.Stop())
}
