package sim

import (
	"runtime"
	"testing"
	"time"
	"weak"

	"github.com/lomafreight/septet/internal/state"
)

// A reachable View holds every trie node that has been replaced since, which is up to a second copy of the state.
func TestReplicasRetainNoSupersededView(t *testing.T) {
	cluster, workload := bootCluster(t)
	workload.resolver.Close()
	// The restarts precede the recording, since the simulator's timers keep a crashed process reachable.
	restarted, wiped := cluster.Replicas[5], cluster.Replicas[6]
	crashAll(restarted, wiped)
	wiped.WipeData()
	startAll(restarted, wiped)

	const recordingDuration, retentionTimeout = 2 * time.Second, 5 * time.Second
	owners, end := map[weak.Pointer[state.View]]string{}, cluster.Now()+recordingDuration
	require(t, cluster.RunUntil(2*recordingDuration, "the end of the recording", func() bool {
		for _, replica := range cluster.Replicas {
			if replica.Node != nil {
				owners[weak.Make(replica.Node.CommittedView())] = replica.Name
			}
		}
		return cluster.Now() >= end
	}))
	require(t, cluster.RunFor(retentionTimeout))
	require(t, workload.Drain(10*time.Second, cluster.Replicas...))
	runtime.GC()
	for pointer, name := range owners {
		if view := pointer.Value(); view != nil {
			t.Errorf("%s retains the View of log size %d after %v, expected it to be unreachable", name, view.LogSize(), retentionTimeout)
		}
	}
	runtime.KeepAlive(cluster)
}
