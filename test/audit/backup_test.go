package audit

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/lomafreight/septet/internal/cli/devcluster"
	"github.com/lomafreight/septet/test/harness"
)

// restoreAllReplicas replaces every data directory by the mirror's content, and waits for the learners.
func restoreAllReplicas(t *testing.T, cluster *harness.Cluster, source string) {
	for number := 1; number <= devcluster.ReplicaCount; number++ {
		data := cluster.Path(devcluster.ReplicaName(number), "data")
		harness.Check(t, os.RemoveAll(data))
		harness.Run(t, cluster.Executable, "log", "restore", data, "--log", source).Expect(0, "restored") // with no host configuration
	}
	cluster.StartReplicas()
	cluster.WaitForStatus("all members are learners", func(status harness.Status) bool {
		for _, replica := range status.Replicas {
			if replica.Status == nil || replica.Status.LearnerMark == nil {
				return false
			}
		}
		return len(status.Replicas) > 0
	})
}

// recoverWithFile follows the runbook. The flags permit a loss, in case the members had executed a batch when they were killed.
func recoverWithFile(t *testing.T, cluster *harness.Cluster, flags ...string) {
	harness.WaitUntil(t, "the recovery is accepted", func() error {
		requestPath := filepath.Join(t.TempDir(), "recovery.pem")
		if err := cluster.RunSeptet(append([]string{"recover", "--out", requestPath}, flags...)...).Match(0); err != nil {
			return err
		}
		return cluster.RunSeptet("request", "submit", requestPath).Match(0, "accepted")
	})
}

func TestClusterIsRestoredFromAMirror(t *testing.T) {
	t.Parallel()
	cluster, mirrorPath, auditPath := harness.StartCluster(t, devcluster.Options{}), t.TempDir(), t.TempDir()
	runReader(t, cluster, cluster.LogURL(1), "log", "mirror", mirrorPath).Expect(0)
	cluster.RunSeptet("name", "register", "orders", "--instance", "o1", "--address", "192.0.2.1:8443").Expect(0)
	rotateKey(cluster, 2)
	certificates := growLog(cluster).ListCertificates()
	receiptPath := filepath.Join(cluster.IssueCertificate("billing", "before"), "receipt.tlog-proof")
	runReader(t, cluster, cluster.LogURL(1), "audit", "--once", "--dir", auditPath, "--head", receiptPath).Expect(0)
	// Without a quorum the log stops, so the mirror can have all of it.
	cluster.KillReplicas(5, 6, 7)
	runReader(t, cluster, cluster.LogURL(1), "log", "mirror", mirrorPath, "--log", cluster.LogURL(2), "--log", cluster.LogURL(3), "--log", cluster.LogURL(4)).
		Expect(exitUnavailable, "has entries 0 to", "no quorum")
	cluster.KillReplicas(1, 2, 3, 4)
	runReader(t, cluster, mirrorPath, "log", "restore", cluster.Path("r1", "data")).Expect(exitInvalidInput, "not empty")

	restoreAllReplicas(t, cluster, serveDirectory(t, mirrorPath))
	recoverWithFile(t, cluster, "--receipt", receiptPath, "--accept-loss")
	cluster.IssueCertificate("billing", "after")
	waitUntilAllServe(cluster)
	cluster.RunSeptet("name", "lookup", "orders").Expect(0, "192.0.2.1:8443")
	cluster.CheckReceipts(4, certificates)
	runReader(t, cluster, cluster.LogURL(6), "audit", "--once", "--dir", auditPath, "--head", receiptPath).Expect(0, "entries 0 to")
}

func TestRecoveryRefusesAMirrorThatLacksAReceipt(t *testing.T) {
	t.Parallel()
	cluster, mirrorPath := harness.StartCluster(t, devcluster.Options{}), t.TempDir()
	runReader(t, cluster, cluster.LogURL(1), "log", "mirror", mirrorPath).Expect(0)
	receiptPath := filepath.Join(cluster.IssueCertificate("billing", "unmirrored"), "receipt.tlog-proof")
	cluster.KillReplicas()
	restoreAllReplicas(t, cluster, mirrorPath)
	harness.WaitUntil(t, "the recovery is refused for its loss", func() error {
		result := cluster.RunSeptet("recover", "--receipt", receiptPath)
		if result.ExitCode == 0 {
			t.Fatalf("a recovery drops a committed entry: %s", result.Stdout)
		}
		return result.Match(1, "--accept-loss")
	})
	if status := cluster.GetStatus(); status.Serving > 0 {
		t.Fatalf("%d members serve, expected none", status.Serving)
	}
}
