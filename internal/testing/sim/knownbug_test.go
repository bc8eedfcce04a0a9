package sim

import (
	"bytes"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/consensus/pbft"
	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/internal/state/nametrie"
	"github.com/lomafreight/septet/schema"
)

// These tests are expected failures: each passes only while its bug shows.

const bugIsFixed = "so the bug is fixed: invert this test, and remove the known issue"

// All WALs are lost, and one log holds an executed batch. A recovery without a loss should keep it.
// See journal/recovery-without-silent-loss.md.
func TestKnownBugRecoveryDropsABatchThatNoWALHolds(t *testing.T) {
	cluster, workload := bootIdleCluster(t, state.MaxStateVersion)
	holder, kept := cluster.Replicas[0], slices.Clone(cluster.Entries())
	dropMessages(cluster, func(to *Replica, _ peermsg.Message, inner pbft.Message) bool {
		return to != holder && isCommitMessage(inner)
	})
	workload.FloodRegistrations(holder, 1)
	require(t, cluster.RunFor(100*time.Millisecond))
	executed := cluster.Entries()[len(kept)]
	crashAll(cluster.Replicas...)
	cluster.Network.Intercept = nil
	for _, replica := range cluster.Replicas {
		require(t, replica.Data.Remove("wal"))
		replica.hasLostData, replica.cosignedSize = true, 0
	}
	resetChecker(cluster, kept)
	startAll(cluster.Replicas...)
	holder.process.checkedSize = math.MaxInt64 // its log is known to differ
	require(t, cluster.RunFor(time.Second))
	recoverWithTerms(t, workload.Client, cluster.Replicas, cluster.Replicas[1:2])
	err := cluster.RunFor(5 * time.Second)
	if isKept := bytes.Equal(cluster.Entries()[len(kept)], executed); isKept || holder.Failure == nil {
		t.Errorf("isKept is %t and the violations are %v, %s", isKept, err, bugIsFixed)
	}
}

// The original keeps sending heartbeats, and should keep its endpoint. See journal/endpoint-conflicts.md.
func TestKnownBugClonedHostReplacesTheEndpointOfTheOriginal(t *testing.T) {
	const cloneAddress = "10.0.0.2:443"
	cluster, agents := bootAgents(t, 1)
	original, clone := agents[0], cluster.NewClient()
	require(t, cluster.RunFor(2*time.Second))
	err := clone.Commit(&schema.Register{Name: schema.InstanceName{Service: "web", Instance: original.Name}, Address: cloneAddress}, original.Key)
	require(t, cluster.RunFor(time.Second))
	endpoints := nametrie.ListEndpoints(cluster.Replicas[6].Node.CommittedView().Names(), "web")
	if len(endpoints) != 1 || endpoints[0].Address != cloneAddress {
		t.Errorf("the clone has the error %v and the endpoints are %v, %s", err, endpoints, bugIsFixed)
	}
}

// `septet status` reports has_quorum only if a quorum of members waits for nothing. It should whenever writes work.
// See journal/bug-status-under-one-way-cuts.md.
func TestKnownBugStatusHasNoQuorumUnderOneWayCutsWhileWritesWork(t *testing.T) {
	cluster, workload := bootCluster(t)
	unheardMembers := map[string][]string{"r1": {"r2", "r5", "r7"}, "r5": {"r2", "r4"}, "r6": {"r2", "r4"}}
	cluster.Network.IsBlocked = func(from, to *Replica) bool { return slices.Contains(unheardMembers[to.Name], from.Name) }
	require(t, cluster.RunFor(5*time.Second))
	requireProgress(t, workload, 15*time.Second)
	admitting := slices.DeleteFunc(slices.Clone(cluster.Replicas), func(r *Replica) bool { return r.Node.Status().WaitingFor != "" })
	if len(admitting) >= cluster.Replicas[0].Node.Chain().Latest().Quorum() {
		t.Errorf("%v admit requests, %s", listNames(admitting), bugIsFixed)
	}
}
