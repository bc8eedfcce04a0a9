package rsa

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/lomafreight/septet/internal/cli/devcluster"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/test/harness"
)

// checkTrust verifies the certificate in the directory peer against the latest roots, without CRLs. Flags are those of `septet cert root`.
func checkTrust(t *testing.T, cluster *harness.Cluster, peer string, flags ...string) error {
	roots := harness.WriteFile(t, t.TempDir()+"/roots.pem", runSeptet(cluster, append([]string{"cert", "root"}, flags...)...).Expect(0).Stdout)
	return harness.Run(t, "openssl", "verify", "-no-CApath", "-CAfile", roots, "-untrusted", peer+"/cert.pem", peer+"/cert.pem").Match(0)
}

func issueRSACertificate(t *testing.T, cluster *harness.Cluster, instance string) string {
	directory := t.TempDir()
	runSeptet(cluster, "cert", "issue", "shop", "--instance", instance, "--issuer", "rsa", "--out", directory).Expect(0)
	return directory
}

// certifySuccessor adds a root under the company's CA in the directory first.
func certifySuccessor(t *testing.T, cluster *harness.Cluster, first string) {
	second := addRoot(t, cluster)
	harness.Run(t, "openssl", "x509", "-req", "-in", second+"/request.csr", "-CA", first+"/issuing.pem", "-CAkey", first+"/issuing.key", "-days", "700",
		"-copy_extensions", "copy", "-out", second+"/signed.pem").Expect(0)
	runSeptet(cluster, "rsa", "certify", second, "--chain", second+"/signed.pem", "--chain", first+"/parents.pem").Expect(0)
}

func retireOldestRoot(t *testing.T, cluster *harness.Cluster) {
	var roots []schema.RSARootReport
	harness.Check(t, json.Unmarshal([]byte(runSeptet(cluster, "rsa", "list", "--json").Expect(0).Stdout), &roots))
	runSeptet(cluster, "rsa", "retire", fmt.Sprint(roots[0].ID)).Expect(0)
}

func TestWorkloadsDoNotTrustTheCompanyCA(t *testing.T) {
	t.Parallel()
	harness.RequirePrograms(t, "openssl")
	cluster := harness.StartCluster(t, devcluster.Options{})
	grantExtraNames(cluster)
	first := addRoot(t, cluster)
	harness.SignWithCompanyCA(t, first)
	certify := []string{"rsa", "certify", first, "--chain", first + "/parents.pem", "--chain"}
	addCompany := []string{"root", "add", "company", "--cert", first + "/root.pem", "--no-crl"}
	runSeptet(cluster, append(certify, first+"/renamed.pem")...).Expect(exitInvalidInput, "has changed the subject")
	runSeptet(cluster, addCompany...).Expect(0)
	runSeptet(cluster, append(certify, first+"/signed.der")...).Expect(exitInvalidInput, "below the extra root company")
	runSeptet(cluster, "root", "remove", "company").Expect(0)
	runSeptet(cluster, append(certify, first+"/signed.der")...).Expect(0)
	waitForRoots(t, cluster, "is active")
	runSeptet(cluster, addCompany...).Expect(exitInvalidInput, "is above RSA root")

	retired := issueRSACertificate(t, cluster, "s1")
	lists := harness.WriteFile(t, t.TempDir()+"/crl.pem", runSeptet(cluster, "crl", "--trust-rsa").Expect(0).Stdout)
	// As nginx does, this needs a CRL of every CA in the path.
	harness.Run(t, "openssl", "verify", "-crl_check_all", "-no-CApath", "-CAfile", retired+"/bundle.pem", "-CRLfile", lists,
		"-untrusted", retired+"/cert.pem", retired+"/cert.pem").Expect(0)

	certifySuccessor(t, cluster, first)
	retireOldestRoot(t, cluster)
	harness.WaitUntil(t, "workloads reject the retired root", func() error {
		if checkTrust(t, cluster, retired, "--trust-rsa") == nil {
			return fmt.Errorf("OpenSSL accepts %s", retired)
		}
		return nil
	})
}

func TestCompanyCAOfAnEarlierRootReachesOnlyWorkloadsThatTrustRSA(t *testing.T) {
	t.Parallel()
	harness.RequirePrograms(t, "openssl")
	cluster, dealing := startClusterWithEarlierRoot(t)
	runSeptet(cluster, "root", "add", "company", "--cert", dealing+"/root.pem", "--no-crl").Expect(0)
	harness.WaitUntil(t, "the bundle has the extra root", func() error { return runSeptet(cluster, "root", "list").Match(0, "company") })
	certificate := issueRSACertificate(t, cluster, "s1")
	harness.Check(t, checkTrust(t, cluster, certificate, "--trust-rsa"))
	if checkTrust(t, cluster, certificate) == nil {
		t.Error("a workload that has not asked for the RSA roots accepts their certificate")
	}
}

// nginx needs the CRL of the issuing CA too, which is also in the chain of the successor.
func TestIssuingCAOfAnEarlierRootRetiresWithIt(t *testing.T) {
	t.Parallel()
	harness.RequirePrograms(t, "openssl")
	cluster, first := startClusterWithEarlierRoot(t)
	runSeptet(cluster, "root", "add", "issuing", "--cert", first+"/issuing.pem", "--no-crl").Expect(0)
	retired := issueRSACertificate(t, cluster, "s1")
	runSeptet(cluster, "parameters", "set", "--state-version", "5").Expect(0)
	certifySuccessor(t, cluster, first)
	retireOldestRoot(t, cluster)
	harness.WaitUntil(t, "workloads reject the retired root", func() error {
		roots := harness.WriteFile(t, t.TempDir()+"/roots.pem", runSeptet(cluster, "cert", "root", "--trust-rsa").Expect(0).Stdout)
		// As in Go and Java, each certificate of the bundle is an anchor.
		return harness.Run(t, "openssl", "verify", "-partial_chain", "-no-CApath", "-CAfile", roots, "-untrusted", retired+"/cert.pem", retired+"/cert.pem").Match(2, "unable to get")
	})
}

// startClusterWithEarlierRoot returns a cluster of state version 4, and the directory of its active root under a company's CA.
func startClusterWithEarlierRoot(t *testing.T) (cluster *harness.Cluster, dealing string) {
	cluster = harness.StartCluster(t, devcluster.Options{StateVersion: 4})
	grantExtraNames(cluster)
	dealing = addRoot(t, cluster)
	harness.SignWithCompanyCA(t, dealing)
	runSeptet(cluster, "rsa", "certify", dealing, "--chain", dealing+"/renamed.pem", "--chain", dealing+"/parents.pem").Expect(0)
	waitForRoots(t, cluster, "is active")
	return cluster, dealing
}
