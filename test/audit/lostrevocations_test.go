package audit

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lomafreight/septet/internal/cli/devcluster"
	"github.com/lomafreight/septet/internal/replica/keystore"
	"github.com/lomafreight/septet/test/harness"
)

func TestSignedLossKeepsMoreRevocationsThanTheControlRecordHolds(t *testing.T) {
	t.Parallel()
	cluster, mirrorPath, auditPath := harness.StartCluster(t, devcluster.Options{}), t.TempDir(), t.TempDir()
	revokedDirectory := cluster.IssueCertificate("billing", "revoked")
	growLog(cluster)
	runReader(t, cluster, cluster.LogURL(1), "log", "mirror", mirrorPath).Expect(0)
	cluster.RunSeptet("cert", "revoke", revokedDirectory).Expect(0)
	arguments := []string{"group", "set", "large"}
	for number := range 100 {
		arguments = append(arguments, fmt.Sprint("--service=", strings.Repeat("s", 50), number))
	}
	for range 8 {
		cluster.RunSeptet(arguments...).Expect(0)
	}

	cluster.KillReplicas()
	for _, name := range []string{"r1", "r2"} {
		harness.Check(t, os.RemoveAll(cluster.Path(name, "keys", keystore.HistoryDirectoryName)))
	}
	restoreAllReplicas(t, cluster, mirrorPath)
	cluster.RunSeptet("recover", "--accept-loss", "--timeout", harness.Timeout.String()).Expect(0, "accepted")
	waitUntilAllServe(cluster)
	cluster.RunSeptet("cert", "verify", revokedDirectory).Expect(exitFailure, "revoked")
	runReader(t, cluster, cluster.LogURL(1), "audit", "--once", "--dir", auditPath).Expect(0)
	cluster.RunSeptet("log", "search", "--dir", auditPath, "--operation", "RevokeCertificate").Expect(0, "recovery:1")
	harness.RequirePrograms(t, "python3")
	laterPath, laterMirrorPath := cluster.IssueCertificate("billing", "later"), t.TempDir()
	runReader(t, cluster, cluster.LogURL(1), "log", "mirror", laterMirrorPath).Expect(0)
	harness.Run(t, "python3", "-B", "../../tools/verifier/verify_receipt.py", "--genesis-hash", cluster.Genesis.Hash().String(),
		"--chain", filepath.Join(laterMirrorPath, "chain"), filepath.Join(laterPath, "receipt.tlog-proof")).Expect(0)
}
