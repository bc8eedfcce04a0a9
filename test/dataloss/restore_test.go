package dataloss

import (
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/miekg/dns"

	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/cli/devcluster"
	"github.com/lomafreight/septet/internal/replica/keystore"
	"github.com/lomafreight/septet/test/harness"
)

var timeoutFlag = "--timeout=" + harness.Timeout.String()

func getDataPath(cluster *harness.Cluster, number int) string {
	return cluster.Path(devcluster.ReplicaName(number), "data")
}

func waitUntilAllServe(cluster *harness.Cluster) {
	cluster.WaitForStatus("all members serve", func(status harness.Status) bool { return status.Serving == devcluster.ReplicaCount })
}

func waitForOutput(t *testing.T, cluster *harness.Cluster, fragment string, arguments ...string) {
	t.Helper()
	harness.WaitUntil(t, fmt.Sprint(arguments, " prints ", fragment), func() error { return cluster.RunSeptet(arguments...).Match(0, fragment) })
}

// restoreReplicas replaces the data directories of the given running replicas by the content of a mirror.
func restoreReplicas(t *testing.T, cluster *harness.Cluster, mirrorPath string, numbers ...int) {
	cluster.KillReplicas(numbers...)
	for _, number := range numbers {
		harness.Check(t, os.RemoveAll(getDataPath(cluster, number)))
		cluster.RunSeptet("log", "restore", getDataPath(cluster, number), "--log", mirrorPath).Expect(0)
	}
	cluster.StartReplicas(numbers...)
}

func TestMirrorFromBeforeChangesOfMembersRootAndAdminsRestoresTheCluster(t *testing.T) {
	t.Parallel()
	cluster, mirrorPath := harness.StartCluster(t, devcluster.Options{}), t.TempDir()
	firstRoot := harness.ReadFile(t, filepath.Join(cluster.IssueCertificate("billing", "kept"), "bundle.pem"))
	cluster.RunSeptet("log", "mirror", mirrorPath, "--log", cluster.LogURL(1)).Expect(0)

	harness.Check(t, cluster.InitReplicaIn(harness.NewContext(t), 8, "dc4"))
	cluster.StartReplicas(8)
	cluster.RunSeptet("member", "replace", "r7", cluster.Path("r8", "member.toml"), timeoutFlag).Expect(0)
	cluster.WaitForStatus("r8 serves", func(status harness.Status) bool {
		return status.Serving == devcluster.ReplicaCount && status.Replicas[6].Name == "r8"
	})
	cluster.KillReplicas(7)
	cluster.RunSeptet("root", "rotate", timeoutFlag).Expect(0)
	waitForOutput(t, cluster, "", "root", "activate", "1")
	waitForOutput(t, cluster, "", "root", "retire", "0")
	lostDirectory := cluster.IssueCertificate("billing", "lost")
	cluster.RunSeptet("admin", "set", "--threshold=1", "--admin", strings.TrimSuffix(cluster.AdminKeyPath(3), ".key")+".pub", timeoutFlag).Expect(0)

	restoreReplicas(t, cluster, mirrorPath, 1, 2, 3, 4, 5, 6, 8)
	cluster.RunSeptet("recover", "--accept-loss", timeoutFlag).Expect(3, "lacks approvals")
	cluster.RunSeptet("recover", "--accept-loss", "--admin-key", cluster.AdminKeyPath(3), timeoutFlag).Expect(0, "LOSE the entries")
	waitUntilAllServe(cluster)
	issuedDirectory := cluster.IssueCertificate("billing", "after")
	cluster.RunSeptet("cert", "verify", issuedDirectory).Expect(0)
	if strings.Contains(harness.ReadFile(t, filepath.Join(issuedDirectory, "bundle.pem")), firstRoot) {
		t.Error("the bundle has the retired root again")
	}
	cluster.RunSeptet("cert", "verify", lostDirectory).Expect(1)
	audit := []string{"audit", "--once", "--dir", t.TempDir(), "--log", cluster.LogURL(8)}
	cluster.RunSeptet(audit...).Expect(4, "--accept-recovery 1")
	cluster.RunSeptet(append(audit, "--accept-recovery=1")...).Expect(0, "verified")
}

