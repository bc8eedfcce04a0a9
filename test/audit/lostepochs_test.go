package audit

import (
	"testing"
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
	cluster.IssueCertificate("billing", "after")
	cluster.RunSeptet("cert", "verify", keptPath).Expect(0)
	if result := cluster.RunSeptet("cert", "verify", lostPath, "--skip-revocation"); result.ExitCode == 0 {
		t.Errorf("a certificate of a skipped epoch verifies: %s", result.Stdout)
	}
	runReader(t, cluster, cluster.LogURL(5), "audit", "--once", "--dir", earlierAuditPath).Expect(exitMisbehaviour, "an admin recovery dropped")

	f.loseRequests(func() { f.registerInstance("lost") }) // a mirror of the recovered log restores it too
	runReader(t, cluster, cluster.LogURL(5), "audit", "--once", "--dir", t.TempDir()).Expect(0, "entries 0 to", "an admin recovery dropped entries")
}
