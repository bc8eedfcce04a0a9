package renewal

import (
	"flag"
	"fmt"
	"maps"
	"regexp"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/cli/devcluster"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/test/harness"
	"github.com/lomafreight/septet/test/scenario"
)

// The default leaves CPU time for the other tests. The whole fleet, 160000, needs a large machine to itself.
var instanceCountFlag = flag.Int("instances", max(2_000, 500*min(runtime.NumCPU(), 32)), "`number` of requests in the backlog")

var renewalLatency = regexp.MustCompile(`renewed transport certificate.* latency=(\S+)`)

// countRecoveryConnections returns how many recovery connections each replica has ever opened.
func countRecoveryConnections(t *testing.T, cluster *scenario.Cluster) map[int]int64 {
	t.Helper()
	counts := map[int]int64{}
	for _, number := range scenario.AllReplicas {
		status, err := cluster.GetReplicaStatus(number)
		harness.Check(t, err)
		counts[number] = status.Recovery.Opened
		if counts[number] == 0 {
			t.Fatalf("%s counts no recovery connection, although every start opens one", status.Name)
		}
	}
	return counts
}

func requireNoRecoverySince(t *testing.T, cluster *scenario.Cluster, before map[int]int64) {
	t.Helper()
	if after := countRecoveryConnections(t, cluster); !maps.Equal(before, after) {
		t.Errorf("the counts of recovery connections rose from %v to %v", before, after)
	}
}

// countRenewals checks that each replica's certificate was logged before its predecessor expired,
// and returns the number of certificates by member name.
func countRenewals(t *testing.T, entries []schema.Entry) map[string]int {
	t.Helper()
	counts, renewalTimes := map[string]int{}, map[string]schema.Timestamp{}
	var batchTime schema.Timestamp
	// A batch's seal follows its entries, so the log is read backwards.
	for index := len(entries) - 1; index >= 0; index-- {
		switch entry := entries[index].(type) {
		case *schema.Seal:
			batchTime = entry.Time
		case *schema.CertificateEntry:
			if renewal, isRenewal := entry.Request.Operation.(*schema.RenewTransport); isRenewal {
				if successorTime, isRenewed := renewalTimes[renewal.Member]; isRenewed && successorTime >= entry.NotAfter {
					t.Errorf("certificate %d of %s expired at %v and was renewed at %v", index, renewal.Member, entry.NotAfter.Time(), successorTime.Time())
				}
				counts[renewal.Member]++
				renewalTimes[renewal.Member] = batchTime
			}
		}
	}
	return counts
}

func TestClusterRenewsItselfThroughTwentyLifetimes(t *testing.T) {
	lifetimeCount := 20
	if testing.Short() {
		lifetimeCount = 3
	}
	cluster := scenario.StartCluster(t, scenario.Options{BypassSlots: true})
	runbook, before := cluster.OpenRunbook("renewal"), countRecoveryConnections(t, cluster)
	start := time.Now()
	for index := range lifetimeCount {
		cluster.WaitForProgress(1)
		time.Sleep(time.Until(start.Add(time.Duration(index+1) * cluster.CertificateLifetime)))
	}
	runbook.WaitForOutput("status")
	runbook.WaitForOutput("accepted", "LOG="+cluster.ReplicaPath(1, "replica.log"))
	requireNoRecoverySince(t, cluster, before)
	counts := countRenewals(t, cluster.Verify())
	for _, number := range scenario.AllReplicas {
		if name := devcluster.ReplicaName(number); counts[name] <= lifetimeCount {
			t.Errorf("%s had %d certificates in %d lifetimes", name, counts[name], lifetimeCount)
		}
	}
}

