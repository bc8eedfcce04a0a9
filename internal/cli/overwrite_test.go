package cli

import (
	"crypto/ecdsa"
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/testing/mockcluster"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify/verifytest"
)

const concurrentCommandCount = 8

func expectFileContent(t *testing.T, pattern string, expected []byte) {
	t.Helper()
	paths := testutil.Must(filepath.Glob(pattern))
	if len(paths) != 1 || string(testutil.Must(os.ReadFile(paths[0]))) != string(expected) {
		t.Errorf("%s matches %q, expected one file with the original content", pattern, paths)
	}
}

func runConcurrently(t *testing.T, formatCommandLine func(number int) string) {
	var commands sync.WaitGroup
	for number := range concurrentCommandCount {
		commands.Go(func() { runCommandLine(t, formatCommandLine(number), 0, "") })
	}
	commands.Wait()
}

// startClusterWithToken writes the file "token". The cluster enrols any key, and answers as if each enrolment had ended.
func startClusterWithToken(t *testing.T) *mockcluster.Cluster {
	cluster := startClusterWithHost(t)
	token := &client.Token{GenesisHash: cluster.GenesisHash, Replicas: cluster.Addresses, Key: client.GenerateSigningKey()}
	cluster.EditLog(func(log *verifytest.Log) { token.Tree = log.Head.Tree })
	writeSecretFile(t, "token", []byte(testutil.Must(token.Encode())))
	cluster.SetFault(func(call mockcluster.Call) {
		if _, isGetReceipt := call.Message.(*protocol.GetReceipt); isGetReceipt {
			call.Reply(mockcluster.Refuse(schema.Unauthorized, "not an enrolled host"))
		} else {
			call.Serve(call.Reply)
		}
	}, 1, 2, 3, 4, 5, 6, 7)
	return cluster
}

const joinCommandLine = "host join --token token --name h --datacenter r1 --timeout 1m --config "

func TestJoinKeepsTheKeyOfAnotherCluster(t *testing.T) {
	for _, evidence := range []string{"marker", "configuration"} {
		t.Run(evidence, func(t *testing.T) {
			startClusterWithToken(t)
			other := testutil.Must(config.LoadHost("septet.toml"))
			other.GenesisHash[0]++
			original, marker := testutil.Must(os.ReadFile("host.key")), schema.PublicKeyOf(testutil.Must(config.LoadPrivateKey("host.key"))).String()
			if evidence == "marker" {
				marker += "\n" + other.GenesisHash.String()
			} else {
				testutil.RequireNoError(t, createHostConfig("other.toml", other))
			}
			writeSecretFile(t, "host.key.enrolled", []byte(marker+"\n"))
			runCommandLine(t, joinCommandLine+"new.toml", 0, "enrol host h")
			runCommandLine(t, joinCommandLine+"septet.toml", exitInvalidInput, "another cluster uses it")
			expectFileContent(t, "host.key", original)
		})
	}
}

func TestJoinKeepsAKeyWhoseEnrolmentHasEnded(t *testing.T) {
	startClusterWithToken(t)
	original := testutil.Must(os.ReadFile("host.key"))
	runCommandLine(t, joinCommandLine+"septet.toml", 0, "enrol host h")
	runCommandLine(t, joinCommandLine+"septet.toml", 0, "enrol host h")
	expectFileContent(t, "host.key.[0-9a-f][0-9a-f]*", original)
}

func TestConcurrentJoinsEnrolOneKey(t *testing.T) {
	cluster := startClusterWithToken(t)
	var enrolledKeys sync.Map
	cluster.SetFault(func(call mockcluster.Call) {
		if submit, isSubmit := call.Message.(*protocol.Submit); isSubmit {
			enrolledKeys.Store(testutil.Must(schema.ParseRequest(submit.Request)).Operation.(*schema.Enroll).HostKey, true)
		}
		call.Serve(call.Reply)
	}, 1, 2, 3, 4, 5, 6, 7)
	runConcurrently(t, func(int) string { return joinCommandLine + "new/septet.toml" })
	expected := schema.PublicKeyOf(testutil.Must(config.LoadPrivateKey("new/host.key")))
	for key := range enrolledKeys.Range {
		if key != expected {
			t.Errorf("key %s was enrolled, but host.key has %s", key, expected)
		}
	}
}

