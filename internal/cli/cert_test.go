package cli

import (
	"crypto/rand"
	"crypto/x509"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/agent/credentials"
	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/testing/mockcluster"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify/verifytest"
)

func writeSecretFile(t *testing.T, path string, content []byte) {
	err := os.WriteFile(path, content, secretMode)
	if err != nil {
		t.Fatal(err)
	}
}

// startClusterWithHost changes to a directory with the configuration of a host whose home replica is r1.
func startClusterWithHost(t *testing.T) *mockcluster.Cluster {
	t.Chdir(t.TempDir())
	t.Setenv(config.HostEnvironmentVariable, "septet.toml")
	cluster, host := mockcluster.Start(t, time.Hour), config.DefaultHost()
	host.GenesisHash, host.Replicas, host.HostKeyFile, host.Datacenter = cluster.GenesisHash, cluster.Addresses, "host.key", "r1"
	writeSecretFile(t, host.HostKeyFile, testutil.Must(config.EncodePrivateKey(client.GenerateSigningKey())))
	return testutil.Must(cluster, createHostConfig("septet.toml", &host))
}

func TestVerifyNeedsTheLatestRevocationList(t *testing.T) {
	cluster := startClusterWithHost(t)
	runCommandLine(t, "cert issue web --instance a --out a", 0, "receipt")
	runCommandLine(t, "cert issue web --instance b --out b", 0, "receipt")
	var oldList protocol.Message
	serveOldList := func(call mockcluster.Call) {
		_, isList := call.Message.(*protocol.GetRevocationList)
		if !isList {
			call.Serve(call.Reply)
			return
		}
		if oldList == nil {
			call.Serve(func(reply protocol.Message) { oldList = reply })
		}
		call.Reply(oldList)
	}
	cluster.SetFault(serveOldList, 1)
	runCommandLine(t, "cert verify a", 0, "verified")
	cluster.Revoke(testutil.Must(credentials.ReadUnverifiedCertificate(testutil.Must(os.OpenRoot("a")))).SerialNumber.Int64())
	runCommandLine(t, "cert verify a", exitFailure, "is revoked")
	runCommandLine(t, "cert verify a --allow-expired", exitFailure, "is revoked")
	runCommandLine(t, "cert verify b", 0, "verified")

	for _, member := range []schema.MemberID{5, 6, 7} {
		cluster.Stop(member)
	}
	runCommandLine(t, "cert verify b", exitUnavailable, "may be revoked")
	cluster.SetFault(serveOldList, 2, 3, 4) // The current list of any one member would prove the revocation.
	runCommandLine(t, "cert verify a", exitUnavailable, "may be revoked")
	runCommandLine(t, "cert verify a --skip-revocation", 0, "not checked")
	runCommandLine(t, "crl", exitUnavailable, "quorum")
	runCommandLine(t, "crl --allow-stale", 0, "X509 CRL")
}

func TestRevocationListNeedsNoKey(t *testing.T) {
	cluster, host := startClusterWithHost(t), config.DefaultHost()
	host.GenesisHash, host.Replicas = cluster.GenesisHash, cluster.Addresses
	testutil.RequireNoError(t, createHostConfig("keyless.toml", &host))
	runCommandLine(t, "crl --config keyless.toml", 0, "X509 CRL")
	for _, member := range []schema.MemberID{5, 6, 7} {
		cluster.Stop(member)
	}
	runCommandLine(t, "crl --config keyless.toml --timeout 1s", exitUnavailable, "")
	runCommandLine(t, "crl --config keyless.toml --allow-stale", 0, "X509 CRL")
}

func TestVerifyMakesNoClaimAboutACertificateThatHasLeftTheRevocationList(t *testing.T) {
	cluster := startClusterWithHost(t)
	runCommandLine(t, "cert issue web --instance a --out a", 0, "receipt")
	cluster.EditLog(func(log *verifytest.Log) { log.Time = schema.TimestampOf(time.Now().Add(2 * time.Hour)) })
	cluster.Revoke()
	runCommandLine(t, "cert verify a", exitFailure, "valid only")
	runCommandLine(t, "cert verify a --allow-expired", 0, "unknown, since a CRL omits expired certificates\nthe receipt holds")
}

func TestIssueReplacesOnlyAKeyThatItGenerated(t *testing.T) {
	startClusterWithHost(t)
	key := testutil.Must(client.GenerateKey(""))
	encodedKey := testutil.Must(config.EncodePrivateKey(key))
	writeSecretFile(t, "own.csr", testutil.Must(x509.CreateCertificateRequest(rand.Reader, new(x509.CertificateRequest), key)))
	const issue = "cert issue web --instance a --out a"
	runCommandLine(t, issue, 0, "receipt")
	runCommandLine(t, issue, 0, "receipt")
	writeSecretFile(t, "a/key.pem", encodedKey)
	runCommandLine(t, issue, exitInvalidInput, "not overwritten")
	runCommandLine(t, issue+" --csr own.csr", 0, "receipt")
	runCommandLine(t, issue, exitInvalidInput, "not overwritten")

	// The first release left no record of its keys.
	testutil.Must(0, os.Remove("a/.generated-keys"))
	runCommandLine(t, issue, 0, "kept the previous key")
	backups := testutil.Must(filepath.Glob("a/key.pem.*"))
	if len(backups) != 1 || string(testutil.Must(os.ReadFile(backups[0]))) != string(encodedKey) {
		t.Errorf("backups are %q, expected one with the user's key", backups)
	}
}
