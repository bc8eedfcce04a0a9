package sim

import (
	"testing"
	"time"

	"github.com/lomafreight/septet/schema"
)

// This is an expected failure: it passes only while the bug shows. Six members should complete a resharing.
// See journal/bugs/roots/absent-member-blocks-ceremonies.md.
func TestKnownBugAbsentMemberBlocksAResharing(t *testing.T) {
	cluster, workload := bootCluster(t)
	crashAll(cluster.Replicas[6])
	require(t, workload.Administer(&schema.RefreshShares{}))
	require(t, cluster.RunFor(20*time.Second))
	if cluster.Replicas[0].Node.CommittedView().Ceremony() == nil {
		t.Error("the resharing has completed, so the bug is fixed: invert this test, and remove the known issue")
	}
}
