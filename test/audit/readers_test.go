package audit

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/lomafreight/septet/internal/cli/devcluster"
	"github.com/lomafreight/septet/test/harness"
)

// serveDirectory serves a mirror as any static web server would.
func serveDirectory(t *testing.T, directory string) (url string) {
	server := httptest.NewServer(http.FileServer(http.Dir(directory)))
	t.Cleanup(server.Close)
	return server.URL
}

func TestStockClientsReadAcrossKeyRotations(t *testing.T) {
	t.Parallel()
	tessera, mirrorPath, checkpoints := filepath.Join(t.TempDir(), "tessera"), t.TempDir(), t.TempDir()
	harness.Run(t, "go", "build", "-C", "../tessera", "-buildvcs=false", "-o", tessera).Expect(0)
	cluster, mirrorURL := harness.StartCluster(t, devcluster.Options{}), serveDirectory(t, mirrorPath)
	logKey := regexp.MustCompile(`(?m)^log (\S+)`).FindStringSubmatch(cluster.RunSeptet("log", "policy").Expect(0).Stdout)[1]
	for round := 1; round <= 2; round++ {
		certificates := growLog(cluster).ListCertificates()
		rotateKey(cluster, round)
		cluster.CheckReceipts(round, certificates) // torchwood
		runReader(t, cluster, cluster.LogURL(round), "log", "mirror", mirrorPath).Expect(0)
		for i, url := range []string{cluster.LogURL(round), mirrorURL} {
			harness.Run(t, tessera, url, logKey, filepath.Join(checkpoints, fmt.Sprint(i))).Expect(0, "verified size")
		}
	}
	runReader(t, cluster, mirrorURL, "audit", "--once", "--skip-members", "--dir", t.TempDir()).Expect(0, "entries 0 to")
}

// activateSecondRoot also gives later certificates every optional term.
func activateSecondRoot(t *testing.T, cluster *harness.Cluster) {
	for _, arguments := range [][]string{
		{"group", "set", devcluster.HostGroup, "--service", "*", "--organization", "Loma Freight", "--organizational-unit", "Billing"},
		{"root", "set-crl-url", "http://septet.example.com/crl"}, {"root", "rotate"}, {"root", "activate", "1"}, {"root", "retire", "0"},
	} {
		harness.WaitUntil(t, "the change commits", func() error {
			return cluster.RunSeptet(append(arguments, "--timeout", harness.Timeout.String())...).Match(0)
		})
	}
}

func TestPythonVerifierChecksReceipts(t *testing.T) {
	t.Parallel()
	harness.RequirePrograms(t, "python3")
	cluster, mirrorPath := harness.StartCluster(t, devcluster.Options{}), t.TempDir()
	before := cluster.IssueCertificate("billing", "before")
	qualified := cluster.IssueCertificate(strings.Repeat("x", 63), "qualified") // Its terms start with a marker.
	rotateKey(cluster, 1)
	activateSecondRoot(t, cluster)
	after := cluster.IssueCertificate("billing", "after", "--key-type", "rsa2048")
	harness.WaitUntil(t, "the mirror has the new epoch", func() error {
		return runReader(t, cluster, cluster.LogURL(2), "log", "mirror", mirrorPath).Match(0, "epoch 2")
	})
	verify := func(receipt string, flags ...string) harness.Result {
		return harness.Run(t, "python3", append([]string{"-B", "../../tools/verifier/verify_receipt.py", "--genesis-hash", cluster.Genesis.Hash().String(),
			"--chain", filepath.Join(mirrorPath, "chain"), harness.WriteFile(t, filepath.Join(t.TempDir(), "receipt"), receipt)}, flags...)...)
	}
	for _, directory := range []string{before, qualified, after} {
		verify(harness.ReadFile(t, filepath.Join(directory, "receipt.tlog-proof")), "--certificate", filepath.Join(directory, "cert.pem")).Expect(0, "verified: certificate")
	}
	receipt := harness.ReadFile(t, filepath.Join(after, "receipt.tlog-proof"))
	verify(strings.ReplaceAll(receipt, "\n", "\r\n")).Expect(0)
	verify(receipt + "\n").Expect(0)
	verify("\n" + strings.ReplaceAll(receipt, "\n", " \n\n\t")).Expect(0)
	verify(strings.TrimSpace(strings.ReplaceAll(receipt, "\n\n", "\n"))).Expect(0)
	verify(receipt, "--certificate", filepath.Join(before, "cert.pem")).Expect(1, "does not log this certificate")
	verify(receipt, "--genesis-hash", strings.Repeat("0", 64)).Expect(1, "genesis hash is")
	verify(strings.Replace(receipt, "\nindex ", "\nindex 1", 1)).Expect(1, "proof does not show")
	lines := strings.SplitAfter(receipt, "\n")
	firstSignature := slices.IndexFunc(lines, func(line string) bool { return strings.HasPrefix(line, "— ") })
	verify(strings.Join(lines[:firstSignature+1+4], "")).Expect(1, "4 cosignatures")
	// One character changes in the seal proof, a proof hash, the root, the origin signature and a cosignature.
	for _, number := range []int{1, 3, firstSignature - 2, firstSignature, firstSignature + 1} {
		line := []byte(lines[number])
		offset := len(line) - 20
		line[offset] = 'A'
		if string(line) == lines[number] {
			line[offset] = 'B'
		}
		verify(strings.Replace(receipt, lines[number], string(line), 1)).Expect(1, "not verified")
	}
}
