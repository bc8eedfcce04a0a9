package audit

import (
	"path/filepath"
	"testing"

	"github.com/lomafreight/septet/test/harness"
)

// The withdrawal, the certificate and one auditor's head are in a lost epoch that is not the last.
func TestMirrorFromBeforeThreeKeyRotationsRestoresTheCluster(t *testing.T) {
	t.Parallel()
	f, earlierAuditPath := newWithdrawalFixture(t, "kept", "released"), t.TempDir()
	cluster := f.cluster
	keptPath, lostPath := cluster.IssueCertificate("billing", "kept"), ""
	f.loseRequests(func() {
		rotateKey(cluster, 1)
		f.releaseInstances("released")
		lostPath = cluster.IssueCertificate("billing", "lost")
		runReader(t, cluster, cluster.LogURL(5), "audit", "--once", "--dir", earlierAuditPath).Expect(0)
		rotateKey(cluster, 2)
		rotateKey(cluster, 3)
		waitUntilAllServe(cluster)
	})
	f.waitUntilResolved("kept")
	afterPath := cluster.IssueCertificate("billing", "after")
	cluster.RunSeptet("cert", "verify", keptPath).Expect(0)
	if result := cluster.RunSeptet("cert", "verify", lostPath, "--skip-revocation"); result.ExitCode == 0 {
		t.Errorf("a certificate of a skipped epoch verifies: %s", result.Stdout)
	}
	runReader(t, cluster, cluster.LogURL(5), "audit", "--once", "--dir", earlierAuditPath).Expect(exitMisbehaviour, "an admin recovery dropped")

	f.loseRequests(func() { f.registerInstance("lost") }) // a mirror of the recovered log restores it too
	runReader(t, cluster, cluster.LogURL(5), "audit", "--once", "--dir", t.TempDir()).Expect(0, "entries 0 to", "an admin recovery dropped entries")

	harness.RequirePrograms(t, "python3")
	mirrorPath := t.TempDir()
	runReader(t, cluster, cluster.LogURL(5), "log", "mirror", mirrorPath).Expect(0)
	verifyReceipt := func(directory string) harness.Result {
		return harness.Run(t, "python3", "-B", "../../tools/verifier/verify_receipt.py", "--genesis-hash", cluster.Genesis.Hash().String(),
			"--chain", filepath.Join(mirrorPath, "chain"), "--certificate", filepath.Join(directory, "cert.pem"), filepath.Join(directory, "receipt.tlog-proof"))
	}
	verifyReceipt(keptPath).Expect(0, "verified: certificate")
	verifyReceipt(afterPath).Expect(0, "verified: certificate")
	verifyReceipt(lostPath).Expect(1, "an admin recovery has dropped the head")
}
