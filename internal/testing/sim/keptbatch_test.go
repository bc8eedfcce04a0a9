package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/consensus/pbft"
	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/internal/state"
)

// loseWALs removes the WALs of the stopped replicas lost, and starts them.
func loseWALs(t *testing.T, cluster *Cluster, lost []*Replica) {
	t.Helper()
	for _, replica := range lost {
		require(t, replica.Data.Remove("wal"))
		replica.hasLostData, replica.cosignedSize = true, 0
	}
	startAll(lost...)
	require(t, cluster.RunFor(time.Second))
}

// executeOnOneReplica returns learners of which only the one at holderIndex has executed the last batch.
func executeOnOneReplica(t *testing.T, holderIndex int) (*Cluster, *Workload) {
	t.Helper()
	cluster, workload := bootIdleCluster(t, state.MaxStateVersion)
	holder := cluster.Replicas[holderIndex]
	dropMessages(cluster, func(to *Replica, _ peermsg.Message, inner pbft.Message) bool {
		return to != holder && isCommitMessage(inner)
	})
	workload.Flood(holder, 1)
	require(t, cluster.RunFor(100*time.Millisecond))
	if size := holder.Node.Log().Size(); size <= cluster.Replicas[1].Node.Log().Size() {
		t.Fatalf("%s has %d entries, expected more than the others", holder.Name, size)
	}
	crashAll(cluster.Replicas...)
	cluster.Network.Intercept = nil
	loseWALs(t, cluster, cluster.Replicas)
	return cluster, workload
}

// The checker reports any log that differs from the holder's.
func TestRecoveryKeepsABatchThatNoWALHolds(t *testing.T) {
	for _, holderIndex := range []int{0, 4, 6} {
		t.Run(fmt.Sprint(holderIndex), func(t *testing.T) {
			cluster, workload := executeOnOneReplica(t, holderIndex)
			recoverWithTerms(t, workload.Client, cluster.Replicas, cluster.Replicas[1:2])
			waitForMargin(t, cluster, 2)
		})
	}
}

// A liar that announces a batch and never proposes it has the same effect.
func TestRecoveryWaitsForTheHolderOfABatchUntilItIsAbandoned(t *testing.T) {
	cluster, workload := executeOnOneReplica(t, 0)
	holder, others := cluster.Replicas[0], cluster.Replicas[1:]
	holder.Crash()
	recoverWithTerms(t, workload.Client, others, others[:1])
	requireStalledRecovery(t, cluster, others[0])
	if waitingFor := others[0].Node.Status().WaitingFor; !strings.HasPrefix(waitingFor, "the batches of r1,") {
		t.Errorf("%s waits for %q, expected the batches of r1", others[0].Name, waitingFor)
	}
	resetChecker(cluster, slices.Clone(cluster.Entries()[:others[0].Node.Log().Size()]))
	call := buildRecoveryCall(others, others[:1], 0)
	call.Terms.Abandoned = []string{holder.Name}
	require(t, submitSignedRecovery(t, workload.Client, others, call))
	waitForMargin(t, cluster, 1)
}

// One of exactly five participants has the batches, so each head needs its cosignature.
func TestRecoveryKeepsManyBatchesOfOneHolder(t *testing.T) {
	f := newLongLossFixture(t, 200)
	holder := f.lost[0]
	f.supplyDroppedBatches(t, holder)
	f.survivors[0].process.checkedSize = f.survivors[0].Node.Log().Size() // the checker follows its log again
	size := holder.Node.Log().Size()
	tree, err := holder.Node.Log().TreeAt(size)
	require(t, err)
	call := buildRecoveryCall(f.lost, f.survivors, 0)
	call.Terms.Abandoned, call.Terms.LostSize = listNames(f.abandoned), size+100
	require(t, submitSignedRecovery(t, f.Client, f.lost, call))
	waitForMargin(t, f.cluster, 0)
	if kept, err := f.survivors[0].Node.Log().TreeAt(size); kept != tree || size < call.Tree.Size+200 {
		t.Errorf("the survivor has the tree %v and the error %v, expected %v", kept, err, tree)
	}
}

