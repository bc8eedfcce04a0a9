package sim

import (
	"testing"
	"time"
)

// These tests are expected failures: each passes only while its bug shows.

const bugIsFixed = "so the bug is fixed: invert this test, and remove the known issue"

// The members should fetch the rotation too, so that another recovery can keep it. See journal/bugs/recovery/loss-pending-recovery-blocks-next.md.
func TestKnownBugStalledRecoveryFetchesNoReturnedEpoch(t *testing.T) {
	cluster, workload := bootIdleCluster(t, 3)
	lost, abandoned, survivors := cluster.Replicas[:3], cluster.Replicas[3:5], cluster.Replicas[5:]
	crashAll(survivors...)
	workload.Avoid(survivors...)
	rotate(t, workload, abandoned[0])
	require(t, cluster.RunFor(2*time.Second))
	lostSize := getCommittedHead(abandoned[0]).Size
	crashAll(cluster.Replicas...)
	startAll(survivors...)
	restartAsLearners(t, cluster, lost)
	require(t, cluster.RunFor(2*time.Second))
	call := buildRecoveryCall(lost, survivors, 0)
	call.Terms.Abandoned, call.Terms.LostSize = listNames(abandoned), lostSize
	survivors[1].Crash()
	signRecoveryCall(cluster, call)
	require(t, sendRecoveryCall(t, workload.Client, lost, call))
	startAll(abandoned...)
	require(t, cluster.RunFor(20*time.Second))
	if size := lost[0].Node.Status().Size; size >= lostSize {
		t.Errorf("%s has size %d, %s", lost[0].Name, size, bugIsFixed)
	}
}
