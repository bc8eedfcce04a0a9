package dataloss

import (
	"errors"
	"os"
	"os/exec"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/test/harness"
	"github.com/lomafreight/septet/test/scenario"
)

// requireCleanStop waits until a replica exits by itself with code 1, and returns its last line.
func requireCleanStop(t *testing.T, cluster *scenario.Cluster, number int) string {
	t.Helper()
	process := cluster.Replica(number)
	harness.WaitUntil(t, "the replica stops", func() error {
		if process.Running() {
			return errors.New("it is running")
		}
		return nil
	})
	if exit, exited := errors.AsType[*exec.ExitError](process.Wait()); !exited || exit.ExitCode() != 1 {
		t.Fatalf("r%d ended with %v, expected exit code 1", number, process.Wait())
	}
	cluster.WaitForProgress(10)
	return process.ReadLogTail(1)
}

func requireNoLoss(t *testing.T, cluster *scenario.Cluster, number int) {
	t.Helper()
	cluster.WaitUntilHealthy(scenario.AllReplicas...)
	if cluster.CountLogLines(number, lossMessage) > 0 {
		t.Errorf("r%d took a failed write for a loss of data", number)
	}
}

func TestFullDiskLeavesReadsAndFailedSyncStopsTheReplica(t *testing.T) {
	cluster := scenario.StartCluster(t, scenario.Options{})
	runbook := cluster.OpenRunbook("disk-error")
	checkFullDisk(t, cluster, runbook)
	checkFailedSync(t, cluster, runbook)
	cluster.Verify()
}

func checkFullDisk(t *testing.T, cluster *scenario.Cluster, runbook *scenario.Runbook) {
	leader := cluster.GetLeader()
	// The limit cuts a write short, as a full disk does. It leaves room for the replica's last lines.
	output, err := os.Stat(cluster.Replica(leader).LogPath)
	harness.Check(t, err)
	setFileSizeLimit(t, cluster, leader, uint64(output.Size())+64<<10)
	waitUntilReadOnly(cluster, leader)
	cluster.WaitForProgress(10)
	runbook.WaitForOutput("full")
	cluster.CheckReceipts(leader, nil)

	setFileSizeLimit(t, cluster, leader, unix.RLIM_INFINITY)
	requireNoLoss(t, cluster, leader)
}

func requireStrace(t *testing.T) {
	t.Helper()
	harness.RequirePrograms(t, "strace")
	if output, err := exec.Command("strace", "-D", "-o", os.DevNull, "true").CombinedOutput(); err != nil {
		testutil.SkipForMissingRequirement(t, "strace cannot trace a child here: "+err.Error()+": "+string(output))
	}
}

// restartWithFailingSync fails only the 20th sync of a thread, so a replica that retried would continue.
func restartWithFailingSync(t *testing.T, cluster *scenario.Cluster, number int, errorName string) {
	t.Helper()
	harness.Check(t, cluster.Replica(number).Stop())
	_, err := cluster.StartReplicaProgram(number, "strace", "-D", "-f", "--seccomp-bpf", "-o", os.DevNull,
		"-e", "trace=fsync,fdatasync", "-e", "inject=fsync,fdatasync:when=20:error="+errorName,
		cluster.Executable, "replica", "run", "--config", cluster.ReplicaPath(number, "replica.toml"))
	harness.Check(t, err)
}

func checkFailedSync(t *testing.T, cluster *scenario.Cluster, runbook *scenario.Runbook) {
	const faultTarget, readOnlyMessage = 3, "serving only reads"
	requireStrace(t)
	restartWithFailingSync(t, cluster, faultTarget, "EIO")
	harness.Check(t, runbook.MatchOutput("failed", requireCleanStop(t, cluster, faultTarget)))
	runbook.WaitForOutput("symptom")
	runbook.StartReplicas("start", faultTarget)
	requireNoLoss(t, cluster, faultTarget)

	initialCount := cluster.CountLogLines(faultTarget, readOnlyMessage)
	restartWithFailingSync(t, cluster, faultTarget, "ENOSPC")
	harness.WaitUntil(t, "the replica is read-only", func() error {
		if cluster.CountLogLines(faultTarget, readOnlyMessage) == initialCount {
			return errors.New("it has not logged that")
		}
		return nil
	})
	harness.Check(t, cluster.Replica(faultTarget).Stop())
	cluster.StartReplicas(faultTarget)
	requireNoLoss(t, cluster, faultTarget)
}
