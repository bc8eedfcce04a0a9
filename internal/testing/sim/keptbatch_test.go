package sim

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/consensus/pbft"
	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/internal/state"
)

// loseWALs removes every WAL of a stopped cluster and starts it.
func loseWALs(t *testing.T, cluster *Cluster) {
	t.Helper()
	for _, replica := range cluster.Replicas {
		require(t, replica.Data.Remove("wal"))
		replica.hasLostData, replica.cosignedSize = true, 0
	}
	startAll(cluster.Replicas...)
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
	loseWALs(t, cluster)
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

// An expected failure: the recovery abandons nobody, so it should keep the holder's batch. See journal/bug-recovery-drops-executed-batch.md.
func TestKnownBugFaultyLeaderReplacesABatchThatNoWALHolds(t *testing.T) {
	cluster, workload := executeOnOneReplica(t, 6)
	leader, correct, holder := cluster.Replicas[5], cluster.Replicas[2], cluster.Replicas[6]
	held, err := holder.Node.Log().TreeAt(holder.Node.Log().Size())
	require(t, err)
	committedSlot := correct.Node.CommittedView().Seal().Slot
	resetChecker(cluster, slices.Clone(cluster.Entries()[:correct.Node.Log().Size()]))
	holder.process.checkedSize = math.MaxInt64 // its log is expected to differ
	// The leader announces the holder's slot, and ignores the holder's announcement of it.
	cluster.Network.Intercept = func(from, to *Replica, payload []byte) [][]byte {
		message, _ := decodePayload(payload)
		if announce, isAnnounce := message.(*peermsg.Announce); isAnnounce {
			if from == leader {
				announce.ExecutedSlot = max(announce.ExecutedSlot, committedSlot+1)
			} else if from == holder && to == leader {
				announce.ExecutedSlot = committedSlot
			}
			payload = peermsg.Messages.Marshal(announce)
		}
		return [][]byte{payload}
	}
	require(t, cluster.RunFor(time.Second))
	recoverWithTerms(t, workload.Client, cluster.Replicas, []*Replica{correct})
	err = cluster.RunFor(5 * time.Second)
	if kept, _ := correct.Node.Log().TreeAt(held.N); kept == held {
		t.Fatalf("%s has the batch of %s, %s", correct.Name, holder.Name, bugIsFixed)
	}
	if expected := "move the data directory aside"; len(cluster.violations) != 1 || !strings.Contains(fmt.Sprint(holder.Failure), expected) {
		t.Fatalf("violations are %v, expected only that %s stops with %q\n%s", err, holder.Name, expected, cluster.Describe())
	}
	cluster.violations = nil
}