func TestSignedLossIsRefusedOnceTheVolumesHaveReturned(t *testing.T) {
	t.Parallel()
	cluster, mirrorPath, requestPath := harness.StartCluster(t, devcluster.Options{}), t.TempDir(), filepath.Join(t.TempDir(), "recovery.pem")
	cluster.RunSeptet("log", "mirror", mirrorPath, "--log", cluster.LogURL(1)).Expect(0)
	issuedDirectory := cluster.IssueCertificate("billing", "unmirrored")
	cluster.KillReplicas()
	for number := 1; number <= devcluster.ReplicaCount; number++ {
		harness.Check(t, os.Rename(getDataPath(cluster, number), getDataPath(cluster, number)+".volume"))
		cluster.RunSeptet("log", "restore", getDataPath(cluster, number), "--log", mirrorPath).Expect(0)
	}
	cluster.StartReplicas()
	cluster.RunSeptet("recover", "--accept-loss", "--out", requestPath, timeoutFlag).Expect(0, "LOSE the entries")

	cluster.KillReplicas()
	for number := 1; number <= devcluster.ReplicaCount; number++ {
		harness.Check(t, errors.Join(os.RemoveAll(getDataPath(cluster, number)), os.Rename(getDataPath(cluster, number)+".volume", getDataPath(cluster, number))))
	}
	cluster.StartReplicas()
	cluster.RunSeptet("request", "submit", requestPath, timeoutFlag).Expect(3)
	waitUntilAllServe(cluster)
	cluster.RunSeptet("cert", "verify", issuedDirectory).Expect(0, "verified")
}

// Two machines accept connections and never answer.
func TestRecoveryNeedsNoFlagForStoppedMembersIfNothingIsLost(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{})
	issuedDirectory := cluster.IssueCertificate("billing", "before")
	cluster.Replica(6).Pause()
	cluster.Replica(7).Pause()
	cluster.IssueCertificate("billing", "without-r6-and-r7")
	cluster.KillReplicas(1, 2, 3)
	for number := 1; number <= 3; number++ {
		harness.Check(t, os.RemoveAll(getDataPath(cluster, number)))
	}
	cluster.StartReplicas(1, 2, 3)
	cluster.RunSeptet("recover", timeoutFlag).Expect(0, "r1, r2, r3, r4, r5 accepted", "keep every confirmed entry")
	cluster.Replica(6).Resume()
	cluster.Replica(7).Resume()
	waitUntilAllServe(cluster)
	cluster.RunSeptet("cert", "verify", issuedDirectory).Expect(0, "verified")
}

// verifyAgentCertificate checks the agent's files as a workload would, and returns the certificate and the roots.
func verifyAgentCertificate(t *testing.T, cluster *harness.Cluster) (*x509.Certificate, *x509.CertPool, error) {
	block, _ := pem.Decode([]byte(harness.ReadFile(t, cluster.Path("hello", "cert.pem"))))
	leaf, err := x509.ParseCertificate(block.Bytes)
	harness.Check(t, err)
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM([]byte(harness.ReadFile(t, cluster.Path("hello", "bundle.pem"))))
	_, err = leaf.Verify(x509.VerifyOptions{Roots: roots})
	return leaf, roots, err
}

// The size marks stand for a dropped branch of 70,000 entries.
func TestLossThatNoCRLCanListEndsEveryEarlierCertificate(t *testing.T) {
	t.Parallel()
	cluster, mirrorPath, allReplicas := harness.StartCluster(t, devcluster.Options{}), t.TempDir(), []int{1, 2, 3, 4, 5, 6, 7}
	cluster.StartReadyAgent()
	earlier, _, err := verifyAgentCertificate(t, cluster)
	harness.Check(t, err)
	cluster.RunSeptet("log", "mirror", mirrorPath, "--log", cluster.LogURL(1)).Expect(0)
	cluster.KillReplicas()
	for _, number := range allReplicas {
		file := keystore.SizeFile{Directory: disk.Directory(cluster.Path(devcluster.ReplicaName(number), "keys")), Name: keystore.LogSizeFileName}
		mark, err := file.Read()
		mark.Size += 70_000
		harness.Check(t, errors.Join(err, file.Replace(mark)))
	}
	restoreReplicas(t, cluster, mirrorPath, allReplicas...)
	cluster.RunSeptet("recover", "--accept-loss", timeoutFlag).Expect(1, "a CRL lists at most 65536", "--replace-root")
	cluster.RunSeptet("recover", "--accept-loss", "--replace-root", timeoutFlag).Expect(0, "REPLACE THE ROOT")
	harness.WaitUntil(t, "the agent has a certificate of the new root, and trusts no other", func() error {
		_, roots, err := verifyAgentCertificate(t, cluster)
		if _, earlierErr := earlier.Verify(x509.VerifyOptions{Roots: roots}); earlierErr == nil {
			return errors.New("its bundle still accepts the earlier certificate")
		}
		return err
	})
	cluster.WaitForDNS("hello.svc", dns.RcodeSuccess)
	cluster.RunSeptet("audit", "--once", "--dir", t.TempDir(), "--log", cluster.LogURL(1)).Expect(0, "entries 0 to")
}