// The leader announces the holder's slot, ignores the holder's announcement of it, and proposes another batch.
func TestFaultyLeaderCannotReplaceABatchThatNoWALHolds(t *testing.T) {
	for _, copiesDigests := range []bool{false, true} {
		t.Run(fmt.Sprint(copiesDigests), func(t *testing.T) {
			cluster, workload := executeOnOneReplica(t, 6)
			leader, correct, holder := cluster.Replicas[5], cluster.Replicas[2], cluster.Replicas[6]
			committedSlot := correct.Node.CommittedView().Seal().Slot
			var held peermsg.Announce
			cluster.Network.Intercept = func(from, to *Replica, payload []byte) [][]byte {
				message, _ := decodePayload(payload)
				if announce, isAnnounce := message.(*peermsg.Announce); isAnnounce {
					if from == holder && copiesDigests {
						held = *announce
					}
					if from == leader && announce.ExecutedSlot == committedSlot {
						announce.ExecutedSlot, announce.Proposers, announce.PayloadDigests = committedSlot+1, held.Proposers, held.PayloadDigests
					} else if from == holder && to == leader {
						announce.ExecutedSlot = committedSlot
					}
					payload = peermsg.Messages.Marshal(announce)
				}
				return [][]byte{payload}
			}
			require(t, cluster.RunFor(time.Second))
			recoverWithTerms(t, workload.Client, cluster.Replicas, []*Replica{correct})
			require(t, cluster.RunFor(5*time.Second))
			if !copiesDigests {
				abandonContradictingMember(t, workload, leader, "the batches of r6, r7,")
			}
			requireKeptLog(t, holder, correct)
		})
	}
}

// abandonContradictingMember requires a stalled recovery, and replaces it with one that abandons faulty.
func abandonContradictingMember(t *testing.T, workload *Workload, faulty *Replica, expectedStatus string) {
	t.Helper()
	others := slices.DeleteFunc(slices.Clone(faulty.cluster.Replicas), func(r *Replica) bool { return r == faulty })
	requireStalledRecovery(t, faulty.cluster, others[0])
	if waitingFor := others[0].Node.Status().WaitingFor; !strings.HasPrefix(waitingFor, expectedStatus) {
		t.Errorf("%s waits for %q, expected %q", others[0].Name, waitingFor, expectedStatus)
	}
	faulty.Crash()
	call := buildRecoveryCall(others, others[:1], 0)
	call.Terms.Abandoned = []string{faulty.Name}
	require(t, submitSignedRecovery(t, workload.Client, others, call))
}

// requireKeptLog waits until holder and other serve. The checker reports any log that differs from the holder's.
func requireKeptLog(t *testing.T, holder, other *Replica) {
	t.Helper()
	require(t, holder.cluster.WaitUntilServing(time.Minute, holder, other))
}

// The only survivor has a certificate for the holder's second batch alone, so a new view has the null batch for the first.
func TestViewChangeCannotReplaceABatchThatNoWALHolds(t *testing.T) {
	cluster, workload := bootIdleCluster(t, state.MaxStateVersion)
	holder, survivor := cluster.Replicas[6], cluster.Replicas[3]
	firstSlot := holder.Node.CommittedView().Seal().Slot + 1
	dropMessages(cluster, func(to *Replica, _ peermsg.Message, inner pbft.Message) bool {
		vote, isVote := inner.(*pbft.Vote)
		return to != holder && isCommitMessage(inner) || to == survivor && isVote && vote.Slot == firstSlot
	})
	for range 2 {
		workload.FloodRegistrations(holder, 1)
		require(t, cluster.RunFor(100*time.Millisecond))
	}
	if count := holder.Node.Log().Size() - survivor.Node.Log().Size(); count != 4 {
		t.Fatalf("%s is %d entries ahead, expected two batches of 2", holder.Name, count)
	}
	crashAll(cluster.Replicas...)
	cluster.Network.Intercept = nil
	lost := slices.Delete(slices.Clone(cluster.Replicas), 3, 4)
	survivor.Start()
	loseWALs(t, cluster, lost)
	recoverWithTerms(t, workload.Client, lost, []*Replica{survivor})
	require(t, cluster.RunFor(5*time.Second))
	abandonContradictingMember(t, workload, survivor, "the batches of r7,")
	requireKeptLog(t, holder, lost[0])
}
