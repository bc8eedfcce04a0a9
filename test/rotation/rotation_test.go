package rotation

import (
	"bytes"
	"testing"
	"time"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/cli/devcluster"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/test/harness"
	"github.com/lomafreight/septet/test/scenario"
)

var shortSchedule = []string{"--key-rotation-interval=10s", "--share-refresh-interval=10s"}

// waitForRotations waits until each of the replicas has another signing key than it has now.
func waitForRotations(cluster *scenario.Cluster, numbers ...int) {
	oldKeys := map[int]schema.PublicKey{}
	for _, number := range numbers {
		oldKeys[number] = schema.PublicKeyOf(cluster.ReadKeys(number).Signing)
	}
	for _, number := range numbers {
		cluster.WaitForReplica(number, "rotates its signing key", func(*client.Status) bool {
			return schema.PublicKeyOf(cluster.ReadKeys(number).Signing) != oldKeys[number]
		})
	}
}

func getSharing(t *testing.T, cluster *scenario.Cluster) uint64 {
	t.Helper()
	status, err := cluster.GetReplicaStatus(1)
	harness.Check(t, err)
	return status.Sharing
}

func waitForSharingAfter(cluster *scenario.Cluster, previous uint64) {
	for _, number := range scenario.AllReplicas {
		cluster.WaitForReplica(number, "activates a new sharing", func(status *client.Status) bool { return status.Sharing > previous })
	}
}

// stopSchedule lets a test end in a steady state.
func stopSchedule(cluster *scenario.Cluster) {
	cluster.RunSeptet("parameters", "set", "--key-rotation-interval=7d", "--share-refresh-interval=7d", "--timeout=2m").Expect(0)
}

func TestKeysAndSharesRotateOnSchedule(t *testing.T) {
	cluster := scenario.StartCluster(t, scenario.Options{GenesisArguments: shortSchedule})
	for range 3 {
		sharing := getSharing(t, cluster)
		waitForRotations(cluster, scenario.AllReplicas...)
		waitForSharingAfter(cluster, sharing)
	}
	stopSchedule(cluster)
	cluster.Verify()
}

func TestAdminsRotateAKeyAndRefreshTheShares(t *testing.T) {
	cluster := scenario.StartCluster(t, scenario.Options{})
	runbook := cluster.OpenRunbook("rotation")
	issued := cluster.IssueCertificate("billing", "before")

	leader := cluster.GetLeader()
	name, oldKeys := devcluster.ReplicaName(leader), cluster.ReadKeys(leader)
	runbook.Run("rotate", "MEMBER="+name)
	runbook.WaitForOutput("rotated")
	cluster.WaitForReplica(leader, "has erased the old key", func(*client.Status) bool {
		return !bytes.Contains([]byte(harness.ReadFile(t, cluster.ReplicaPath(leader, "keys", "secrets"))), oldKeys.Signing.Seed())
	})
	cluster.WaitUntilHealthy(scenario.AllReplicas...)
	newKey := client.GenerateSigningKey()
	_, err := cluster.OpenClient().Execute(harness.NewContext(t), &schema.RotateSigningKey{NewKey: schema.PublicKeyOf(newKey)}, oldKeys.Signing, newKey)
	if !client.IsRejected(err, schema.Unauthorized) {
		t.Errorf("a rotation signed by the retired key gave %v, expected a rejection as unauthorized", err)
	}

	// The old shares serve while a resharing waits for a member.
	sharing := getSharing(t, cluster)
	cluster.KillReplicas(7)
	runbook.Run("refresh")
	runbook.WaitForOutput("waiting")
	cluster.WaitForProgress(10)
	cluster.StartReplicas(7)
	waitForSharingAfter(cluster, sharing)
	if bytes.Equal(wire.Marshal(&cluster.ReadKeys(leader).Threshold), wire.Marshal(&oldKeys.Threshold)) {
		t.Errorf("%s has the same shares after a resharing", name)
	}

	runbook.Run("schedule")
	runbook.WaitForOutput("parameters")
	runbook.WaitForOutput("verify", "CREDENTIALS="+issued)
	cluster.Verify()
}

func TestReplicaAndAgentSleepThroughEveryRotation(t *testing.T) {
	const offline = 5
	cluster := scenario.StartCluster(t, scenario.Options{GenesisArguments: shortSchedule})
	for _, sleep := range []struct {
		begin, end func()
	}{
		{
			begin: func() { cluster.KillReplicas(offline); cluster.Agent().Kill() },
			end:   func() { cluster.StartReplicas(offline); cluster.StartReadyAgent() },
		},
		{
			begin: func() { cluster.Replica(offline).Pause(); cluster.Agent().Pause() },
			end:   func() { cluster.Replica(offline).Resume(); cluster.Agent().Resume() },
		},
	} {
		cluster.Tolerate(scenario.AgentLookup, scenario.AgentEndpoint, scenario.AgentCertificate)
		sleep.begin()
		waitForRotations(cluster, scenario.ListOthers(offline)...)
		waitForRotations(cluster, scenario.ListOthers(offline)...)
		sharing := getSharing(t, cluster)
		start := time.Now()
		sleep.end()
		cluster.EndOutage(scenario.AllReplicas...)
		t.Logf("healthy %v after the return", time.Since(start).Round(time.Millisecond))
		// The resharing that was due has waited for the offline replica.
		waitForSharingAfter(cluster, sharing)
	}
	stopSchedule(cluster)
	cluster.Verify()
}
