package rsa

import (
	"testing"

	"github.com/lomafreight/septet/test/harness"
)

// An expected failure: workloads should reject a retired root, also while one that was certified under state version 4
// has the same company's CA as its anchor. See journal/bugs/roots/grants-company-crl-extends-rsa-trust.md.
func TestKnownBugRootOfStateVersion4KeepsTheCompanyAnchor(t *testing.T) {
	t.Parallel()
	harness.RequirePrograms(t, "openssl")
	cluster, first := startClusterWithEarlierRoot(t)
	retired := issueRSACertificate(t, cluster, "s1")
	certifySuccessor(t, cluster, first)
	runSeptet(cluster, "parameters", "set", "--state-version", "5").Expect(0)
	retireOldestRoot(t, cluster)
	if err := checkTrust(t, cluster, retired, "--trust-rsa"); err != nil {
		t.Errorf("workloads reject the retired root, so the bug is fixed: invert this test, and remove the known issue: %v", err)
	}
}
