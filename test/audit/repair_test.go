package audit

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/cli/devcluster"
	"github.com/lomafreight/septet/test/harness"
)

// A fileKind is a kind of file that a replica stores.
type fileKind struct {
	pattern string
	// offset is inside data that is in use, or -1 for the middle of the file.
	offset int
}

// fileKinds lacks evidence, which only a faulty member causes; the simulator damages that.
var fileKinds = []fileKind{
	{"data/genesis-hash", 3}, {"data/chain", -1}, {"data/heads", -1}, {"data/snapshots/0*", -1}, {"data/wal", 20},
	{"data/log/checkpoint", -1}, {"data/log/journal-*", 20}, {"data/log/hashes-*", 100}, {"data/log/entries/*", 4000},
	{"data/served-head", 20}, {"data/publication", -1}, {"keys/secrets", -1}, {"keys/chain", -1},
	{"keys/data-mark", -1}, {"keys/log-size", 3}, {"keys/wal-size", 3}, {"keys/record", 40},
}

// flipBit damages the file at path in place, and returns its new content.
func flipBit(t *testing.T, path string, offset int) string {
	content := []byte(harness.ReadFile(t, path))
	if offset < 0 {
		offset = len(content) / 2
	}
	content[offset] ^= 4
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	harness.Check(t, err)
	_, err = file.WriteAt(content[offset:offset+1], int64(offset))
	harness.Check(t, errors.Join(err, file.Close()))
	return string(content)
}

func waitUntilReplaced(t *testing.T, path, damaged string) {
	harness.WaitUntil(t, path+" is replaced", func() error {
		if content, _ := os.ReadFile(path); string(content) == damaged {
			return errors.New("it is still damaged")
		}
		return nil
	})
}

// listStoredFiles returns the files of a replica that match pattern, in order. There is at least one.
func listStoredFiles(t *testing.T, cluster *harness.Cluster, number int, pattern string) []string {
	paths, _ := filepath.Glob(cluster.Path(devcluster.ReplicaName(number), pattern))
	if len(paths) == 0 {
		t.Fatalf("r%d has no file %s", number, pattern)
	}
	return paths
}

// requireKnownFileKinds fails if a stopped replica stores a file that the test does not damage.
func requireKnownFileKinds(t *testing.T, cluster *harness.Cluster, number int) {
	for _, root := range []string{"data", "keys"} {
		harness.Check(t, fs.WalkDir(os.DirFS(cluster.Path(devcluster.ReplicaName(number))), root, func(path string, entry fs.DirEntry, err error) error {
			// Only a replica that has lost entries has the peak size, in the format of keys/log-size.
			if err == nil && !entry.IsDir() && path != "keys/peak-log-size" && !slices.ContainsFunc(fileKinds, func(kind fileKind) bool {
				matches, _ := filepath.Match(kind.pattern, path)
				return matches
			}) {
				t.Errorf("fileKinds lacks %s", path)
			}
			return err
		}))
	}
}

func TestFlippedBitInEachStoredFileIsRepaired(t *testing.T) {
	t.Parallel()
	// The short retention prunes early. The long one then keeps the replay start where it is, so that
	// only a repair can replace it.
	const retention = 10 * time.Second
	cluster := harness.StartCluster(t, devcluster.Options{CertificateLifetime: retention, GenesisArguments: []string{"--retention", retention.String()}})
	growLog(cluster)
	harness.WaitUntil(t, "every replica has pruned", func() error {
		for number := 1; number <= devcluster.ReplicaCount; number++ {
			if strings.TrimSpace(fetchBody(t, cluster.LogURL(number)+"/first-index")) == "0" {
				return fmt.Errorf("r%d has not", number)
			}
		}
		return nil
	})
	cluster.RunSeptet("parameters", "set", "--retention", "90d", "--cert-lifetime", "6h").Expect(0)
	growLog(cluster)
	// The audit verifies every retained entry, and that the log extends this receipt's head.
	receiptPath := filepath.Join(cluster.IssueCertificate("billing", "before"), "receipt.tlog-proof")
	requireAudit := func(number int, damagedPath string) {
		harness.WaitUntil(t, "the replica serves a replay start and the log after damage to "+damagedPath, func() error {
			return runReader(t, cluster, cluster.LogURL(number), "audit", "--once", "--dir", t.TempDir(), "--head", receiptPath).Match(0, "verified: entries", receiptPath)
		})
	}

	firstTile := fetchBody(t, cluster.LogURL(7)+"/tile/0/000")
	if len(firstTile) != 256*32 {
		t.Fatalf("the first hash tile has %d bytes, expected 256 hashes", len(firstTile))
	}

	// A running replica finds a damaged replay start by itself.
	scrubbedPath := listStoredFiles(t, cluster, 7, "data/snapshots/0*")[0]
	scrubbedContent := flipBit(t, scrubbedPath, -1)

	for i, kind := range fileKinds {
		number := 1 + i%6
		if kind.pattern == "keys/chain" { // Only a rotation creates the file.
			rotateKey(cluster, number)
			harness.WaitUntil(t, "the replica has copied the chain", func() error {
				_, err := os.Stat(cluster.Path(devcluster.ReplicaName(number), kind.pattern))
				return err
			})
		}
		harness.Check(t, cluster.Replica(number).Stop())
		requireKnownFileKinds(t, cluster, number)
		paths := listStoredFiles(t, cluster, number, kind.pattern)
		if !strings.Contains(kind.pattern, "snapshots") {
			paths = paths[:1]
		}
		var damaged []string
		for _, path := range paths {
			offset := kind.offset
			if strings.Contains(path, "entries") {
				offset = len(harness.ReadFile(t, path)) - offset // the start of the file is pruned
			}
			damaged = append(damaged, flipBit(t, path, offset))
		}
		cluster.StartReplicas(number)
		waitUntilAllServe(cluster)
		if served := fetchBody(t, cluster.LogURL(number)+"/snapshot"); strings.HasPrefix(damaged[0], served) {
			t.Fatalf("r%d serves the damaged %s", number, paths[0])
		}
		requireAudit(number, paths[0])
		if kind.pattern == "data/served-head" {
			fetchBody(t, cluster.LogURL(number)+"/checkpoint") // Only this read writes the file, and an audit does not make it.
		}
		for i, path := range paths {
			waitUntilReplaced(t, path, damaged[i])
		}
		// The damaged hashes are those of pruned entries, which an audit need not read.
		harness.WaitUntil(t, "the replica serves the first hash tile after damage to "+paths[0], func() error {
			if served := fetchBody(t, cluster.LogURL(number)+"/tile/0/000"); served != firstTile {
				return fmt.Errorf("its %d bytes differ from the tile before the damage", len(served))
			}
			return nil
		})
	}
	waitUntilReplaced(t, scrubbedPath, scrubbedContent)
	requireAudit(7, scrubbedPath)
	for _, number := range []int{4, 7} {
		if log := harness.ReadFile(t, cluster.Path(devcluster.ReplicaName(number), "replica.log")); !strings.Contains(log, "stored a peer's snapshot") {
			t.Errorf("r%d has replaced its damaged replay start without a peer", number)
		}
	}
	cluster.IssueCertificate("billing", "after")
}
