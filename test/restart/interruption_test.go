package restart

import (
	"testing"
	"time"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/cli/devcluster"
	"github.com/lomafreight/septet/test/harness"
	"github.com/lomafreight/septet/test/scenario"
)

// pollFast is WaitUntil for a state that lasts for milliseconds.
func pollFast(t *testing.T, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(harness.Timeout); !condition(); time.Sleep(200 * time.Microsecond) {
		if time.Now().After(deadline) {
			t.Fatalf("waited %v until %s", harness.Timeout, description)
		}
	}
}

// startSeptet starts a command whose result the test does not need, since the cluster fails under it.
func startSeptet(t *testing.T, cluster *scenario.Cluster, arguments ...string) {
	harness.StartProcess(t, cluster.Path("command.log"), cluster.Executable, append(arguments, "--config", cluster.HostConfigPath(), "--timeout=2m")...)
}

func TestPowerFailsDuringABatchAndAViewChange(t *testing.T) {
	// Without a pause, a batch is always in flight.
	cluster := scenario.StartCluster(t, scenario.Options{LoadPause: time.Nanosecond})
	cutPower(cluster)
	restorePower(t, cluster)

	// Four replicas leave the view of a dead leader, and cannot complete the next.
	leader := cluster.GetLeader()
	dead := []int{leader, (leader+2)%devcluster.ReplicaCount + 1, (leader+3)%devcluster.ReplicaCount + 1}
	survivor := scenario.ListOthers(dead...)[0]
	before, err := cluster.GetReplicaStatus(survivor)
	harness.Check(t, err)
	cluster.BeginOutage()
	cluster.KillReplicas(dead...)
	cluster.WaitForReplica(survivor, "has left the view", func(status *client.Status) bool { return status.View > before.View })
	cutPower(cluster)
	restorePower(t, cluster)
	cluster.Verify()
}

func TestPowerFailsDuringARotationAndAResharing(t *testing.T) {
	const observed = 4
	cluster := scenario.StartCluster(t, scenario.Options{})

	// The new key is durable and its request is in flight.
	oldKey := cluster.ReadKeys(observed).Signing
	startSeptet(t, cluster, "member", "rotate", devcluster.ReplicaName(observed))
	pollFast(t, "the new key is stored", func() bool {
		keys := cluster.ReadKeys(observed)
		return keys.Next != nil || !keys.Signing.Equal(oldKey)
	})
	cutPower(cluster)
	restorePower(t, cluster)
	cluster.WaitForReplica(observed, "completes its rotation", func(*client.Status) bool { return !cluster.ReadKeys(observed).Signing.Equal(oldKey) })
	cluster.WaitUntilHealthy(scenario.AllReplicas...)

	// A resharing writes the key directory twice before it activates: decryption keys, then the share.
	for writeCount := 1; writeCount <= 2; writeCount++ {
		before, err := cluster.GetReplicaStatus(observed)
		harness.Check(t, err)
		secretsPath := cluster.ReplicaPath(observed, "keys", "secrets")
		secrets := harness.ReadFile(t, secretsPath)
		startSeptet(t, cluster, "shares", "refresh")
		for range writeCount {
			pollFast(t, "the key directory is written", func() bool {
				previous := secrets
				secrets = harness.ReadFile(t, secretsPath)
				return secrets != previous
			})
		}
		cutPower(cluster)
		restorePower(t, cluster)
		for _, number := range scenario.AllReplicas {
			cluster.WaitForReplica(number, "activates the new sharing", func(status *client.Status) bool { return status.Sharing > before.Sharing })
		}
	}
	cluster.Verify()
}
