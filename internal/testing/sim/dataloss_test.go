package sim

import (
	"errors"
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/consensus/pbft"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/internal/testing/memdisk"
	"github.com/lomafreight/septet/schema"
)

// requireRejoin starts a replica that has lost data. It must not serve until its key has rotated.
func requireRejoin(t *testing.T, w *Workload, replica *Replica) {
	t.Helper()
	oldKey := getMembership(w.cluster).ByName(replica.Name).SigningKey
	replica.Start()
	require(t, w.cluster.WaitUntilServing(10*time.Second, replica))
	if getMembership(w.cluster).ByKey(oldKey) != nil {
		t.Fatalf("%s serves with the key whose votes it has forgotten", replica.Name)
	}
}

func TestEmptyDataDirectoryRejoinsAndKeepsItsShares(t *testing.T) {
	cluster, workload := bootCluster(t)
	rotate(t, workload, cluster.Replicas[0]) // its key is then in no epoch that it still knows
	for _, replica := range cluster.Replicas[:3] {
		replica.WipeData()
		requireRejoin(t, workload, replica)
	}
	crashAll(cluster.Replicas[5:]...)
	requireProgress(t, workload, 10*time.Second)
	require(t, workload.Drain(10*time.Second, cluster.Replicas[:5]...))
}

func TestRolledBackDataDirectoryRejoins(t *testing.T) {
	for name, withKeys := range map[string]bool{"data": false, "data and keys": true} {
		t.Run(name, func(t *testing.T) {
			cluster, workload := bootCluster(t)
			faultTarget := cluster.Replicas[1]
			keys, data := faultTarget.Keys.Clone(), faultTarget.Data.Clone()
			requireProgress(t, workload, time.Second)
			faultTarget.Crash()
			faultTarget.Data = data
			if withKeys {
				faultTarget.Keys = keys
			}
			requireRejoin(t, workload, faultTarget)
			require(t, workload.Drain(5*time.Second, cluster.Replicas...))
		})
	}
}

func TestLearnerRestartsDuringItsRecovery(t *testing.T) {
	cluster, workload := bootCluster(t)
	faultTarget := cluster.Replicas[4]
	faultTarget.WipeData()
	for delay := 10 * time.Millisecond; !faultTarget.IsServing(); delay += 15 * time.Millisecond {
		faultTarget.Crash()
		faultTarget.Start()
		require(t, cluster.RunFor(delay))
		if delay > 2*time.Second {
			t.Fatalf("the learner did not rejoin\n%s", cluster.Describe())
		}
	}
	if getMembership(cluster).ByKey(faultTarget.SigningKey) != nil {
		t.Fatal("the learner serves with its old key")
	}
	require(t, workload.Drain(5*time.Second, cluster.Replicas...))
}

func TestDiskErrorStopsTheReplica(t *testing.T) {
	cluster, workload := bootCluster(t)
	faultTarget := cluster.Replicas[0]
	for skipCount := range 6 {
		for _, injected := range []struct {
			fault memdisk.Fault
			err   error
		}{{memdisk.NoSpace, syscall.ENOSPC}, {memdisk.SyncFailure, syscall.EIO}} {
			faultTarget.Data.FailAt(skipCount, injected.fault)
			require(t, cluster.RunUntil(5*time.Second, "the replica stops", func() bool { return faultTarget.Node == nil }))
			if !errors.Is(faultTarget.Failure, injected.err) {
				t.Fatalf("the replica stopped with %v, expected %v", faultTarget.Failure, injected.err)
			}
			faultTarget.Start()
			require(t, cluster.WaitUntilServing(10*time.Second, faultTarget))
		}
	}
	require(t, workload.Drain(5*time.Second, cluster.Replicas...))
}

func TestThreeLostDataDirectoriesNeedTheAdmins(t *testing.T) {
	cluster, workload := bootCluster(t)
	lost := cluster.Replicas[:3]
	restartAsLearners(t, cluster, lost)
	issued := len(workload.Issued)
	require(t, cluster.RunFor(10*time.Second))
	if len(workload.Issued) != issued {
		t.Fatal("certificates were issued with three learners")
	}
	tree := workload.head.Tree
	for name, errs := range map[string][]error{
		"one admin":       submitRecovery(t, workload, lost, tree, 1),
		"missing entries": submitRecovery(t, workload, lost, schema.Tree{Size: tree.Size + 1000, Root: tree.Root}, 2),
		"another tree":    submitRecovery(t, workload, lost, schema.Tree{Size: tree.Size}, 2),
	} {
		if errs[0] == nil {
			t.Errorf("a recovery with %s was accepted", name)
		}
	}
	requireRecovery(t, workload, lost)
}