func TestConcurrentSigningLosesNoSignature(t *testing.T) {
	startClusterWithHost(t)
	genesisCommandLine := "genesis create --domain x"
	for number := range concurrentCommandCount {
		runCommandLine(t, fmt.Sprintf("key generate %d.key", number), 0, "")
		genesisCommandLine += fmt.Sprintf(" --admin %d.pub", number)
	}
	for number := range 4 {
		runCommandLine(t, fmt.Sprintf("replica init --dir r%[1]d --name r%[1]d --datacenter dc --address r%[1]d.invalid:1", number), 0, "")
		genesisCommandLine += fmt.Sprintf(" r%d/member.toml", number)
	}
	runCommandLine(t, genesisCommandLine, 0, "")
	runCommandLine(t, "group set g --service web --out request.pem --timeout 1m", 0, "")
	runConcurrently(t, func(number int) string { return fmt.Sprintf("genesis sign genesis.pem --admin-key %d.key", number) })
	runConcurrently(t, func(number int) string { return fmt.Sprintf("request sign request.pem --admin-key %d.key", number) })
	approvalCount, signerCount := len(testutil.Must(config.LoadGenesis("genesis.pem")).Approvals), len(testutil.Must(config.LoadRequestFile("request.pem")).ListSigners())
	if approvalCount != concurrentCommandCount || signerCount != concurrentCommandCount {
		t.Errorf("the genesis has %d approvals and the request %d signers, expected %d", approvalCount, signerCount, concurrentCommandCount)
	}
}

func TestInitKeepsAnExistingMemberFile(t *testing.T) {
	t.Chdir(t.TempDir())
	writeSecretFile(t, "member.toml", []byte("name = 'r1'"))
	runCommandLine(t, "replica init --dir . --name r2 --datacenter dc --address a.invalid:1", exitInvalidInput, "member.toml already exists")
	expectFileContent(t, "*", []byte("name = 'r1'"))
}

func TestIssueDestroysNoFileOfTheUser(t *testing.T) {
	startClusterWithHost(t)
	const issue = "cert issue web --instance a --out ."
	key := testutil.Must(config.EncodePrivateKey(client.GenerateSigningKey()))
	writeSecretFile(t, "cert.pem", key)
	runCommandLine(t, issue, exitInvalidInput, "cert.pem is not overwritten")
	expectFileContent(t, "cert.pem", key)
	testutil.RequireNoError(t, os.Remove("cert.pem"))
	writeSecretFile(t, "bundle.pem", []byte("the user's roots"))
	runCommandLine(t, issue, 0, "kept the previous file as bundle.pem.")
	runCommandLine(t, issue, 0, "receipt")
	expectFileContent(t, "*.pem.*", []byte("the user's roots"))
}

func TestIssueComparesATraditionalKeyWithTheCSR(t *testing.T) {
	startClusterWithHost(t)
	ecKey, rsaKey := testutil.Must(client.GenerateKey("p256")).(*ecdsa.PrivateKey), testutil.Must(client.GenerateKey("rsa2048")).(*rsa.PrivateKey)
	writeSecretFile(t, "ec.csr", testutil.Must(x509.CreateCertificateRequest(rand.Reader, new(x509.CertificateRequest), ecKey)))
	writeSecretFile(t, "rsa.csr", testutil.Must(x509.CreateCertificateRequest(rand.Reader, new(x509.CertificateRequest), rsaKey)))
	for _, test := range []struct {
		block                 pem.Block
		matching, mismatching string
	}{
		{pem.Block{Type: "EC PRIVATE KEY", Bytes: testutil.Must(x509.MarshalECPrivateKey(ecKey))}, "ec.csr", "rsa.csr"},
		{pem.Block{Type: "RSA PRIVATE KEY", Bytes: x509.MarshalPKCS1PrivateKey(rsaKey)}, "rsa.csr", "ec.csr"},
	} {
		writeSecretFile(t, "key.pem", pem.EncodeToMemory(&test.block))
		runCommandLine(t, "cert issue web --instance a --out . --csr "+test.mismatching, exitInvalidInput, "is not the key of --csr")
		runCommandLine(t, "cert issue web --instance a --out . --csr "+test.matching, 0, "receipt")
		runCommandLine(t, "cert verify . --skip-revocation", 0, "the receipt holds")
	}
}
