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
)

// These tests follow "A recovery that does not complete" in docs/runbooks/recovery.md.

// recoverAfterEmptying moves the data directory of emptied aside, and submits a new recovery that accepts the loss.
func (f *lossFixture) recoverAfterEmptying(t *testing.T, emptied *Replica) {
	t.Helper()
	emptied.cosignedSize = 0
	restartAsLearners(t, f.cluster, []*Replica{emptied})
	require(t, f.cluster.RunFor(3*time.Second))
	require(t, submitRecoveryTerms(t, f.Client, f.lost, f.survivors, largeLostSize))
	waitForMargin(t, f.cluster, 0)
}

func (f *lossFixture) requireRefusedRecovery(t *testing.T, expected string) {
	t.Helper()
	if err := submitRecoveryTerms(t, f.Client, f.lost, f.survivors, largeLostSize); !strings.Contains(fmt.Sprint(err), expected) {
		t.Fatalf("the recovery returned %v, expected %q\n%s", err, expected, f.cluster.Describe())
	}
	requireStalledRecovery(t, f.cluster, f.survivors[0])
}

// supplyDroppedBatches has the liar give holder all batches of the dropped branch but the last.
func (f *lossFixture) supplyDroppedBatches(t *testing.T, holder *Replica) {
	t.Helper()
	f.startParticipantsBesideLiar(t, nil, func(from *Replica, request *peermsg.FetchEntries) *peermsg.Entries {
		if from == holder {
			return buildReplyWithoutLastBatch(t, f.abandoned[0], request)
		}
		return &peermsg.Entries{FetchEntries: *request}
	})
}

// supplyDroppedSnapshot has the liar give holder the state of the dropped branch without its entries.
func (f *lossFixture) supplyDroppedSnapshot(t *testing.T, holder *Replica) {
	t.Helper()
	f.startParticipantsBesideLiar(t, []*Replica{holder}, func(_ *Replica, request *peermsg.FetchEntries) *peermsg.Entries {
		return &peermsg.Entries{FetchEntries: *request}
	})
}

func TestSecondRecoveryAfterADroppedChangeOfAdmins(t *testing.T) {
	cluster, workload, kept := startBranchWithoutSurvivors(t)
	f := &lossFixture{Workload: workload, lost: cluster.Replicas[:3], abandoned: cluster.Replicas[3:5], survivors: cluster.Replicas[5:]}
	replaceAdmins(t, workload)
	workload.FloodRegistrations(f.lost[0], 250) // the right edge of a snapshot then lacks the change
	require(t, cluster.RunFor(2*time.Second))
	crashAll(cluster.Replicas...)
	resetChecker(cluster, kept)
	for _, replica := range f.lost {
		replica.WipeData()
		replica.cosignedSize = 0
	}
	f.supplyDroppedSnapshot(t, f.lost[0])
	cluster.AdminKeys = append(cluster.AdminKeys, laterAdminKey) // the learners have seen the change
	f.requireRefusedRecovery(t, "unauthorized")
	f.recoverAfterEmptying(t, f.lost[0])
}

func TestSecondRecoveryAfterALearnerLosesALiarsSnapshot(t *testing.T) {
	f := newLongLossFixture(t, 20)
	learner := f.lost[0]
	f.supplyDroppedSnapshot(t, learner)
	learner.Crash()
	snapshots, err := learner.Data.Sub("snapshots")
	require(t, err)
	names, err := snapshots.List()
	require(t, err)
	for _, name := range names {
		require(t, snapshots.Remove(name))
	}
	learner.Start()
	learner.process.checkedSize = math.MaxInt64
	require(t, f.cluster.RunFor(3*time.Second))
	f.requireRefusedRecovery(t, "has not caught up, since it cannot rebuild its state")
	f.recoverAfterEmptying(t, learner)
}

// The first recovery accepts no loss of a head, so it leaves a liar's batches in one log.
func TestSecondRecoveryAfterALiarRevealsItsBranch(t *testing.T) {
	f := newLongLossFixture(t, 300)
	f.supplyDroppedBatches(t, f.lost[0])
	call := buildRecoveryCall(f.lost, f.survivors, 0)
	call.Terms.Abandoned = listNames(f.abandoned)
	_ = submitSignedRecovery(t, f.Client, f.lost, coverDroppedBranch(f.cluster, call)) // the holder refuses if the batches have displaced the tree's state
	require(t, f.cluster.RunFor(5*time.Second))
	requireStalledRecovery(t, f.cluster, f.survivors[0])
	require(t, submitRecoveryTerms(t, f.Client, f.lost, f.survivors, f.longHead.Size))
	waitForMargin(t, f.cluster, 0)
}

// The holder of a liar's batches is cut off until the others have continued, so it does not truncate.
func TestMemberThatMissesATruncationRejoins(t *testing.T) {
	f := newLongLossFixture(t, 20)
	holder := f.abandoned[1]
	holder.WipeData()
	learners := f.lost
	f.lost, holder.cosignedSize = append(slices.Clone(learners), holder), 0
	f.supplyDroppedBatches(t, holder)
	call := buildRecoveryCall(f.lost, f.survivors, f.longHead.Size)
	holder.Crash()
	require(t, submitSignedRecovery(t, f.Client, learners, call))
	waitForMargin(t, f.cluster, 0)

	holder.Start()
	holder.process.checkedSize = math.MaxInt64
	err := f.cluster.RunFor(5 * time.Second)
	if expected := "move the data directory aside"; len(f.cluster.violations) != 1 || !strings.Contains(fmt.Sprint(holder.Failure), expected) {
		t.Fatalf("violations are %v, expected only that %s stops with %q\n%s", err, holder.Name, expected, f.cluster.Describe())
	}
	f.cluster.violations = nil
	restartAsLearners(t, f.cluster, []*Replica{holder})
	waitForMargin(t, f.cluster, 1)
}

// The learners have accepted a truncation when the liar reveals a rotation to the survivors, which then refuse it.
func TestSecondRecoveryAfterOnlyLearnersAcceptATruncation(t *testing.T) {
	f := newHiddenRotationFixture(t)
	dropMessages(f.cluster, func(_ *Replica, outer peermsg.Message, inner pbft.Message) bool {
		return inner != nil || isType[*peermsg.Recoveries](outer)
	})
	require(t, submitRecoveryTerms(t, f.Client, f.lost, f.survivors, f.longHead.Size))
	sendHead(f.longHead, f.survivors...)
	f.cluster.Network.Intercept = nil
	requireStalledRecovery(t, f.cluster, f.lost[0])
	restartAsLearners(t, f.cluster, f.lost)
	recoverWithTerms(t, f.Client, f.lost, f.survivors)
	waitForMargin(t, f.cluster, 1)
}
