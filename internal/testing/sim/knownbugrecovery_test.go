package sim

import (
	"testing"
)

// A recovery needs five signatures, also if the admins abandon the other two members.
func TestKnownBugOneLiarBlocksARecoveryWithFiveParticipants(t *testing.T) {
	f := newLossFixture(t, nil)
	f.startParticipants(t)
	f.cluster.Lie(f.survivors[:1], "refuse-recovery")
	request := planRecovery(t, f.cluster, acceptLoss(f.abandoned...))
	if _, err := f.cluster.NewPlanner().Submit(request); err == nil {
		t.Fatal("the recovery has succeeded, so the bug is fixed: invert this test, and remove the known issue")
	}
	f.cluster.Lie(f.survivors[:1])
	recoverCluster(t, f.cluster, acceptLoss(f.abandoned...))
}
