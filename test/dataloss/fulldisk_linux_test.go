package dataloss

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/cli/devcluster"
	"github.com/lomafreight/septet/internal/log/logstore"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/test/harness"
	"github.com/lomafreight/septet/test/scenario"
)

// setFileSizeLimit stands in for a quota on both directories. A limit of 0 fails every write, even one in place.
func setFileSizeLimit(t *testing.T, cluster *scenario.Cluster, number int, limit uint64) {
	t.Helper()
	harness.Check(t, unix.Prlimit(cluster.Replica(number).PID(), unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: limit, Max: unix.RLIM_INFINITY}, nil))
}

func waitUntilReadOnly(cluster *scenario.Cluster, number int) *client.Status {
	return cluster.WaitForReplica(number, "is read-only and names the cause", func(status *client.Status) bool {
		return status.Phase == protocol.PhaseReadOnly && strings.Contains(status.WaitingFor, unix.EFBIG.Error())
	})
}

// restartWithoutSpace kills a replica, and starts it with a file size limit of 0.
func restartWithoutSpace(t *testing.T, cluster *scenario.Cluster, number int) {
	t.Helper()
	cluster.KillReplicas(number)
	_, err := cluster.StartReplicaProgram(number, "prlimit", "--fsize=0:unlimited", cluster.Executable, "replica", "run", "--config", cluster.ReplicaPath(number, "replica.toml"))
	harness.Check(t, err)
}

func TestStartOnAFullDiskNeedsNoWrite(t *testing.T) {
	const fullNumber = 3
	harness.RequirePrograms(t, "prlimit")
	cluster := scenario.StartCluster(t, scenario.Options{})
	cluster.KillReplicas(fullNumber)
	restoreData := cluster.BackUp(fullNumber, "data")
	cluster.StartReplicas(fullNumber)
	cluster.RunSeptet("member", "rotate", "r5").Expect(0)
	epoch := cluster.WaitForReplica(fullNumber, "enters the next epoch", func(status *client.Status) bool { return status.Epoch > 1 }).Epoch

	// The start must mark the replica as a learner, replace the WAL, and copy the chain from the key directory.
	cluster.KillReplicas(fullNumber)
	restoreData()
	for range 2 {
		restartWithoutSpace(t, cluster, fullNumber)
		if status := waitUntilReadOnly(cluster, fullNumber); status.Epoch < epoch || status.Size == 0 {
			t.Errorf("the replica has epoch %d and size %d, expected epoch %d and its log", status.Epoch, status.Size, epoch)
		}
		cluster.ReadLog(fullNumber, 1)
	}
	setFileSizeLimit(t, cluster, fullNumber, unix.RLIM_INFINITY)
	cluster.WaitUntilHealthy(scenario.AllReplicas...)
	cluster.Verify()
}

func TestFullDisksServeEveryReadThatNeedsNoQuorum(t *testing.T) {
	harness.RequirePrograms(t, "prlimit")
	cluster := scenario.StartCluster(t, scenario.Options{CertificateLifetime: time.Hour})
	cluster.IssueCertificate("web", "w1", "--address", "10.0.0.1:80")
	head, err := cluster.OpenClient().GetHead(t.Context())
	harness.Check(t, err)
	for _, number := range scenario.AllReplicas {
		cluster.ReadLog(number, head.Size) // A replica stores the checkpoint that it serves.
		harness.WaitUntil(t, "the CRL is stored", func() error {
			_, err := os.Stat(cluster.ReplicaPath(number, "data", "publication"))
			return err
		})
	}
	checkReads := func() {
		for _, number := range scenario.AllReplicas {
			waitUntilReadOnly(cluster, number)
		}
		cluster.RunSeptet("name", "lookup", "web", "--allow-stale", "--timeout", "20s").Expect(0, "10.0.0.1")
		cluster.RunSeptet("crl", "--allow-stale", "--timeout", "20s").Expect(0, "X509 CRL")
		cluster.RunSeptet("fleet", "--timeout", "1m").Expect(0)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		reader := cluster.OpenClient()
		_, checkpointErr := reader.GetCheckpoint(ctx)
		_, _, receiptErr := reader.GetReceipt(ctx, 1)
		harness.Check(t, errors.Join(checkpointErr, receiptErr))
		cluster.RunSeptet("name", "lookup", "web", "--timeout", "1s").Expect(4)
	}

	cluster.BeginOutage()
	for _, number := range scenario.AllReplicas {
		setFileSizeLimit(t, cluster, number, 0)
	}
	checkReads()
	for _, number := range scenario.AllReplicas {
		restartWithoutSpace(t, cluster, number)
	}
	checkReads()
	for _, number := range scenario.AllReplicas {
		setFileSizeLimit(t, cluster, number, unix.RLIM_INFINITY)
	}
	cluster.EndOutage(scenario.AllReplicas...)
	cluster.Verify()
}

