package test

import (
	"encoding/binary"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	formatslog "github.com/transparency-dev/formats/log"
	"github.com/transparency-dev/formats/proof"
	"github.com/transparency-dev/formats/witness"
	"golang.org/x/mod/sumdb/tlog"

	"github.com/lomafreight/septet/internal/cli/devcluster"
	"github.com/lomafreight/septet/test/harness"
)

func TestStockClients(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{})
	cluster.StartReadyAgent()
	for name, test := range map[string]func(*testing.T, *harness.Cluster){
		"OpenSSLVerifiesEveryKeyType":    testOpenSSLVerifiesEveryKeyType,
		"OpenSSLRequestIsCertified":      testOpenSSLRequestIsCertified,
		"OpenSSLHonoursRevocation":       testOpenSSLHonoursRevocation,
		"CurlCompletesMutualTLS":         testCurlCompletesMutualTLS,
		"DigResolvesNames":               testDigResolvesNames,
		"TransparencyClientsReadTheLog":  testTransparencyClientsReadTheLog,
		"VerifyDetectsEveryReplacedFile": testVerifyDetectsEveryReplacedFile,
	} {
		t.Run(name, func(t *testing.T) { test(t, cluster.ForTest(t)) })
	}
}

func verifyWithOpenSSL(t *testing.T, directory string, flags ...string) harness.Result {
	arguments := append([]string{"verify", "-x509_strict", "-CAfile", filepath.Join(directory, "bundle.pem")}, flags...)
	return harness.Run(t, "openssl", append(arguments, filepath.Join(directory, "cert.pem"))...)
}

func testOpenSSLVerifiesEveryKeyType(t *testing.T, cluster *harness.Cluster) {
	harness.RequirePrograms(t, "openssl")
	for _, keyType := range []string{"p256", "p384", "rsa2048", "ed25519"} {
		directory := cluster.IssueCertificate("billing", keyType, "--key-type", keyType)
		verifyWithOpenSSL(t, directory, "-purpose", "sslserver", "-verify_hostname", "billing.svc."+devcluster.Domain).Expect(0, "OK")
		verifyWithOpenSSL(t, directory, "-purpose", "sslclient").Expect(0, "OK")
		cluster.RunSeptet("cert", "verify", directory).Expect(0, keyType, "verified")
		if info, err := os.Lstat(filepath.Join(directory, "key.pem")); err != nil || info.Mode() != 0o600 {
			t.Errorf("key.pem is %v, %v, expected a regular file with mode 0600", info, err)
		}
	}
}

func testOpenSSLRequestIsCertified(t *testing.T, cluster *harness.Cluster) {
	harness.RequirePrograms(t, "openssl")
	keyPath, requestPath := filepath.Join(t.TempDir(), "key.pem"), filepath.Join(t.TempDir(), "request.csr")
	createRequest := func(keyType, subject string) {
		harness.Run(t, "openssl", "req", "-new", "-text", "-nodes", "-newkey", keyType, "-subj", subject, "-keyout", keyPath, "-out", requestPath).Expect(0)
	}
	createRequest("rsa:2048", "/CN=other.example")
	cluster.RunSeptet("cert", "issue", "billing", "--instance", "own-key", "--out", t.TempDir(), "--csr", requestPath).Expect(exitInvalidInput, `"other.example"`)
	createRequest("rsa:2048", "/CN=placeholder")
	directory := cluster.IssueCertificate("billing", "own-key", "--csr", requestPath)
	if _, err := os.Stat(filepath.Join(directory, "key.pem")); err == nil {
		t.Error("cert issue --csr wrote key.pem")
	}
	harness.Check(t, os.Rename(keyPath, filepath.Join(directory, "key.pem")))
	if result := cluster.RunSeptet("cert", "verify", directory).Expect(0); strings.Contains(result.Stdout, "placeholder") {
		t.Errorf("the certificate has a name from the request:\n%s", result.Stdout)
	}
	createRequest("rsa:1024", "/CN=placeholder")
	cluster.RunSeptet("cert", "issue", "billing", "--instance", "weak", "--out", t.TempDir(), "--csr", requestPath).Expect(exitInvalidInput, "1024")
}

func testOpenSSLHonoursRevocation(t *testing.T, cluster *harness.Cluster) {
	harness.RequirePrograms(t, "openssl")
	revoked, retained := cluster.IssueCertificate("ledger", "revoked"), cluster.IssueCertificate("ledger", "retained")
	cluster.RunSeptet("cert", "revoke", revoked).Expect(0)
	listPath := filepath.Join(t.TempDir(), "crl.pem")
	harness.WaitUntil(t, "the CRL lists the certificate", func() error {
		harness.WriteFile(t, listPath, cluster.RunSeptet("crl").Expect(0).Stdout)
		return verifyWithOpenSSL(t, revoked, "-crl_check", "-CRLfile", listPath).Match(2, "certificate revoked")
	})
	verifyWithOpenSSL(t, retained, "-crl_check", "-CRLfile", listPath).Expect(0)
	harness.WaitUntil(t, "cert verify fails", func() error { return cluster.RunSeptet("cert", "verify", revoked).Match(exitFailure, "revoked") })
}

