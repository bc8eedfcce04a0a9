package dataloss

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/agent/credentials"
	"github.com/lomafreight/septet/test/harness"
	"github.com/lomafreight/septet/test/scenario"
)

const lossMessage = "data was lost"

func eraseData(t *testing.T, cluster *scenario.Cluster, numbers ...int) {
	t.Helper()
	cluster.KillReplicas(numbers...)
	for _, number := range numbers {
		harness.Check(t, os.RemoveAll(cluster.ReplicaPath(number, "data")))
	}
}

// requireRejoin calls start, and checks that each of the replicas notices its loss and votes again
// only with a new signing key.
func requireRejoin(t *testing.T, cluster *scenario.Cluster, start func(), numbers ...int) {
	t.Helper()
	oldKeys, lossCounts := map[int]string{}, map[int]int{}
	for _, number := range numbers {
		oldKeys[number], lossCounts[number] = string(cluster.ReadKeys(number).Signing), cluster.CountLogLines(number, lossMessage)
	}
	start()
	for _, number := range numbers {
		cluster.WaitForReplica(number, "serves", func(status *client.Status) bool { return status.WaitingFor == "" })
		if string(cluster.ReadKeys(number).Signing) == oldKeys[number] {
			t.Errorf("r%d serves with the signing key whose votes it has lost", number)
		}
		if cluster.CountLogLines(number, lossMessage) == lossCounts[number] {
			t.Errorf("r%d has not logged %q", number, lossMessage)
		}
	}
	cluster.WaitUntilHealthy(scenario.AllReplicas...)
}

func TestReplicasWithEmptyDataDirectoriesRejoin(t *testing.T) {
	cluster := scenario.StartCluster(t, scenario.Options{})
	runbook := cluster.OpenRunbook("lost-data")
	leader := cluster.GetLeader()
	lost := []int{leader, scenario.ListOthers(leader)[2]}
	cluster.KillReplicas(lost...)
	for _, number := range lost {
		runbook.Run("discard", "DIR="+cluster.ReplicaPath(number))
	}
	requireRejoin(t, cluster, func() { runbook.StartReplicas("start", lost...) }, lost...)
	runbook.WaitForOutput("log", "LOG="+cluster.ReplicaPath(leader, "replica.log"))
	runbook.WaitForOutput("result")

	// The two have kept their shares: without two others, nothing is signed unless they sign.
	stopped := scenario.ListOthers(lost...)[:2]
	cluster.KillReplicas(stopped...)
	cluster.WaitForProgress(20)
	cluster.StartReplicas(stopped...)
	cluster.Verify()
}

// waitForStoredHeads waits until a replica has stored heads that it collected after the call.
func waitForStoredHeads(t *testing.T, cluster *scenario.Cluster, number int) {
	t.Helper()
	path := filepath.Join(cluster.ReplicaPath(number, "data"), "heads")
	for range 2 { // the first write may have begun already
		previous := harness.ReadFile(t, path)
		harness.WaitUntil(t, path+" changes", func() error {
			if harness.ReadFile(t, path) == previous {
				return errors.New("it is unchanged")
			}
			return nil
		})
	}
}

func TestReplicaWithARolledBackDataDirectoryRejoins(t *testing.T) {
	const faultTarget = 4
	cluster := scenario.StartCluster(t, scenario.Options{})
	restore := cluster.BackUp(faultTarget, "data")
	cluster.WaitUntilHealthy(scenario.AllReplicas...)
	cluster.WaitForProgress(20)
	cluster.KillReplicas(faultTarget)
	restore()
	requireRejoin(t, cluster, func() { cluster.StartReplicas(faultTarget) }, faultTarget)

	// The peers still prove the rollback after they have restarted themselves.
	restore = cluster.BackUp(faultTarget, "data")
	cluster.WaitUntilHealthy(scenario.AllReplicas...)
	cluster.WaitForProgress(20)
	waitForStoredHeads(t, cluster, 1)
	cluster.BeginOutage()
	cluster.KillReplicas()
	restore()
	cluster.WaitForExpiry()
	requireRejoin(t, cluster, func() { cluster.StartReplicas() }, faultTarget)
	cluster.Verify()
}

func TestReplicaRejoinsThroughASnapshotDespiteLyingSources(t *testing.T) {
	const faultTarget = 7
	cluster := scenario.StartCluster(t, scenario.Options{GenesisArguments: []string{"--retention=" + scenario.Lifetime.String()}, LoadPause: 100 * time.Millisecond})
	liars := map[int]string{1: "forge-transfers", 2: "stall-transfers"}
	cluster.ConvertToLiars(1, 2)
	for number, behaviour := range liars {
		cluster.SetBehaviours(number, behaviour)
	}
	for _, number := range scenario.AllReplicas {
		harness.WaitUntil(t, "the first entries are pruned", func() error {
			response, err := http.Get(cluster.LogURL(number) + "/tile/entries/000")
			if err != nil {
				return err
			}
			defer response.Body.Close()
			if response.StatusCode != http.StatusGone {
				return fmt.Errorf("r%d answers %s", number, response.Status)
			}
			return nil
		})
	}
	// The target chooses its sources, so it loses its data until it has tried each liar.
	for lossCount := 1; cluster.CountLogLines(faultTarget, `source_ids="[1 2`) == 0; lossCount++ {
		if lossCount > 10 {
			t.Fatalf("the liars were not both sources in %d transfers", lossCount-1)
		}
		eraseData(t, cluster, faultTarget)
		requireRejoin(t, cluster, func() { cluster.StartReplicas(faultTarget) }, faultTarget)
		if installed := cluster.CountLogLines(faultTarget, "installed a snapshot"); installed < lossCount {
			t.Fatalf("%d snapshots were installed after %d losses", installed, lossCount)
		}
	}
	t.Logf("%d transfers were started", cluster.CountLogLines(faultTarget, "fetching a snapshot"))
	for number, behaviour := range liars {
		cluster.WaitForLie(number, behaviour)
	}

	// The transferred state is right: without the liars, no head has a quorum unless the target agrees.
	cluster.KillReplicas(1, 2)
	cluster.WaitForProgress(20)
	cluster.StartReplicas(1, 2)
	cluster.VerifyPruned()
}

func TestAdminsRecoverFromThreeLostDataDirectories(t *testing.T) {
	cluster := scenario.StartCluster(t, scenario.Options{})
	runbook := cluster.OpenRunbook("recovery")
	issued := cluster.IssueCertificate("billing", "before")
	lost := []int{1, 4, 6}
	cluster.BeginOutage()
	eraseData(t, cluster, lost...)
	cluster.StartReplicas(lost...)
	runbook.WaitForOutput("symptom")

	// The cluster stays halted, here until every certificate has expired.
	size := cluster.GetStatus().Size
	cluster.WaitForExpiry()
	if current := cluster.GetStatus().Size; current != size {
		t.Fatalf("four voters extended the log from size %d to %d", size, current)
	}
	runbook.Run("request", "RECEIPT="+filepath.Join(issued, credentials.ReceiptFile))
	runbook.Try("submit").Expect(3)
	harness.Check(t, runbook.MatchOutput("sign", runbook.Run("sign").Stdout))
	runbook.WaitForOutput("submit")
	runbook.Run("submit")
	cluster.EndOutage(scenario.AllReplicas...)
	runbook.WaitForOutput("result")
	for _, number := range lost {
		cluster.WaitForReplica(number, "is no learner", func(*client.Status) bool { return cluster.ReadKeys(number).Learner == nil })
	}
	cluster.Verify()
}
