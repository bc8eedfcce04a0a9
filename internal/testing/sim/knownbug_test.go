package sim

import (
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
