package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/state/nametrie"
	"github.com/lomafreight/septet/schema"
)

// These tests are expected failures: each passes only while its bug shows.

const bugIsFixed = "so the bug is fixed: invert this test, and remove the known issue"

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