// The leader has forgotten its proposals, which the survivors have executed and nobody has committed.
func TestRecoveredLeaderDoesNotProposeForASlotAgain(t *testing.T) {
	for _, lostCount := range []int{3, 4} {
		t.Run(fmt.Sprint(lostCount), func(t *testing.T) {
			cluster, workload := bootCluster(t)
			dropMessages(cluster, func(_ *Replica, outer peermsg.Message, _ pbft.Message) bool { return isType[*peermsg.Cosign](outer) })
			require(t, cluster.RunFor(2*requestInterval))
			cluster.Network.Intercept = nil
			restartAsLearners(t, cluster, cluster.Replicas[:lostCount])
			requireRecovery(t, workload, cluster.Replicas[:lostCount])
		})
	}
}

// Members 1 to 5 have voted in view 1, whose NewView the other two have missed. Those two and the
// three recovered members are a quorum, in which nobody remembers that the view has started.
func TestRecoveredLeaderDoesNotStartItsViewAgain(t *testing.T) {
	cluster, workload := bootCluster(t)
	require(t, workload.Drain(time.Second))
	lost, lagging := cluster.Replicas[1:4], cluster.Replicas[5:]
	dropMessages(cluster, func(to *Replica, _ peermsg.Message, inner pbft.Message) bool {
		return slices.Contains(lagging, to) && isType[*pbft.NewView](inner) || isCommitMessage(inner)
	})
	cluster.Replicas[0].Pause(700 * time.Millisecond)
	require(t, cluster.RunFor(750*time.Millisecond))
	workload.FloodRegistrations(lost[0], 1)
	require(t, cluster.RunFor(100*time.Millisecond))
	if status := lost[0].Node.Status(); status.View != 1 || status.Leader != lost[0].Name {
		t.Fatalf("view %d has leader %q, expected view 1 and %s", status.View, status.Leader, lost[0].Name)
	}
	crashAll(cluster.Replicas[0], cluster.Replicas[4])
	cluster.Network.Intercept = nil
	restartAsLearners(t, cluster, lost)
	cluster.After(time.Second, func() { startAll(cluster.Replicas...) })
	requireRecovery(t, workload, lost)
}

func restartAsLearners(t *testing.T, cluster *Cluster, lost []*Replica) {
	t.Helper()
	for _, replica := range lost {
		replica.WipeData()
	}
	startAll(lost...)
	require(t, cluster.RunFor(time.Second))
}

// submitRecovery returns the reply of each lost replica to a recovery that approverCount admins have signed.
func submitRecovery(t *testing.T, w *Workload, lost []*Replica, tree schema.Tree, approverCount int) (errs []error) {
	t.Helper()
	terms := &schema.RecoveryTerms{Epoch: lost[0].Node.Status().Epoch, Time: schema.TimestampOf(lost[0].getWallTime())}
	for _, replica := range w.cluster.Replicas {
		if replica.Node != nil && replica.Node.Status().LearnerMark == nil {
			terms.Survivors = append(terms.Survivors, replica.Name)
		}
	}
	call := &protocol.Recover{Recovery: schema.Recovery{Tree: tree, Terms: terms}}
	for _, replica := range lost {
		call.Marks = append(call.Marks, *replica.Node.Status().LearnerMark)
	}
	for _, key := range w.cluster.AdminKeys[:approverCount] {
		call.Approvals = append(call.Approvals, schema.Approval{Key: schema.PublicKeyOf(key), Signature: schema.Sign(key, call.ApprovalMessage(w.cluster.Genesis.Hash()))})
	}
	for _, replica := range lost {
		w.Call(replica, call, func(_ protocol.Message, err error) { errs = append(errs, err) })
	}
	require(t, w.cluster.RunUntil(2*time.Second, "the learners reply", func() bool { return len(errs) == len(lost) }))
	return errs
}

// requireRecovery requires that a valid recovery ends the halt, and that the lost replicas rotate their keys.
func requireRecovery(t *testing.T, w *Workload, lost []*Replica) {
	t.Helper()
	require(t, errors.Join(submitRecovery(t, w, lost, w.head.Tree, 2)...))
	require(t, w.Drain(30*time.Second, w.cluster.Replicas...))
	require(t, w.cluster.RunUntil(10*time.Second, "the recovered members have rotated", func() bool {
		latest := w.cluster.getLatestMembership()
		return !slices.ContainsFunc(lost, func(r *Replica) bool { return latest.ByKey(r.SigningKey) != nil })
	}))
}
