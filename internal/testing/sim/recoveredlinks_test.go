package sim

import (
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

// A leader whose clock is behind the median dates the links of the recovered branch before the recovery, like dropped ones.
func TestAbandonedMemberFollowsLinksThatAreDatedBeforeTheRecovery(t *testing.T) {
	cluster, workload := bootIdleCluster(t, state.MaxStateVersion)
	lost, survivors, abandoned := cluster.Replicas[:5], cluster.Replicas[5:6], cluster.Replicas[6]
	abandoned.Crash()
	restartAsLearners(t, cluster, lost)
	call := buildRecoveryCall(lost, survivors, 0)
	call.Terms.Abandoned, call.Terms.Time = []string{abandoned.Name}, schema.TimestampOf(abandoned.getWallTime().Add(3*time.Second))
	require(t, submitSignedRecovery(t, workload.Client, lost, call))
	require(t, cluster.RunFor(4*time.Second))
	workload.Issue()
	require(t, workload.Drain(5*time.Second))

	abandoned.Start()
	abandoned.Node.ReceiveRecoveries(survivors[0].Node.BuildRecoveriesReply()) // the record precedes the links
	waitForMargin(t, cluster, 2)
}
