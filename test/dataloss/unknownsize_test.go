package dataloss

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/miekg/dns"

	"github.com/lomafreight/septet/internal/cli/devcluster"
	"github.com/lomafreight/septet/internal/replica/keystore"
	"github.com/lomafreight/septet/test/harness"
)

// droppedRequestCount gives the dropped branch more entries than the recovered log has when the agent is checked.
const droppedRequestCount = 60

func appendRequests(cluster *harness.Cluster, count int) {
	for i := range count {
		cluster.RunSeptet("name", "register", "filler", "--instance", "f1", "--address", fmt.Sprint("192.0.2.9:", 1+i)).Expect(0)
	}
}

// recoverWithoutSizes restores a mirror to members whose key directories record no size, as those of the first releases.
// The plan then does not cover the dropped branch, so the log uses its indexes again.
func recoverWithoutSizes(t *testing.T, cluster *harness.Cluster, mirrorPath string) {
	allReplicas := []int{1, 2, 3, 4, 5, 6, 7}
	cluster.KillReplicas()
	for _, number := range allReplicas {
		for _, name := range []string{keystore.LogSizeFileName, keystore.RecordFileName, "data-mark"} {
			harness.Check(t, os.RemoveAll(cluster.Path(devcluster.ReplicaName(number), "keys", name)))
		}
	}
	restoreReplicas(t, cluster, mirrorPath, allReplicas...)
	// This machine has stored no head of the dropped branch.
	configFlag := "--config=" + filepath.Join(t.TempDir(), "septet.toml")
	cluster.RunSeptet("config", "create", configFlag, "--genesis", cluster.Path("genesis.pem"), "--admin-key", cluster.AdminKeyPath(1), "--admin-key", cluster.AdminKeyPath(2)).Expect(0)
	cluster.RunSeptet("recover", configFlag, "--accept-loss", "--replace-root", timeoutFlag).Expect(0, "LOSE any entry", "REPLACE THE ROOT")
}

func TestAgentFollowsALossOfUnknownSize(t *testing.T) {
	t.Parallel()
	cluster, mirrorPath := harness.StartCluster(t, devcluster.Options{}), t.TempDir()
	cluster.RunSeptet("log", "mirror", mirrorPath, "--log", cluster.LogURL(1)).Expect(0)
	appendRequests(cluster, droppedRequestCount)
	cluster.RunSeptet("cert", "revoke", cluster.IssueCertificate("billing", "revoked")).Expect(0)
	requestPath := filepath.Join(t.TempDir(), "request.pem")
	cluster.RunSeptet("group", "set", "dropped", "--service", "*", "--out", requestPath).Expect(0)
	cluster.RunSeptet("request", "submit", requestPath).Expect(0)
	cluster.StartReadyAgent()
	cluster.WaitForDNS("filler.svc", dns.RcodeSuccess)
	earlierBundle, earlierList := harness.ReadFile(t, cluster.Path("hello", "bundle.pem")), harness.ReadFile(t, cluster.Path("hello", "crl.pem"))

	recoverWithoutSizes(t, cluster, mirrorPath)
	cluster.WaitForDNS("filler.svc", dns.RcodeNameError)
	cluster.WaitForDNS("hello.svc", dns.RcodeSuccess)
	harness.WaitUntil(t, "the agent's files are of the new root", func() error {
		if harness.ReadFile(t, cluster.Path("hello", "bundle.pem")) == earlierBundle || harness.ReadFile(t, cluster.Path("hello", "crl.pem")) == earlierList {
			return errors.New("the bundle or the CRL is unchanged")
		}
		return cluster.RunSeptet("cert", "verify", cluster.Path("hello")).Match(0, "verified")
	})
	appendRequests(cluster, droppedRequestCount+10)
	cluster.RunSeptet("request", "submit", requestPath).Expect(3, "superseded")
	cluster.RunSeptet("group", "set", "repeated", "--service", "*").Expect(0)
}
