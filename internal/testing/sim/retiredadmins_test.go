package sim

import (
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/consensus/pbft"
	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

// Five members are empty, and cannot yet fetch the log. Only their key directories show that the admins have changed.
func TestRetiredAdminsCannotRecoverAnEmptyLearnerBesideTwoSurvivors(t *testing.T) {
	cluster, workload := bootIdleCluster(t, state.MaxStateVersion)
	replaceAdmins(t, workload)
	checkLearnerRefusesRetiredAdmins(t, cluster)
}

// The previous release has written no admin mark. The members write it at their start, under any state version.
func TestAdminsRetiredBeforeAnUpgradeCannotRecoverAnEmptyLearner(t *testing.T) {
	for name, raisesStateVersion := range map[string]bool{"version 2": false, "version 3": true} {
		t.Run(name, func(t *testing.T) {
			cluster, workload := bootIdleCluster(t, 2)
			replaceAdmins(t, workload)
			require(t, cluster.RunFor(time.Second))
			crashAll(cluster.Replicas...)
			for _, replica := range cluster.Replicas {
				require(t, replica.Keys.Remove("admins"))
			}
			startAll(cluster.Replicas...)
			waitForMargin(t, cluster, 2)
			if raisesStateVersion {
				parameters := cluster.Genesis.Parameters
				parameters.StateVersion = 3
				require(t, workload.Commit(&schema.SetParameters{Parameters: parameters}, laterAdminKey))
			}
			checkLearnerRefusesRetiredAdmins(t, cluster)
		})
	}
}

// checkLearnerRefusesRetiredAdmins empties five members, and sends one a recovery that the admins of the genesis have signed.
func checkLearnerRefusesRetiredAdmins(t *testing.T, cluster *Cluster) {
	t.Helper()
	lost, liar := cluster.Replicas[:5], cluster.Replicas[6]
	dropMessages(cluster, func(_ *Replica, outer peermsg.Message, _ pbft.Message) bool {
		return isType[*peermsg.FetchEntries](outer)
	})
	restartAsLearners(t, cluster, lost)
	learner := lost[0]
	tree, err := learner.Node.Log().TreeAt(learner.Node.Log().Size())
	require(t, err)
	call := buildRecoveryCall(nil, []*Replica{liar}, 0)
	call.Tree = schema.Tree{Size: tree.N, Root: tree.Hash}
	call.Terms = &schema.RecoveryTerms{Time: schema.TimestampOf(liar.getWallTime().Add(time.Hour)), Abandoned: listNames(cluster.Replicas[1:6])}
	signRecoveryCall(cluster, call)
	spreadRecovery(call, liar, learner)
	require(t, cluster.RunFor(100*time.Millisecond))
	if learner.Node.BuildRecoveriesReply().IsPending {
		t.Errorf("%s has accepted the recovery", learner.Name)
	}
}
