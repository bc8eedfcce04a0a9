package dataloss

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/lomafreight/septet/internal/cli/devcluster"
	"github.com/lomafreight/septet/test/harness"
)

// Five members commit a certificate. Three lose their data, and the other two lie by restoring earlier copies
// of their key and data directories. The operator's machine has no receipt of it.
func TestRecoveryDoesNotForkWhenLiarsDenyCommittedEntries(t *testing.T) {
	t.Parallel()
	learners, liars, lagging := []int{1, 2, 3}, []int{4, 5}, []int{6, 7}
	cluster, backupDirectory := harness.StartCluster(t, devcluster.Options{}), t.TempDir()
	cluster.IssueCertificate("billing", "kept")
	cluster.KillReplicas()
	rolledBack := []string{"host", devcluster.ReplicaName(liars[0]), devcluster.ReplicaName(liars[1])}
	for _, name := range rolledBack {
		harness.Run(t, "cp", "-a", cluster.Path(name), backupDirectory).Expect(0)
	}
	cluster.StartReplicas(slices.Concat(learners, liars)...)
	receiptPath := filepath.Join(cluster.IssueCertificate("billing", "denied"), "receipt.tlog-proof")
	cluster.KillReplicas(slices.Concat(learners, liars)...)
	for _, name := range rolledBack {
		harness.Check(t, os.RemoveAll(cluster.Path(name)))
		harness.Check(t, os.Rename(filepath.Join(backupDirectory, name), cluster.Path(name)))
	}
	for _, number := range learners {
		harness.Check(t, os.RemoveAll(getDataPath(cluster, number)))
	}
	cluster.StartReplicas(slices.Concat(learners, liars, lagging)...)

	harness.WaitUntil(t, "the recovery is refused for its loss", func() error {
		result := cluster.RunSeptet("recover")
		if result.ExitCode == 0 {
			cluster.IssueCertificate("billing", "forked")
			audit := cluster.RunSeptet("audit", "--once", "--dir", t.TempDir(), "--log", cluster.LogURL(6), "--head", receiptPath)
			t.Fatalf("a recovery without flags dropped a committed entry: %s%s%s", result.Stdout, audit.Stdout, audit.Stderr)
		}
		return result.Match(1, "r1, r2, r3", "--accept-loss")
	})
	cluster.RunSeptet("recover", "--accept-loss", timeoutFlag).Expect(0, "LOSE")
	cluster.IssueCertificate("billing", "after")
	cluster.RunSeptet("cert", "verify", filepath.Dir(receiptPath)).Expect(1)
	cluster.RunSeptet("audit", "--once", "--dir", t.TempDir(), "--log", cluster.LogURL(6), "--head", receiptPath).Expect(6, "loss: an admin recovery dropped")
}
