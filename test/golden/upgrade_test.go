package golden

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/lomafreight/septet/internal/cli/devcluster"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/test/harness"
)

// recoveredStateVersion is that of each stored cluster after a recovery.
const recoveredStateVersion = 4

// checkHistory requires that the running cluster has stateVersion and issues, and that its log has each of the named certificates.
func checkHistory(t *testing.T, cluster *harness.Cluster, stateVersion int, certificateNames ...string) {
	waitUntilAllServe(cluster)
	cluster.RunSeptet("parameters", "show", "--json").Expect(0, fmt.Sprint(`"state_version":`, stateVersion))
	cluster.RunSeptet("cert", "verify", cluster.IssueCertificate("billing", "new")).Expect(0, "verified")
	arguments := []string{"audit", "--once", "--dir", t.TempDir(), "--log", cluster.LogURL(4)}
	for _, name := range certificateNames {
		arguments = append(arguments, "--head", cluster.Path(name, "receipt.tlog-proof"))
	}
	cluster.RunSeptet(arguments...).Expect(0, "entries 0 to")
}

func TestStoredClustersResumeAndRiseToTheLatestVersion(t *testing.T) {
	t.Parallel()
	runForEachCluster(t, func(t *testing.T, _ storedCluster, cluster *harness.Cluster) {
		cluster.StartReplicas()
		waitUntilAllServe(cluster)
		harness.WaitUntil(t, "the version is raised", func() error {
			return cluster.RunSeptet("parameters", "set", "--state-version", fmt.Sprint(schema.LatestStateVersion)).Match(0)
		})
		checkHistory(t, cluster, schema.LatestStateVersion, "kept", "revoked", "last")
		cluster.RunSeptet("audit", "--once", "--dir", cluster.Path("audit"), "--log", cluster.LogURL(1)).Expect(0)
		cluster.RunSeptet("log", "mirror", cluster.Path("mirror"), "--log", cluster.LogURL(1)).Expect(0)
	})
}

// recoverStoredCluster requires that the command asks for exactly the flags that the key directories of stored make necessary.
func recoverStoredCluster(t *testing.T, stored storedCluster, cluster *harness.Cluster, losesEntries bool) {
	arguments := []string{"recover", "--timeout", harness.Timeout.String()}
	var flags []string
	if losesEntries || !stored.recordsLogSize {
		flags = append(flags, "--accept-loss")
	}
	if !stored.recordsLogSize {
		flags = append(flags, "--replace-root")
	}
	if len(flags) > 0 {
		harness.WaitUntil(t, "the loss is refused", func() error {
			return cluster.RunSeptet(arguments...).Match(1, strings.Join(flags, " "))
		})
	}
	cluster.RunSeptet(append(arguments, flags...)...).Expect(0, "accepted")
}

func TestStoredClustersRecoverFromThreeLostDataDirectories(t *testing.T) {
	t.Parallel()
	runForEachCluster(t, func(t *testing.T, stored storedCluster, cluster *harness.Cluster) {
		for _, name := range []string{"r1", "r2", "r3"} {
			harness.Check(t, os.RemoveAll(cluster.Path(name, "data")))
		}
		cluster.StartReplicas()
		recoverStoredCluster(t, stored, cluster, false)
		checkHistory(t, cluster, recoveredStateVersion, "kept", "revoked", "last")
		cluster.RunSeptet("audit", "--once", "--dir", cluster.Path("audit"), "--log", cluster.LogURL(1)).Expect(0)
	})
}

func TestStoredMirrorsRestoreTheirClusters(t *testing.T) {
	t.Parallel()
	runForEachCluster(t, func(t *testing.T, stored storedCluster, cluster *harness.Cluster) {
		restoreReplicas(t, cluster, cluster.Path("mirror"))
		recoverStoredCluster(t, stored, cluster, false)
		checkHistory(t, cluster, recoveredStateVersion, "kept", "revoked", "last")
		cluster.RunSeptet("log", "mirror", cluster.Path("mirror"), "--log", cluster.LogURL(1)).Expect(0)
	})
}

// The mirror lacks a key rotation and a certificate.
func TestStoredLaggingMirrorsRestoreTheirClustersWithALoss(t *testing.T) {
	t.Parallel()
	runForEachCluster(t, func(t *testing.T, stored storedCluster, cluster *harness.Cluster) {
		restoreReplicas(t, cluster, cluster.Path("lagging-mirror"))
		recoverStoredCluster(t, stored, cluster, true)
		checkHistory(t, cluster, recoveredStateVersion, "kept", "revoked")
		cluster.RunSeptet("cert", "verify", cluster.Path("last"), "--skip-revocation").Expect(1)
		cluster.RunSeptet("audit", "--once", "--dir", cluster.Path("audit"), "--log", cluster.LogURL(devcluster.ReplicaCount)).Expect(6, "loss: an admin recovery dropped")
	})
}

// The recovery of that release left no link in the chain, and the heads that it dropped still verify.
func TestBranchThatAnEarlierReleaseHasDroppedStaysDropped(t *testing.T) {
	t.Parallel()
	cluster := openStoredCluster(t, recoveredCluster)
	restoreReplicas(t, cluster, cluster.Path("dropped-mirror"))
	cluster.RunSeptet("recover", "--accept-loss", "--timeout", harness.Timeout.String()).Expect(3, "dropped")
	restoreReplicas(t, cluster, cluster.Path("mirror"))
	recoverStoredCluster(t, recoveredCluster, cluster, false)
	checkHistory(t, cluster, recoveredStateVersion, "kept", "revoked", "last")
	cluster.RunSeptet("cert", "verify", cluster.Path("lost"), "--skip-revocation").Expect(1, "is not in the current log")
	cluster.RunSeptet("audit", "--once", "--dir", t.TempDir(), "--log", cluster.LogURL(1), "--head", cluster.Path("lost", "receipt.tlog-proof")).
		Expect(6, "loss: an admin recovery dropped")
}
