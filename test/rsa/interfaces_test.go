package rsa

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/base64"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/spiffe/go-spiffe/v2/svid/x509svid"
	"github.com/spiffe/go-spiffe/v2/workloadapi"
	"golang.org/x/crypto/acme"
	"software.sslmate.com/src/go-pkcs12"

	"github.com/lomafreight/septet/internal/cli/devcluster"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/test/harness"
)

// requireChain requires that chain, with nothing else, leads to the company's root in the directory dealing.
func requireChain(t *testing.T, dealing string, chain []*x509.Certificate) {
	t.Helper()
	options := x509.VerifyOptions{Roots: x509.NewCertPool(), Intermediates: x509.NewCertPool()}
	options.Roots.AddCert(loadCertificates(dealing + "/root.pem")[0])
	for _, intermediate := range chain[1:] {
		options.Intermediates.AddCert(intermediate)
	}
	paths, err := chain[0].Verify(options)
	harness.Check(t, err)
	if !slices.EqualFunc(paths[0][:len(paths[0])-1], chain, (*x509.Certificate).Equal) {
		t.Errorf("the %d certificates are not the path without its anchor, in order", len(chain))
	}
}

func TestEachInterfaceDeliversTheChainUnderACompanyCA(t *testing.T) {
	t.Parallel()
	harness.RequirePrograms(t, "openssl")
	cluster := harness.StartCluster(t, devcluster.Options{ServesAgentAPIs: true})
	grantExtraNames(cluster)
	dealing := addRoot(t, cluster)
	harness.SignWithCompanyCA(t, dealing)
	runSeptet(cluster, "rsa", "certify", dealing, "--chain", dealing+"/signed.der", "--chain", dealing+"/parents.pem").Expect(0)
	waitForRoots(t, cluster, "is active")

	home := testutil.Must(os.MkdirTemp("", "rsa")) // The path of a socket must be short.
	t.Cleanup(func() { os.RemoveAll(home) })
	acmeAddress, acmeKey := fmt.Sprint("127.0.0.1:", harness.ReservePorts(t)), strings.Repeat("0123456789abcdef", 4)
	harness.Check(t, os.WriteFile(home+"/acme.key", []byte(acmeKey), 0o600))
	settings := fmt.Sprintf("[agent]\nworkload_socket = '%s/workload.sock'\nacme_listen = '%s'\n", home, acmeAddress)
	harness.WriteFile(t, cluster.HostConfigPath(), strings.Replace(harness.ReadFile(t, cluster.HostConfigPath()), "[agent]\n", settings, 1)+fmt.Sprintf(`
[[service]]
name = 'shop'
instance = 's1'
issuer = 'rsa'
files = {directory = '%[1]s/tls', extra = ['keystore.p12', 'combined.pem']}
workload.user = '%[2]d'
[[service]]
name = 'wiki'
instance = 'w1'
issuer = 'rsa'
extra_names = ['127.0.0.2', 'wiki.example.test']
acme.key_file = '%[1]s/acme.key'
[[claim]]
user = '%[2]d'
services = ['job']
extra_names = ['127.0.0.3', 'job.example.test']
`, home, os.Geteuid()))
	cluster.StartReadyAgent()

	t.Run("Files", func(t *testing.T) {
		key, leaf, intermediates, err := pkcs12.DecodeChain([]byte(harness.ReadFile(t, home+"/tls/keystore.p12")), pkcs12.DefaultPassword)
		harness.Check(t, err)
		requireChain(t, dealing, append([]*x509.Certificate{leaf}, intermediates...))
		if !key.(*ecdsa.PrivateKey).PublicKey.Equal(leaf.PublicKey) {
			t.Error("keystore.p12 has the key of another certificate")
		}
		harness.Run(t, "openssl", "verify", "-no-CApath", "-CAfile", dealing+"/root.pem", "-untrusted", home+"/tls/combined.pem", home+"/tls/combined.pem").Expect(0)
	})
	t.Run("WorkloadAPI", func(t *testing.T) {
		fetched, err := workloadapi.FetchX509Context(harness.NewContext(t), workloadapi.WithAddr("unix://"+home+"/workload.sock"))
		harness.Check(t, err)
		requireChain(t, dealing, fetched.DefaultSVID().Certificates)
		bundles, err := workloadapi.FetchX509Bundles(harness.NewContext(t), workloadapi.WithAddr("unix://"+home+"/workload.sock"))
		harness.Check(t, err)
		_, _, contextErr := x509svid.Verify(fetched.DefaultSVID().Certificates, fetched.Bundles)
		_, _, bundlesErr := x509svid.Verify(fetched.DefaultSVID().Certificates, bundles)
		harness.Check(t, errors.Join(contextErr, bundlesErr))
	})
	t.Run("ACME", func(t *testing.T) {
		chain := orderCertificate(t, acmeAddress, acmeKey)
		requireChain(t, dealing, chain)
		harness.Check(t, chain[0].VerifyHostname("127.0.0.2"))
	})
	t.Run("Run", func(t *testing.T) {
		directory := t.TempDir()
		cluster.ForTest(t).RunSeptet("run", "job", "--issuer", "rsa", "--extra-name", "Job.Example.Test", "--", "sh", "-c", `cp "$SEPTET_CREDENTIALS"/*.pem "$0"`, directory).Expect(0)
		requireChain(t, dealing, loadCertificates(directory+"/cert.pem"))
		harness.Check(t, verifyWithOpenSSL(t, directory, directory))
		harness.Check(t, loadCertificates(directory + "/cert.pem")[0].VerifyHostname("job.example.test"))
		cluster.ForTest(t).RunSeptet("run", "job", "--issuer", "rsa", "--extra-name", "wiki.example.test", "--", "true").Expect(exitRejected, "with the extra names")
		trusting := t.TempDir()
		cluster.ForTest(t).RunSeptet("run", "job", "--trust-rsa", "--", "sh", "-c", `cp "$SEPTET_CREDENTIALS"/*.pem "$0"`, trusting).Expect(0)
		harness.Check(t, verifyWithOpenSSL(t, trusting, directory))
	})
}

