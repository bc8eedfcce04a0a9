package rsa

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/cli/devcluster"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/test/harness"
)

// startAgent returns the directories of an instance of the RSA issuer, one that trusts that, and one that does not.
func startAgent(t *testing.T, cluster *harness.Cluster) (shop, trusting, plain string) {
	text, directories := harness.ReadFile(t, cluster.HostConfigPath()), []string{}
	for _, settings := range []string{"name = 'shop'\nissuer = 'rsa'", "name = 'trusting'\ntrust_rsa = true", "name = 'plain'"} {
		directories = append(directories, filepath.Join(t.TempDir(), "tls"))
		text += fmt.Sprintf("[[service]]\n%s\ninstance = 'a'\nfiles.directory = %q\n", settings, directories[len(directories)-1])
	}
	harness.WriteFile(t, cluster.HostConfigPath(), text)
	cluster.StartReadyAgent()
	return directories[0], directories[1], directories[2]
}

func expectFailure(err error, fragment string) error {
	if err == nil || !strings.Contains(err.Error(), fragment) {
		return fmt.Errorf("error is %w, expected %q", err, fragment)
	}
	return nil
}

func TestOnlyTrustingWorkloadsGetTheRootAndItsRevocations(t *testing.T) {
	t.Parallel()
	harness.RequirePrograms(t, "openssl", "curl")
	cluster := harness.StartCluster(t, devcluster.Options{RelayCount: 1})
	issue := func(flags ...string) harness.Result {
		return runSeptet(cluster, append([]string{"cert", "issue", "peer", "--instance", "refused", "--out", t.TempDir()}, flags...)...)
	}
	issue("--issuer", "rsa").Expect(exitRejected, "not granted the issuer rsa")
	grantExtraNames(cluster)
	issue("--issuer", "rsa").Expect(exitRejected, "no active RSA root")
	runSeptet(cluster, "root", "set-crl-url", cluster.LogURL(1)+"/crl").Expect(0)
	runSeptet(cluster, "rsa", "certify", addRoot(t, cluster)).Expect(0)
	waitForRoots(t, cluster, "is active")
	issue("--issuer", "rsa", "--extra-name", "10.0.0.1").Expect(exitRejected, "not granted address")
	issue("--issuer", "rsa", "--extra-name", "example.com").Expect(exitRejected, "not granted the name")

	shop, trusting, plain := startAgent(t, cluster)
	peer := cluster.IssueCertificate("peer", "p1", "--issuer", "rsa")
	harness.Check(t, errors.Join(verifyWithOpenSSL(t, shop, peer), verifyWithOpenSSL(t, trusting, peer), verifyWithOpenSSL(t, shop, plain),
		expectFailure(verifyWithOpenSSL(t, plain, peer), "unable to get local issuer")))
	if count := strings.Count(harness.ReadFile(t, plain+"/crl.pem"), "BEGIN"); count != 1 {
		t.Errorf("an instance that does not trust the RSA root has %d CRLs", count)
	}

	cluster.KillReplicas(2, 3)
	runSeptet(cluster, "instance", "revoke", "peer", "--instance", "p1").Expect(0)
	leaf := loadCertificates(peer + "/cert.pem")[0]
	harness.WaitUntil(t, "each CRL of the RSA root has the revocation", func() error {
		list, err := x509.ParseRevocationList([]byte(harness.Run(t, "curl", "-s", "--noproxy", "*", leaf.CRLDistributionPoints[0]).Stdout))
		if err == nil && (len(list.RevokedCertificateEntries) != 1 || list.CheckSignatureFrom(loadCertificates(peer + "/bundle.pem")[1]) != nil) {
			err = errors.New("the distribution point has another CRL")
		}
		return errors.Join(err, expectFailure(verifyWithOpenSSL(t, trusting, peer), "certificate revoked"))
	})
	harness.WriteFile(t, peer+"/crl.pem", runSeptet(cluster, "crl", "--trust-rsa").Expect(0).Stdout)
	harness.Check(t, expectFailure(verifyWithOpenSSL(t, peer, peer), "certificate revoked"))
	cluster.RunSeptet("status").Expect(0, "5 members have a share and 5 must sign, so 0 more may fail")
	cluster.RunSeptet("doctor").Expect(0, "deal again")

	// The shares outlast a restart.
	cluster.StartReplicas(2, 3)
	waitForRoots(t, cluster, "7 members have a share")
	cluster.KillReplicas(4, 5)
	cluster.IssueCertificate("peer", "p2", "--issuer", "rsa")
	runSeptet(cluster, "root", "replace").Expect(0)
	waitForRoots(t, cluster, "no RSA root")
	harness.WaitUntil(t, "the replacement has retired the RSA root", func() error {
		return expectFailure(verifyWithOpenSSL(t, trusting, shop), "unable to get local issuer")
	})
}

