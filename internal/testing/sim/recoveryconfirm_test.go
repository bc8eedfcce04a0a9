package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/planner"
	"github.com/lomafreight/septet/internal/replica/keystore"
	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/schema"
)

var laterAdmins = schema.Admins{Threshold: 1, Keys: []schema.PublicKey{schema.PublicKeyOf(laterAdminKey)}}

// loseUncommittedAdminChange returns a stopped cluster without WALs, in which only the replicas at holderIndexes have executed a change of the admins.
func loseUncommittedAdminChange(t *testing.T, holderIndexes ...int) (*Cluster, *Workload) {
	cluster, workload := bootIdleCluster(t, schema.LatestStateVersion)
	cluster.Network.Intercept = func(_, to *Replica, payload []byte) [][]byte {
		if _, inner := decodePayload(payload); !slices.Contains(holderIndexes, slices.Index(cluster.Replicas, to)) && isCommitMessage(inner) {
			return nil
		}
		return [][]byte{payload}
	}
	workload.Submit(&schema.SetAdmins{Admins: laterAdmins}, cluster.AdminKeys, nil)
	require(t, cluster.RunFor(150*time.Millisecond))
	for _, replica := range cluster.Replicas {
		replica.LoseWAL()
	}
	cluster.Network.Intercept = nil
	return cluster, workload
}

func TestRecoveryDropsAControlChangeThatNobodyHasConfirmed(t *testing.T) {
	cluster, workload := loseUncommittedAdminChange(t, 0)
	startAll(cluster.Replicas[:5]...)
	request := planRecovery(t, cluster, acceptLoss(cluster.Replicas[5:]...))
	if plan := &request.Plan; plan.ControlSource != 0 || !slices.Equal(plan.Control.Admins.Keys, cluster.Genesis.Admins.Keys) {
		t.Errorf("the plan has the admins %v from member %d, expected those of the genesis and no source", plan.Control.Admins.Keys, plan.ControlSource)
	}
	submitRecovery(t, cluster, request)
	requireRecovered(t, workload, 0)
}

// Two liars could have completed the commit, so the only participant with the change must insist on it, and prove it.
func TestOneParticipantProvesAControlChangeThatItHasCosigned(t *testing.T) {
	cluster, workload := loseUncommittedAdminChange(t, 0, 5, 6)
	holder := cluster.Replicas[0]
	startAll(cluster.Replicas[:5]...)
	cluster.AdminKeys = append(cluster.AdminKeys, laterAdminKey)
	request := planRecovery(t, cluster, acceptLoss(cluster.Replicas[5:]...))
	if plan := &request.Plan; plan.ControlSource != 0 || !slices.Equal(plan.Control.Admins.Keys, laterAdmins.Keys) {
		t.Errorf("the plan has the admins %v from member %d, expected the later ones and no source", plan.Control.Admins.Keys, plan.ControlSource)
	}
	earlier := getRecoveryStatus(t, cluster.Replicas[1])
	requireRefusal(t, editAndApprove(cluster, request, func(r *protocol.SignRecovery) {
		r.Plan.Control, r.Plan.ControlSize = earlier.Control, earlier.ControlSize
	}), "returns to that of size", holder)
	submitRecovery(t, cluster, request)
	requireRecovered(t, workload, 0)
}

// The holder has lost the file that shows whether it has cosigned the change, so nothing proves or refutes that to the operator.
func TestControlRecordOfOneParticipantNeedsTheAdminsChoice(t *testing.T) {
	cluster, workload := loseUncommittedAdminChange(t, 0)
	holder := cluster.Replicas[0]
	require(t, holder.Keys.Remove(keystore.RecordFileName))
	startAll(cluster.Replicas[:5]...)
	options := acceptLoss(cluster.Replicas[5:]...)
	requireNoPlan(t, cluster, options, planner.ControlNotConfirmed)
	options.ControlMember, cluster.AdminKeys = holder.Name, append(cluster.AdminKeys, laterAdminKey)
	request := planRecovery(t, cluster, options)
	requireRefusal(t, editAndApprove(cluster, request, func(r *protocol.SignRecovery) { r.Plan.ControlSource = 0 }), "1 members report", cluster.Replicas[1:5]...)
	submitRecovery(t, cluster, request)
	requireRecovered(t, workload, 0)
}