// The other members restore a mirror, and give up the entries that only the read-only replica holds.
func TestReadOnlyReplicaStopsServingADroppedBranch(t *testing.T) {
	const fullNumber = 7
	t.Parallel()
	cluster, mirrorPath := harness.StartCluster(t, devcluster.Options{}), t.TempDir()
	cluster.RunSeptet("log", "mirror", mirrorPath, "--log", cluster.LogURL(1)).Expect(0)
	cluster.IssueCertificate("billing", "lost")
	waitForOutput(t, cluster, "verified", "audit", "--once", "--dir", t.TempDir(), "--log", cluster.LogURL(fullNumber))
	process := cluster.Replica(fullNumber)
	harness.Check(t, unix.Prlimit(process.PID(), unix.RLIMIT_FSIZE, &unix.Rlimit{Max: unix.RLIM_INFINITY}, nil))
	cluster.IssueCertificate("billing", "unwritten")
	waitForOutput(t, cluster, "read-only", "status")

	restoreReplicas(t, cluster, mirrorPath, scenario.ListOthers(fullNumber)...)
	cluster.RunSeptet("recover", "--accept-loss", "--abandon", "r7", timeoutFlag).Expect(0, "LOSE the entries")
	harness.WaitUntil(t, "the read-only replica exits", func() error {
		if process.Running() {
			return errors.New("it is running")
		}
		return nil
	})

	// The limit has also cut off its last log line. A start with space finds the same entries.
	cluster.StartReplicas(fullNumber)
	harness.WaitUntil(t, "the replica names the dropped entries", func() error {
		if line := cluster.Replica(fullNumber).ReadLogTail(1); !strings.Contains(line, "it holds the dropped entries") {
			return fmt.Errorf("its last line is %q", line)
		}
		return nil
	})
}

func TestReadOnlyReplicaPrunesWhatTheMembersHavePruned(t *testing.T) {
	const fullNumber, belowMinFreeSpace = 3, 8 << 20
	retention := max(*scenario.Lifetime, 40*time.Second)
	cluster := scenario.StartCluster(t, scenario.Options{GenesisArguments: []string{"--retention=" + retention.String()}, LoadPause: 100 * time.Millisecond})
	cluster.WaitForReplica(fullNumber, "has a snapshot after two bundles", func(status *client.Status) bool {
		paths, _ := filepath.Glob(cluster.ReplicaPath(fullNumber, "data", "snapshots", "*-*")) // The pattern is valid.
		return slices.ContainsFunc(paths, func(path string) bool {
			var size int64
			_, err := fmt.Sscanf(filepath.Base(path), "%d-", &size)
			return err == nil && size >= status.FirstIndex+2*logstore.TileWidth
		})
	})
	setFileSizeLimit(t, cluster, fullNumber, 0)
	firstIndex := waitUntilReadOnly(cluster, fullNumber).FirstIndex
	setFileSizeLimit(t, cluster, fullNumber, belowMinFreeSpace)
	cluster.RunSeptet("member", "rotate", "r5").Expect(0)
	cluster.WaitForReplica(fullNumber, "prunes", func(status *client.Status) bool { return status.FirstIndex > firstIndex })
	setFileSizeLimit(t, cluster, fullNumber, unix.RLIM_INFINITY)
	requireNoLoss(t, cluster, fullNumber)
	cluster.VerifyPruned()
}
