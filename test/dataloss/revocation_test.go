package dataloss

import (
	"testing"

	"github.com/lomafreight/septet/internal/cli/devcluster"
	"github.com/lomafreight/septet/test/harness"
)

func TestRevocationsOutliveARestoreFromAnEarlierMirror(t *testing.T) {
	t.Parallel()
	cluster, mirrorPath := harness.StartCluster(t, devcluster.Options{}), t.TempDir()
	revokedDirectory, keptDirectory := cluster.IssueCertificate("billing", "revoked"), cluster.IssueCertificate("billing", "kept")
	cluster.RunSeptet("log", "mirror", mirrorPath, "--log", cluster.LogURL(1)).Expect(0)
	cluster.RunSeptet("instance", "revoke", "billing", "--instance", "revoked").Expect(0)

	restoreReplicas(t, cluster, mirrorPath, 1, 2, 3, 4, 5, 6, 7)
	requestPath := cluster.Path("recovery.pem")
	cluster.RunSeptet("recover", "--accept-loss", "--out", requestPath, timeoutFlag).Expect(0, "LOSE the entries", "repeat from the lost entries: revoke", "root 0: active")
	cluster.RunSeptet("request", "submit", requestPath, timeoutFlag).Expect(0)
	waitForOutput(t, cluster, "verified", "cert", "verify", keptDirectory)
	cluster.RunSeptet("cert", "verify", revokedDirectory).Expect(1, "is revoked")
	cluster.RunSeptet("cert", "issue", "billing", "--instance", "revoked", "--out", t.TempDir()).Expect(3, "revoked")
	cluster.RunSeptet("audit", "--once", "--dir", t.TempDir(), "--log", cluster.LogURL(1)).Expect(0)
}
