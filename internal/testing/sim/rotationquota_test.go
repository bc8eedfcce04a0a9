package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/lomafreight/septet/schema"
)

// rejoinBurst is the number of consecutive key rotations in a member's quota.
const rejoinBurst = 12

func TestRecordedLossRefillsTheQuotaOfKeyRotations(t *testing.T) {
	skipIfShortened(t)
	cluster, workload := bootIdleCluster(t, 3)
	for range rejoinBurst + 1 {
		restoreBackup := createLogBackup(t, cluster.Replicas[0])
		refreshShares(t, &Workload{Client: cluster.NewClient()})
		require(t, recoverFromBackup(t, workload, restoreBackup))
	}
}

// A recovery that loses nothing adds no entry, so the state cannot refill the quota. See docs/runbooks/recovery.md.
func TestRequiredRotationsCompleteARecoveryBeyondTheQuota(t *testing.T) {
	skipIfShortened(t)
	cluster, workload := bootIdleCluster(t, 3)
	lost, survivors := cluster.Replicas[:3], cluster.Replicas[3:]
	for range rejoinBurst + 1 {
		waitForMargin(t, cluster, 2)
		restartAsLearners(t, cluster, lost)
		require(t, cluster.RunFor(2*time.Second))
		recoverWithTerms(t, workload.Client, lost, survivors)
		require(t, cluster.RunFor(3*time.Second))
	}
	admins := &Workload{Client: cluster.NewClient()}
	for _, member := range lost {
		if status, expected := member.Node.Status(), "`septet member rotate "+member.Name+"` refills"; !strings.Contains(status.DescribeProblem(), expected) {
			t.Fatalf("%s %s, expected the text %q", member.Name, status.DescribeProblem(), expected)
		}
		require(t, admins.Administer(&schema.RequireRotation{Member: member.Name}))
	}
	waitForMargin(t, cluster, 2)
}
