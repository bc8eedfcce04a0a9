package operations

import (
	"net/http"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/cli/devcluster"
	"github.com/lomafreight/septet/internal/testing/sim"
	"github.com/lomafreight/septet/test/harness"
)

func TestRollingRestartFailsNoRequest(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{})
	load := cluster.StartLoad()
	load.WaitForProgress(10)
	// The gate alone paces the restarts. In this order the leader is usually the next to stop.
	for number := 1; number <= devcluster.ReplicaCount; number++ {
		settingsPath := cluster.Path(devcluster.ReplicaName(number), "replica.toml")
		cluster.RunSeptet("replica", "safe-to-stop", "--config", settingsPath, "--timeout", "100s").Expect(0, "6 healthy members would remain")
		harness.Check(t, cluster.Replica(number).Stop())
		requireFragments(t, cluster.Replica(number).ReadLogTail(1), "replica stopped")
		load.WaitForProgress(10)
		cluster.StartReplicas(number)
	}
	cluster.RunSeptet("replica", "safe-to-stop", "r1", "--timeout", "100s").Expect(0)
	for _, replica := range cluster.GetStatus().Replicas {
		if replica.Status != nil && replica.Status.LearnerMark != nil {
			t.Errorf("%s lost data in a clean shutdown", replica.Name)
		}
	}
	cluster.CheckReceipts(1, load.Stop())
}

func TestSafeToStopRefusesWithoutMargin(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{})
	check := func(timeout string, arguments ...string) harness.Result {
		return cluster.RunSeptet(append([]string{"replica", "safe-to-stop", "--timeout", timeout}, arguments...)...)
	}
	check("1s").Expect(2, "name the member")
	check("1s", "r9").Expect(5, `no member named "r9"`)
	check("100s", "R1", "r2", "--spare", "0").Expect(0, "safe to stop r1, r2")
	check("0s", "r1", "r2", "r3", "--spare", "0").Expect(1, "no quorum would remain")

	cluster.Replica(7).Pause()
	check("0s", "r1").Expect(1, "NOT SAFE", "r7 does not answer")
	check("100s", "r1", "--spare", "0").Expect(0)
	check("100s", "r7").Expect(0)
	cluster.KillReplicas(6)
	check("0s", "r1", "--spare", "0", "--json").Expect(1, `"safe":false`)

	cluster.KillReplicas(5, 7)
	harness.WaitUntil(t, "r1 is unready", func() error { return cluster.RunSeptet("status").Match(0, "r1, r2, r3, r4: waiting for a quorum") })
	live, ready := sendRequest(t, http.MethodGet, cluster.StatusURL(1)+"/livez"), sendRequest(t, http.MethodGet, cluster.StatusURL(1)+"/readyz")
	if live.statusCode != http.StatusOK || ready.statusCode != http.StatusServiceUnavailable {
		t.Errorf("without a quorum /livez and /readyz gave %d and %d, expected 200 and 503", live.statusCode, ready.statusCode)
	}
}

// A process that exits closes its connections, which ends its view. Time here is simulated.
func TestStoppedLeaderCostsNoTimeout(t *testing.T) {
	t.Parallel()
	const leaderTimeout = 100 * time.Millisecond // less than the leader monitor takes
	measureFailover := func(stop func(*sim.Replica)) time.Duration {
		cluster := sim.New(sim.Options{Seed: 1})
		_, err := cluster.Boot(200 * time.Millisecond)
		harness.Check(t, err)
		harness.Check(t, cluster.RunFor(time.Second))
		observer, start := cluster.Replicas[6].Node, cluster.Now()
		leader := observer.Status().Leader
		stop(cluster.Replicas[devcluster.ReplicaNumber(leader)-1])
		harness.Check(t, cluster.RunUntil(time.Minute, "another leader's batch commits", func() bool {
			proposer := observer.Chain().Latest().ByID(observer.CommittedView().Seal().Proposer)
			return proposer != nil && proposer.Name != leader
		}))
		return cluster.Now() - start
	}
	exited, silent := measureFailover((*sim.Replica).Crash), measureFailover(func(leader *sim.Replica) { leader.Pause(time.Minute) })
	t.Logf("simulated failover: %v after an exit, %v after a pause", exited, silent)
	if exited >= leaderTimeout || silent < leaderTimeout {
		t.Errorf("failover took %v after an exit and %v after a pause, expected only the second to reach %v", exited, silent, leaderTimeout)
	}
}