func testCurlCompletesMutualTLS(t *testing.T, cluster *harness.Cluster) {
	harness.RequirePrograms(t, "curl")
	server, err := cluster.ServeExample()
	harness.Check(t, err)
	defer server.Close()
	directory := cluster.IssueCertificate("frontend", "f1")
	runCurl := func(service string, flags ...string) harness.Result {
		return harness.Run(t, "curl", append(flags, "-sS", "--noproxy", "*", "--cacert", filepath.Join(directory, "bundle.pem"),
			"--connect-to", "::"+cluster.Address(devcluster.ExamplePortOffset), "https://"+service+".svc."+devcluster.Domain)...)
	}
	identity := []string{"--cert", filepath.Join(directory, "cert.pem"), "--key", filepath.Join(directory, "key.pem")}
	runCurl("hello", identity...).Expect(0, "hello, spiffe://"+devcluster.Domain+"/svc/frontend")
	runCurl("billing", identity...).Expect(60) // the server's name does not match
	if result := runCurl("hello"); result.ExitCode == 0 {
		t.Errorf("the server accepted a client without a certificate: %s", result.Stdout)
	}
}

func testDigResolvesNames(t *testing.T, cluster *harness.Cluster) {
	harness.RequirePrograms(t, "dig")
	host, port, _ := net.SplitHostPort(cluster.DNSAddress())
	runDig := func(name string, arguments ...string) harness.Result {
		return harness.Run(t, "dig", append([]string{"@" + host, "-p", port, name + ".svc." + devcluster.Domain}, arguments...)...)
	}
	cluster.RunSeptet("name", "register", "Orders", "--instance", "o1", "--address", "192.0.2.1:8443").Expect(0)
	cluster.RunSeptet("name", "register", "orders", "--instance", "o2", "--address", "[2001:DB8::2]:9443").Expect(0)
	cluster.RunSeptet("name", "lookup", "orders").Expect(0, "192.0.2.1:8443", "[2001:db8::2]:9443")
	harness.WaitUntil(t, "the agent has both endpoints", func() error { return runDig("orders", "SRV").Match(0, "8443 o1.orders", "9443 o2.orders") })
	runDig("orders", "A", "+short").Expect(0, "192.0.2.1")
	runDig("ORDERS", "AAAA", "+short", "+tcp").Expect(0, "2001:db8::2")
	runDig("orders", "TXT").Expect(0, "status: NOERROR", "ANSWER: 0", "SOA")
	runDig("absent", "A").Expect(0, "status: NXDOMAIN")

	cluster.RunSeptet("name", "deregister", "orders", "--instance", "o1").Expect(0)
	cluster.RunSeptet("name", "lookup", "o1.orders.svc."+devcluster.Domain).Expect(exitNotFound, "no endpoint")
	harness.WaitUntil(t, "the agent drops the endpoint", func() error { return runDig("orders", "A").Match(0, "status: NOERROR", "ANSWER: 0") })
}

func testTransparencyClientsReadTheLog(t *testing.T, cluster *harness.Cluster) {
	var receipt proof.TLogProof
	harness.Check(t, receipt.Unmarshal([]byte(harness.ReadFile(t, filepath.Join(cluster.IssueCertificate("audited", "a1"), "receipt.tlog-proof")))))
	policy, err := witness.ParsePolicy([]byte(cluster.RunSeptet("log", "policy").Expect(0).Stdout))
	harness.Check(t, err)
	if !policy.Satisfied(receipt.Checkpoint) {
		t.Fatalf("the exported policy rejects the receipt's checkpoint:\n%s", receipt.Checkpoint)
	}
	// The text, an empty line, the origin signature and four cosignatures.
	if truncated := strings.Join(strings.SplitAfter(string(receipt.Checkpoint), "\n")[:3+1+1+4], ""); policy.Satisfied([]byte(truncated)) {
		t.Errorf("the exported policy accepts four cosignatures:\n%s", truncated)
	}
	verifier := cluster.GetLogVerifier()
	checkpoint, _, _, err := formatslog.ParseCheckpoint(receipt.Checkpoint, verifier.Name(), verifier)
	harness.Check(t, err)
	var inclusion tlog.RecordProof
	for _, hash := range receipt.Hashes {
		inclusion = append(inclusion, hash)
	}
	entry := receipt.ExtraData[3:][:binary.BigEndian.Uint16(receipt.ExtraData[1:])]
	harness.Check(t, tlog.CheckRecord(inclusion, int64(checkpoint.Size), tlog.Hash(checkpoint.Hash), int64(receipt.Index), tlog.RecordHash(entry)))
	for number := 1; number <= devcluster.ReplicaCount; number++ {
		if _, entries := cluster.ReadLog(number, int64(checkpoint.Size)); string(entries[receipt.Index]) != string(entry) {
			t.Errorf("r%d has another entry at index %d", number, receipt.Index)
		}
	}
}

func testVerifyDetectsEveryReplacedFile(t *testing.T, cluster *harness.Cluster) {
	directory, other := cluster.IssueCertificate("billing", "first"), cluster.IssueCertificate("billing", "second")
	for name, source := range map[string]string{"cert.pem": "cert.pem", "key.pem": "key.pem", "receipt.tlog-proof": "receipt.tlog-proof", "bundle.pem": "cert.pem"} {
		path := filepath.Join(directory, name)
		original := harness.ReadFile(t, path)
		harness.WriteFile(t, path, harness.ReadFile(t, filepath.Join(other, source)))
		cluster.RunSeptet("cert", "verify", directory).Expect(exitFailure, directory)
		harness.WriteFile(t, path, fmt.Sprint("\ufeff", strings.ReplaceAll(original, "\n", "\r\n")))
		cluster.RunSeptet("cert", "verify", directory).Expect(0)
	}
}
