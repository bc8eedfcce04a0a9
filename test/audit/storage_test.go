package audit

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/devcluster"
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
			if harness.Check(t, err); next == firstIndex {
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
	run("log", "mirror", lateMirror, "--log", cluster.LogURL(2), "--log", cluster.LogURL(3), "--log", cluster.LogURL(4)).Expect(0)
	cluster.KillReplicas(1, 2, 3, 4)
	runReader(t, cluster, serveDirectory(t, lateMirror), "log", "get", "2").Expect(exitNotFound, "entry 2 is pruned")
	restoreAllReplicas(t, cluster, lateMirror)
	harness.WaitUntil(t, "the recovery is accepted", func() error { return cluster.RunSeptet("recover").Match(0, "accepted") })
	cluster.IssueCertificate("billing", "new")
	run("audit", "--once", "--dir", auditPath, "--head", receiptPath).Expect(0, "entries 0 to")
}

func TestFlippedBitInEachStoredFileIsRepaired(t *testing.T) {
	t.Parallel()
	// The short retention makes a first snapshot early. The long one then keeps every entry.
	cluster := harness.StartCluster(t, devcluster.Options{CertificateLifetime: time.Minute, GenesisArguments: []string{"--retention", "1m"}})
	harness.WaitUntil(t, "every replica has a snapshot", func() error {
		if paths, _ := filepath.Glob(cluster.Path("r?", "data", "snapshots", "0*")); len(paths) < devcluster.ReplicaCount {
			return errors.New(strings.Join(paths, " "))
		}
		return nil
	})
	cluster.RunSeptet("parameters", "set", "--retention", "90d", "--cert-lifetime", "6h").Expect(0)
	certificates := growLog(cluster).ListCertificates()
	for i, file := range []struct {
		pattern string
		// offset is inside data that is in use, or -1 for the middle of the file.
		offset int
	}{
		{"genesis-hash", 3}, {"chain", -1}, {"heads", -1}, {"snapshots/0*", -1}, {"wal", 20},
		{"log/checkpoint", -1}, {"log/journal-*", 20}, {"log/hashes-0", 100}, {"log/entries/*", 4000},
	} {
		number := 1 + i%devcluster.ReplicaCount
		harness.Check(t, cluster.Replica(number).Stop())
		paths, _ := filepath.Glob(cluster.Path(devcluster.ReplicaName(number), "data", file.pattern))
		if len(paths) == 0 {
			t.Fatalf("r%d has no file %s", number, file.pattern)
		}
		path := paths[len(paths)-1]
		damaged := []byte(harness.ReadFile(t, path))
		if file.offset < 0 {
			file.offset = len(damaged) / 2
		}
		damaged[file.offset] ^= 4
		harness.WriteFile(t, path, string(damaged))
		cluster.StartReplicas(number)
		waitUntilAllServe(cluster)

		harness.WaitUntil(t, "the replica serves the whole log after damage to "+path, func() error {
			return runReader(t, cluster, cluster.LogURL(number), "audit", "--once", "--dir", t.TempDir()).Match(0, "entries 0 to")
		})
		if strings.HasPrefix(file.pattern, "snapshots") {
			// A snapshot is derived data: a damaged one is ignored, and the next one replaces it.
			if served := fetchBody(t, cluster.LogURL(number)+"/snapshot"); strings.HasPrefix(string(damaged), served) {
				t.Fatalf("r%d serves the damaged %s", number, path)
			}
			continue
		}
		harness.WaitUntil(t, path+" is rewritten", func() error {
			if content, _ := os.ReadFile(path); string(content) == string(damaged) {
				return errors.New("it is still damaged")
			}
			return nil
		})
		cluster.CheckReceipts(number, certificates)
	}
	cluster.IssueCertificate("billing", "after")
}
