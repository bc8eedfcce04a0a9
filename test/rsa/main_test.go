// Package rsa tests RSA roots and extra names with real replicas, agents and stock clients.
package rsa

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"log"
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/test/harness"
)

const exitInvalidInput, exitRejected, exitAlert = 2, 3, 7

func TestMain(m *testing.M) { harness.Main(m) }

func runSeptet(cluster *harness.Cluster, arguments ...string) harness.Result {
	return cluster.RunSeptet(append(arguments, "--timeout", harness.Timeout.String())...)
}

// grantExtraNames lets the host use both issuers, and certify loopback addresses and example.test. Flags extend the grant.
func grantExtraNames(cluster *harness.Cluster, flags ...string) {
	runSeptet(cluster, append([]string{"group", "set", "dev", "--service=*", "--network=127.0.0.0/8", "--issuer=frost,rsa", "--certify-addresses", "--dns-suffix=Example.Test.",
		"--max-instances=100000", "--operations-per-minute=1000000"}, flags...)...).Expect(0)
}

// addRoot returns the directory of a dealing whose shares the members have.
func addRoot(t *testing.T, cluster *harness.Cluster) string {
	directory := t.TempDir()
	runSeptet(cluster, "rsa", "prepare", directory+"/plan.json").Expect(0)
	cluster.RunSeptet("rsa", "deal", directory+"/plan.json", "--out", directory).Expect(0, "found 2 of 2 safe primes")
	runSeptet(cluster, "rsa", "add", directory).Expect(0)
	return directory
}

func waitForRoots(t *testing.T, cluster *harness.Cluster, fragments ...string) {
	t.Helper()
	harness.WaitUntil(t, fmt.Sprintf("the RSA roots show %q", fragments), func() error { return runSeptet(cluster, "rsa", "list").Match(0, fragments...) })
}

func loadCertificates(path string) []*x509.Certificate {
	return testutil.Must(config.LoadCertificates(path))
}

// serveGreeting serves HTTPS with the files in directory, and returns the address.
func serveGreeting(t *testing.T, directory string) string {
	certificate := testutil.Must(tls.LoadX509KeyPair(filepath.Join(directory, "cert.pem"), filepath.Join(directory, "key.pem")))
	listener := testutil.Must(tls.Listen("tcp", "127.0.0.1:0", &tls.Config{Certificates: []tls.Certificate{certificate}}))
	server := &http.Server{ErrorLog: log.New(io.Discard, "", 0), Handler: http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(response, "hello from septet")
	})}
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() { server.Close() })
	return listener.Addr().String()
}

// verifyWithOpenSSL checks the certificate in the directory peer against the roots and the CRLs in the directory own.
func verifyWithOpenSSL(t *testing.T, own, peer string) error {
	own, peer = resolveGeneration(own), resolveGeneration(peer)
	result := harness.Run(t, "openssl", "verify", "-crl_check", "-no-CApath", "-CAfile", own+"/bundle.pem", "-CRLfile", own+"/crl.pem", "-untrusted", peer+"/cert.pem", peer+"/cert.pem")
	if result.Match(0) != nil {
		return errors.New(strings.TrimSpace(result.Stdout + result.Stderr))
	}
	return nil
}

func resolveGeneration(directory string) string {
	if generation, err := filepath.EvalSymlinks(directory + "/current"); err == nil {
		return generation
	}
	return directory
}