// The members stop one after another, so each has another revocation as its last.
func TestRecoveryInAStreamOfRevocationsNeedsNoSingleMembersWord(t *testing.T) {
	t.Parallel()
	for _, stopInterval := range []time.Duration{0, 3 * time.Millisecond, 11 * time.Millisecond, 29 * time.Millisecond} {
		t.Run(stopInterval.String(), func(t *testing.T) {
			cluster, workload := bootIdleCluster(t, schema.LatestStateVersion)
			restoreBackup := createLogBackup(t, cluster.Replicas[0])
			for number := range 60 {
				cluster.After(time.Duration(number)*5*time.Millisecond, func() {
					grant := schema.Grant{Services: []string{fmt.Sprint("s", number)}, MaxInstances: 1, OperationsPerMinute: 1}
					workload.Submit(&schema.SetGroup{Group: fmt.Sprint("g", number/2), Grant: grant}, cluster.AdminKeys, nil)
					workload.Submit(&schema.DeleteGroup{Group: fmt.Sprint("g", number/2-10)}, cluster.AdminKeys, nil)
				})
			}
			require(t, cluster.RunFor(200*time.Millisecond))
			for _, replica := range slices.Backward(cluster.Replicas) {
				replica.Crash()
				require(t, cluster.RunFor(stopInterval))
			}
			restoreBackup(cluster.Replicas...)
			crashAll(cluster.Replicas[:2]...)
			request := planRecovery(t, cluster, acceptLoss(cluster.Replicas[:2]...))
			if request.Plan.ControlSize <= request.Plan.Kept.Size {
				t.Fatalf("the control record has size %d, expected a lost change after %d", request.Plan.ControlSize, request.Plan.Kept.Size)
			}
			submitRecovery(t, cluster, request)
		})
	}
}

func TestMembersSignNothingForAControlChangeUntilItsReportsArrive(t *testing.T) {
	t.Parallel()
	for _, restarts := range []bool{false, true} {
		t.Run(fmt.Sprint("restarts=", restarts), func(t *testing.T) {
			cluster, workload := bootIdleCluster(t, schema.LatestStateVersion)
			crashAll(cluster.Replicas[5:]...)
			require(t, cluster.RunFor(5*time.Second))
			observed := cluster.Replicas[0]
			committedSize := observed.Node.CommittedView().LogSize()
			cluster.Network.Intercept = func(_, _ *Replica, payload []byte) [][]byte {
				if message, _ := decodePayload(payload); isType[*peermsg.ControlReport](message) {
					return nil
				}
				return [][]byte{payload}
			}
			workload.Submit(&schema.SetAdmins{Admins: laterAdmins}, cluster.AdminKeys, nil)
			require(t, cluster.RunFor(time.Second))
			if restarts {
				crashAll(cluster.Replicas[:4]...)
				startAll(cluster.Replicas[:4]...)
				require(t, cluster.RunFor(2*time.Second))
			}
			for _, replica := range cluster.Replicas[:5] {
				if replica.Node.Log().Size() <= committedSize || replica.cosignedSize > committedSize {
					t.Fatalf("%s has executed %d entries and cosigned %d, expected more than and at most %d", replica.Name, replica.Node.Log().Size(), replica.cosignedSize, committedSize)
				}
			}
			cluster.Network.Intercept = nil
			require(t, cluster.RunUntil(2*time.Second, "the change has committed", func() bool {
				return slices.Equal(observed.Node.CommittedView().BuildControl().Admins.Keys, laterAdmins.Keys)
			}))
		})
	}
}