// orderCertificate returns the chain of the instance wiki/w1, whose binding key in base64url is encodedKey.
func orderCertificate(t *testing.T, address, encodedKey string) []*x509.Certificate {
	const dnsName = "wiki.svc." + devcluster.Domain
	ctx, key := harness.NewContext(t), testutil.Must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	account := &acme.Client{Key: testutil.Must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader)), DirectoryURL: "http://" + address + "/directory"}
	binding := &acme.ExternalAccountBinding{KID: "w1.wiki", Key: testutil.Must(base64.RawURLEncoding.DecodeString(encodedKey))}
	_, err := account.Register(ctx, &acme.Account{ExternalAccountBinding: binding}, acme.AcceptTOS)
	harness.Check(t, err)
	order, err := account.AuthorizeOrder(ctx, append(acme.DomainIDs(dnsName), acme.IPIDs("127.0.0.2")...))
	harness.Check(t, err)
	csr := testutil.Must(x509.CreateCertificateRequest(rand.Reader, &x509.CertificateRequest{DNSNames: []string{dnsName}, IPAddresses: []net.IP{net.IPv4(127, 0, 0, 2)}}, key))
	chain, _, err := account.CreateOrderCert(ctx, order.FinalizeURL, csr, true)
	harness.Check(t, err)
	return testutil.Must(x509.ParseCertificates(slices.Concat(chain...)))
}

func TestDevCreatesOneRSARoot(t *testing.T) {
	t.Parallel()
	harness.RequirePrograms(t, "curl")
	program, directory, port := harness.BuildProgram(t, "septet"), t.TempDir(), fmt.Sprint(harness.ReservePorts(t))
	harness.AcquireSlots(t, 1)
	for _, isFirstStart := range []bool{true, false} {
		dev := harness.StartProcess(t, filepath.Join(t.TempDir(), "dev.log"), program, "dev", "--dir", directory, "--base-port", port, "--rsa-issuer")
		harness.WaitUntil(t, "the cluster is ready", func() error {
			if output := harness.ReadFile(t, dev.LogPath); !strings.Contains(output, "\nready\n") {
				return errors.New(output)
			}
			return nil
		})
		if output := harness.ReadFile(t, dev.LogPath); strings.Contains(output, "found 2 of 2 safe primes") != isFirstStart {
			t.Errorf("the output is %q, expected a dealing only at the first start", output)
		}
		issued := filepath.Join(t.TempDir(), "w1")
		harness.Run(t, "sh", "-ec", `. "$0/env"; septet cert issue web --instance w1 --out "$1" --issuer rsa --extra-name 127.0.0.1`, directory, issued).Expect(0)
		if algorithm := loadCertificates(issued + "/cert.pem")[0].SignatureAlgorithm; algorithm != x509.SHA256WithRSA {
			t.Errorf("the signature algorithm is %v, expected %v", algorithm, x509.SHA256WithRSA)
		}
		harness.Run(t, "curl", "-sS", "--noproxy", "*", "--cacert", issued+"/bundle.pem", "https://"+serveGreeting(t, issued)).Expect(0, "hello from septet")
		harness.Check(t, dev.Stop())
	}
}
