package audit

import (
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/cli/devcluster"
	"github.com/lomafreight/septet/test/harness"
)

func fetchBody(t *testing.T, url string) string {
	response, err := http.Get(url)
	harness.Check(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	harness.Check(t, err)
	return string(body)
}

func TestRetentionPrunesBodiesAndKeepsProofs(t *testing.T) {
	t.Parallel()
	const retention = 20 * time.Second
	cluster := harness.StartCluster(t, devcluster.Options{CertificateLifetime: retention, GenesisArguments: []string{"--retention", retention.String()}})
	run := func(arguments ...string) harness.Result {
		return runReader(t, cluster, cluster.LogURL(1), arguments...)
	}
	auditPath, fullMirror, lateMirror := t.TempDir(), t.TempDir(), t.TempDir()
	receiptPath := filepath.Join(cluster.IssueCertificate("billing", "old"), "receipt.tlog-proof")
	load := cluster.StartLoad()

	// An auditor and a mirror that keep up see every entry, over several cycles of pruning.
	var firstIndex int64
	for cycle := range 3 {
		harness.WaitUntil(t, fmt.Sprint("pruning cycle ", cycle), func() error {
			run("audit", "--once", "--dir", auditPath).Expect(0, "entries 0 to")
			run("log", "mirror", fullMirror).Expect(0, "entries 0 to")
			next, err := strconv.ParseInt(strings.TrimSpace(fetchBody(t, cluster.LogURL(1)+"/first-index")), 10, 64)
			harness.Check(t, err)
			if next == firstIndex {
				return fmt.Errorf("the first index is still %d", next)
			}
			firstIndex = next
			return nil
		})
	}
	certificates := load.Stop()
	newest := certificates[len(certificates)-1].Receipt
	for _, certificate := range certificates {
		if receipt := certificate.Receipt; receipt.Index < firstIndex && newest.Head.Seal.Age-receipt.Head.Seal.Age < retention/2 {
			t.Fatalf("entry %d is pruned at an age of %v", receipt.Index, newest.Head.Seal.Age-receipt.Head.Seal.Age)
		}
	}

	run("log", "get", "2").Expect(exitNotFound, "entry 2 is pruned", "from index")
	runReader(t, cluster, fullMirror, "log", "get", "2").Expect(0)
	run("log", "consistency", receiptPath).Expect(0, "consistent")
	cluster.RunSeptet("log", "search", "billing", "--dir", auditPath).Expect(0, "old")
	// A new auditor accepts the snapshot only if it is older than the retention.
	run("audit", "--once", "--dir", t.TempDir(), "--head", receiptPath).Expect(0, "gap: entries 0 to", receiptPath)

	// A mirror that starts late has no pruned entry, and is still a complete backup.
	cluster.KillReplicas(5, 6, 7)
	run("log", "mirror", lateMirror, "--skip-members", "--log", cluster.LogURL(2), "--log", cluster.LogURL(3), "--log", cluster.LogURL(4)).Expect(0)
	cluster.KillReplicas(1, 2, 3, 4)
	runReader(t, cluster, serveDirectory(t, lateMirror), "log", "get", "2").Expect(exitNotFound, "entry 2 is pruned")
	restoreAllReplicas(t, cluster, lateMirror)
	recoverWithFile(t, cluster, "--accept-loss")
	cluster.IssueCertificate("billing", "new")
	run("audit", "--once", "--dir", auditPath, "--head", receiptPath).Expect(0, "entries 0 to")
}