func TestDealingAgainInterruptsNoWorkload(t *testing.T) {
	t.Parallel()
	harness.RequirePrograms(t, "openssl")
	cluster := harness.StartCluster(t, devcluster.Options{CertificateLifetime: 40 * time.Second})
	grantExtraNames(cluster)
	runSeptet(cluster, "rsa", "certify", addRoot(t, cluster)).Expect(0)
	waitForRoots(t, cluster, "is active")
	shop, trusting, _ := startAgent(t, cluster)
	first := loadCertificates(shop + "/cert.pem")[0].Issuer.String()
	earlier := t.TempDir()
	harness.Check(t, os.CopyFS(earlier, os.DirFS(resolveGeneration(shop))))

	harness.Check(t, cluster.InitReplica(harness.NewContext(t), 8))
	cluster.StartReplicas(8)
	runSeptet(cluster, "member", "replace", "r3", cluster.Path("r8", "member.toml")).Expect(0)
	waitForRoots(t, cluster, "6 members have a share and 5 must sign, so 1 more may fail")
	runSeptet(cluster, "rsa", "certify", addRoot(t, cluster)).Expect(0)
	for _, phase := range []string{`(?s)active.*pending`, `(?s)retiring.*active`, `^[^\n]*active[^\n]*7 members have[^\n]*\n$`} {
		harness.WaitUntil(t, "the roots match "+phase, func() error {
			harness.Check(t, verifyWithOpenSSL(t, trusting, shop))
			if roots := runSeptet(cluster, "rsa", "list").Stdout; !regexp.MustCompile(phase).MatchString(roots) {
				return errors.New(roots)
			}
			return nil
		})
	}
	if last := loadCertificates(shop + "/cert.pem")[0].Issuer.String(); last == first {
		t.Errorf("the certificate still has the issuer %s", first)
	}
	harness.WaitUntil(t, "the first certificate has expired", func() error {
		if end := loadCertificates(earlier + "/cert.pem")[0].NotAfter; time.Now().Before(end) {
			return fmt.Errorf("it is valid until %v", end)
		}
		return nil
	})
	runSeptet(cluster, "cert", "verify", earlier, "--allow-expired").Expect(0, "the receipt holds")
	runSeptet(cluster, "cert", "verify", earlier, "--allow-expired", "--json").Expect(0, `"bundle_error":`)
}

func TestTwoLiarsDoNotStopSigning(t *testing.T) {
	t.Parallel()
	fleet := harness.BuildProgram(t, "septet-fleet")
	cluster := harness.StartCluster(t, devcluster.Options{})
	grantExtraNames(cluster)
	runSeptet(cluster, "rsa", "certify", addRoot(t, cluster)).Expect(0)
	waitForRoots(t, cluster, "is active")
	cluster.KillReplicas(1, 2)
	for _, number := range []int{1, 2} {
		testutil.Must(cluster.StartReplicaProgram(number, fleet, "liar", "--config", cluster.Path(devcluster.ReplicaName(number), "replica.toml"), "--behaviour", "bad-shares"))
	}
	waitForRoots(t, cluster, "7 members have a share")
	host, identities := cluster.OpenClient(), map[string]*client.Identity{}
	for _, config := range []client.IdentityConfig{{Issuer: schema.IssuerRSA}, {TrustsRSA: true}, {}} {
		config.Name = schema.InstanceName{Service: fmt.Sprint("s", len(identities)), Instance: "a"}
		identities[config.Name.Service] = testutil.Must(host.NewIdentity(config))
		testutil.Must(identities[config.Name.Service].WaitForCredential(harness.NewContext(t)))
	}
	key := testutil.Must(client.GenerateKey(""))
	for index := range 30 {
		request := client.IssueRequest{Name: schema.InstanceName{Service: "load", Instance: fmt.Sprint("i", index)}, PublicKey: key.Public(), Issuer: schema.IssuerRSA}
		certificate := testutil.Must(host.Issue(harness.NewContext(t), request))
		harness.Check(t, certificate.Leaf.CheckSignatureFrom(certificate.Root))
	}

	listener := testutil.Must(tls.Listen("tcp", "127.0.0.1:0", identities["s0"].ServerTLSConfig("*")))
	server := &http.Server{ErrorLog: log.New(io.Discard, "", 0)}
	go func() { _ = server.Serve(listener) }()
	defer server.Close()
	for service, isTrusting := range map[string]bool{"s1": true, "s2": false} {
		connection, err := (&tls.Dialer{Config: identities[service].ClientTLSConfig("s0")}).DialContext(harness.NewContext(t), "tcp", listener.Addr().String())
		if (err == nil) != isTrusting {
			t.Errorf("the handshake of %s has the error %v", service, err)
		} else if err == nil {
			connection.Close()
		}
	}
}

func TestRotatedFROSTRootPermitsTheGrantedNames(t *testing.T) {
	t.Parallel()
	harness.RequirePrograms(t, "curl")
	cluster := harness.StartCluster(t, devcluster.Options{})
	grantExtraNames(cluster)
	flags := []string{"--extra-name", "127.0.0.1", "--extra-name", "example.test"}
	runSeptet(cluster, append([]string{"cert", "issue", "shop", "--instance", "a", "--out", t.TempDir()}, flags...)...).Expect(exitRejected, "must create a new root")
	runSeptet(cluster, "root", "rotate").Expect(0)
	harness.WaitUntil(t, "the root is active", func() error { return runSeptet(cluster, "root", "activate", "1").Match(0) })
	for _, step := range []string{"rotated", "replaced"} {
		directory := cluster.IssueCertificate("shop", step, flags...)
		harness.Run(t, "curl", "-sS", "--noproxy", "*", "--cacert", directory+"/bundle.pem", "https://"+serveGreeting(t, directory)).Expect(0, "hello from septet")
		roots := loadCertificates(directory + "/bundle.pem")
		if actual := fmt.Sprint(roots[len(roots)-1].PermittedDNSDomains, roots[len(roots)-1].PermittedIPRanges); actual != "[septet.internal example.test] [127.0.0.0/8]" {
			t.Errorf("the %s root permits %s", step, actual)
		}
		runSeptet(cluster, "root", "replace").Expect(0)
	}
}

// The state has no fingerprint of a key that was retired under state version 4.
func TestDealingRetiredBeforeTheRaiseCannotBeAddedAgain(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{StateVersion: 4})
	retired := addRoot(t, cluster)
	runSeptet(cluster, "root", "replace").Expect(0)
	runSeptet(cluster, "parameters", "set", "--state-version", "5").Expect(0)
	runSeptet(cluster, "rsa", "add", retired).Expect(exitInvalidInput, "prepare and deal again")
	addRoot(t, cluster)
}