func TestReplicasRenewAheadOfABacklog(t *testing.T) {
	instanceCount := *instanceCountFlag
	// The storm saturates what it shares, so on a small machine it takes every slot.
	cluster := scenario.StartCluster(t, scenario.Options{SlotCount: min(harness.SlotCount, max(4, runtime.NumCPU()/8))})
	before := countRecoveryConnections(t, cluster)

	// Storms follow each other until each replica has renewed between two samples with a backlog.
	overtaken := map[int]bool{}
	for deadline := time.Now().Add(2 * harness.Timeout); len(overtaken) < devcluster.ReplicaCount && !t.Failed(); {
		if time.Now().After(deadline) {
			t.Fatalf("only replicas %v renewed during a backlog", overtaken)
		}
		// With no more processors than one replica, the storm would send no faster than the cluster drains.
		storm := harness.StartProcess(t, cluster.Path("storm.log"), "env", "-u", "GOMAXPROCS", harness.BuildProgram(t, "septet-fleet"), "storm",
			"--config", cluster.HostConfigPath(), "--instances", fmt.Sprint(instanceCount), "--hosts", fmt.Sprint(instanceCount/160), "--timeout", "5m")
		var previous map[int]time.Time
		for ; storm.Running(); time.Sleep(50 * time.Millisecond) {
			expiries, backlog := sampleReplicas(t, cluster)
			if backlog < instanceCount/10 {
				expiries = nil
			}
			for number, expiry := range expiries {
				if previous != nil && expiry.After(previous[number]) {
					overtaken[number] = true
					latencies := renewalLatency.FindAllStringSubmatch(harness.ReadFile(t, cluster.Replica(number).LogPath), -1)
					t.Logf("r%d renewed in %s behind %d requests", number, latencies[len(latencies)-1][1], backlog)
				}
			}
			previous = expiries
		}
		harness.Check(t, storm.Wait())
		t.Log(storm.ReadLogTail(3))
	}
	requireNoRecoverySince(t, cluster, before)
	countRenewals(t, cluster.Verify())
}

// sampleReplicas returns the expiry of each replica's certificate, and the total of queued requests.
func sampleReplicas(t *testing.T, cluster *scenario.Cluster) (expiries map[int]time.Time, backlog int) {
	t.Helper()
	expiries = map[int]time.Time{}
	for _, number := range scenario.AllReplicas {
		status, err := cluster.GetReplicaStatus(number)
		harness.Check(t, err)
		expiries[number] = status.CertificateExpiry
		backlog += status.QueuedRequests
	}
	return expiries, backlog
}

func TestReplicasRenewUnderACensoringLeader(t *testing.T) {
	cluster := scenario.StartCluster(t, scenario.Options{})
	// Every replica can lie, since a restart moves the leadership. The leader and its successor do.
	cluster.ConvertToLiars(scenario.AllReplicas...)
	before := countRecoveryConnections(t, cluster)
	var censors []int
	harness.WaitUntil(t, "a leader censors a renewal", func() error {
		if slices.ContainsFunc(censors, func(number int) bool { return cluster.HasLied(number, "censor-renewals") }) {
			return nil
		}
		// A loaded machine can replace a leader before any renewal is due.
		if leader := cluster.GetLeader(); !slices.Contains(censors, leader) {
			censors = []int{leader, leader%devcluster.ReplicaCount + 1}
			for _, number := range scenario.ListOthers(censors...) {
				cluster.SetBehaviours(number)
			}
			for _, number := range censors {
				cluster.SetBehaviours(number, "censor-renewals")
			}
		}
		return fmt.Errorf("replicas %v have not lied", censors)
	})
	horizon := time.Now().Add(cluster.CertificateLifetime + time.Second)
	for _, number := range scenario.AllReplicas {
		cluster.WaitForReplica(number, "has renewed under censorship", func(status *client.Status) bool { return status.CertificateExpiry.After(horizon) })
	}
	if current := cluster.GetLeader(); slices.Contains(censors, current) {
		t.Errorf("the censor r%d leads", current)
	}
	requireNoRecoverySince(t, cluster, before)
	countRenewals(t, cluster.Verify())
}
