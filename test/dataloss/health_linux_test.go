package dataloss

import (
	"os"
	"testing"

	"github.com/lomafreight/septet/test/harness"
	"github.com/lomafreight/septet/test/scenario"
)

func TestBlockedSyncAndDeletedWALLowerTheMargin(t *testing.T) {
	const blocked, deleted = 6, 7
	requireStrace(t)
	cluster := scenario.StartCluster(t, scenario.Options{})
	harness.Check(t, cluster.Replica(blocked).Stop())
	_, err := cluster.StartReplicaProgram(blocked, "strace", "-D", "-f", "--seccomp-bpf", "-o", os.DevNull,
		"-P", cluster.ReplicaPath(blocked, "data", "wal"), "-e", "trace=fdatasync", "-e", "inject=fdatasync:when=5+:delay_enter=8s",
		cluster.Executable, "replica", "run", "--config", cluster.ReplicaPath(blocked, "replica.toml"))
	harness.Check(t, err)
	harness.Check(t, os.Remove(cluster.ReplicaPath(deleted, "data", "wal")))

	harness.WaitUntil(t, "status reports both members", func() error {
		return cluster.RunSeptet("status").Match(0, "only 5 are healthy, so 0 more may fail", "r6: a write has been blocked", "r7: data/wal was deleted")
	})
	cluster.RunSeptet("replica", "safe-to-stop", "r6", "--timeout=0s").Expect(1, "NOT SAFE", "r7 would lose data in a restart")

	cluster.KillReplicas(blocked, deleted)
	cluster.StartReplicas(blocked, deleted)
	cluster.WaitUntilHealthy(scenario.AllReplicas...)
	cluster.Verify()
}
