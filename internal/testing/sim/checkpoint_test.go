package sim

import (
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/state"
)

// A recovery may be planned while a survivor is starting. One to its older, stored head would give up entries
// that it holds, and the learners would then refuse the survivors' view changes.
func TestRestartedSurvivorReportsTheCheckpointOfItsWAL(t *testing.T) {
	cluster, workload := bootIdleCluster(t, state.MaxStateVersion)
	lost, survivors := cluster.Replicas[:3], cluster.Replicas[5:]
	workload.FloodRegistrations(lost[0], 20)
	require(t, cluster.RunFor(200*time.Millisecond))
	expectedSize := survivors[0].Node.Status().Size
	lost[0].Crash() // the view change writes the checkpoint
	require(t, cluster.RunUntil(5*time.Second, "the view changes", func() bool { return survivors[0].Node.Status().Leader == "r2" }))
	crashAll(cluster.Replicas[1:]...)
	for _, replica := range lost {
		replica.WipeData()
	}
	require(t, survivors[0].Data.Remove("heads"))
	startAll(survivors...)
	if size := survivors[0].Node.Status().Size; size < expectedSize {
		t.Fatalf("the survivor reports a head of size %d, expected at least %d", size, expectedSize)
	}
	startAll(lost...)
	require(t, cluster.RunFor(3*time.Second))
	recoverWithTerms(t, workload.Client, lost, survivors)
	waitForMargin(t, cluster, 0)
}
