package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

// restoreBeforeRotations restores every replica from a log that precedes two rotations of each key and a share refresh.
// It returns an unsigned recovery that skips to the latest epoch, without the last abandonedCount replicas, which are stopped.
func restoreBeforeRotations(t *testing.T, abandonedCount int) (*Workload, *protocol.Recover) {
	t.Helper()
	cluster, workload := bootIdleCluster(t, state.MaxStateVersion)
	restoreBackup := createLogBackup(t, cluster.Replicas[0])
	workload.resolver.Close() // the checker must see no answer from the dropped branch
	rotate(t, workload, cluster.Replicas...)
	refreshShares(t, workload)
	rotate(t, workload, slices.Concat(cluster.Replicas[1:], cluster.Replicas[:1])...)
	require(t, cluster.RunFor(2*time.Second))
	latestEpoch := cluster.Replicas[0].Node.Chain().Epoch()

	restoreBackup()
	require(t, cluster.RunFor(3*time.Second))
	participants, abandoned := cluster.Replicas[:7-abandonedCount], cluster.Replicas[7-abandonedCount:]
	crashAll(abandoned...)
	call := coverDroppedBranch(cluster, buildRecoveryCall(participants, participants[:1], 1))
	call.Terms.Survivors, call.Terms.Abandoned, call.Terms.Epoch = nil, listNames(abandoned), latestEpoch
	return workload, call
}

func TestRestoreFromBeforeEveryKeyRotationSkipsTheLostEpochs(t *testing.T) {
	workload, call := restoreBeforeRotations(t, 0)
	cluster := workload.cluster
	lostLinks := cluster.Replicas[0].Node.Chain().LinksFrom(call.Terms.Head.Seal.Epoch)
	require(t, submitSignedRecovery(t, workload.Client, cluster.Replicas, call))
	waitForMargin(t, cluster, 2)

	crashAll(cluster.Replicas...)
	startAll(cluster.Replicas...)
	for _, link := range lostLinks {
		sendHead(&link.Boundary, cluster.Replicas...)
		require(t, cluster.RunFor(300*time.Millisecond))
	}
	refreshShares(t, &Workload{Client: cluster.NewClient()})
	waitForMargin(t, cluster, 2)
}

// One abandoned member has the restored log. The other is empty, and first gets a chain that ends with a lost boundary.
func TestAbandonedMembersRejoinAcrossSkippedEpochs(t *testing.T) {
	workload, call := restoreBeforeRotations(t, 2)
	cluster := workload.cluster
	participants, restored, empty := cluster.Replicas[:5], cluster.Replicas[5], cluster.Replicas[6]
	require(t, submitSignedRecovery(t, workload.Client, participants, call))
	crashAll(participants...)
	startAll(participants...)
	waitForMargin(t, cluster, 0)

	empty.WipeData()
	startAll(restored, empty)
	empty.Node.ReceiveOffer(&protocol.OfferLinks{Links: participants[0].Node.Chain().LinksFrom(0)[:protocol.MaxLinksPerOffer]})
	waitForMargin(t, cluster, 2)
}

func TestInvalidSkipOfEpochsIsRefused(t *testing.T) {
	workload, call := restoreBeforeRotations(t, 0)
	cluster := workload.cluster
	for _, test := range []struct {
		expected  string
		editTerms func(*schema.RecoveryTerms)
	}{
		{"has erased the signing key", func(terms *schema.RecoveryTerms) { terms.Epoch = terms.Head.Seal.Epoch }},
		{"has erased the signing key of r1", func(terms *schema.RecoveryTerms) { terms.Epoch-- }},
		{"is for epoch", func(terms *schema.RecoveryTerms) { terms.Epoch++ }},
		{"has no survivor", func(terms *schema.RecoveryTerms) { terms.Survivors = []string{"other"} }},
		{"has not caught up", func(terms *schema.RecoveryTerms) { terms.Head = nil }},
	} {
		invalid := &protocol.Recover{Recovery: schema.Recovery{Tree: call.Tree, Marks: call.Marks, Terms: new(*call.Terms)}}
		test.editTerms(invalid.Terms)
		if err := submitSignedRecovery(t, workload.Client, cluster.Replicas, invalid); !strings.Contains(fmt.Sprint(err), test.expected) {
			t.Errorf("the recovery returned %v, expected a refusal with %q", err, test.expected)
		}
	}
	if err := sendRecoveryCall(t, workload.Client, cluster.Replicas, call); !strings.Contains(fmt.Sprint(err), "unauthorized") {
		t.Errorf("the recovery without approvals returned %v, expected an unauthorized one", err)
	}
}

// The learners have fetched the latest epoch from the other members, so the admins cannot return to an earlier log.
func TestMembersThatHoldTheLatestEpochSkipNothing(t *testing.T) {
	cluster, workload := bootIdleCluster(t, state.MaxStateVersion)
	lost, survivors := cluster.Replicas[:5], cluster.Replicas[5:]
	head := getCommittedHead(lost[0])
	rotate(t, workload, lost...)
	require(t, cluster.RunFor(2*time.Second))
	restartAsLearners(t, cluster, lost)
	require(t, cluster.RunFor(3*time.Second))
	call := coverDroppedBranch(cluster, buildRecoveryCall(lost, survivors, 1))
	call.Tree, call.Terms.Head, call.Terms.Survivors, call.Terms.Abandoned = head.Tree, head, nil, listNames(survivors)
	if err := submitSignedRecovery(t, workload.Client, lost, call); !strings.Contains(fmt.Sprint(err), "lacks that epoch") {
		t.Errorf("the recovery returned %v, expected a refusal because the members hold its epoch", err)
	}
}

// buildRestoreCall returns an unsigned recovery to head in epoch, which abandons all replicas but participants.
func buildRestoreCall(head *schema.Head, epoch uint64, participants []*Replica) *protocol.Recover {
	cluster := participants[0].cluster
	call := coverDroppedBranch(cluster, buildRecoveryCall(participants, participants[:1], 0))
	call.Tree, call.Terms.Head, call.Terms.Survivors, call.Terms.Epoch = head.Tree, head, nil, epoch
	call.Terms.Abandoned = listNames(slices.DeleteFunc(slices.Clone(cluster.Replicas), func(r *Replica) bool { return slices.Contains(participants, r) }))
	return call
}

// interruptSkip restores a log that precedes the rotations of the replicas at rotatedIndexes, the first of which is 0. Four
// of r1 to r5 accept a recovery that skips one epoch, the one at failingIndex crashes, and then r6 and r7 start.
func interruptSkip(t *testing.T, failingIndex int, rotatedIndexes ...int) (*Workload, *protocol.Recover) {
	t.Helper()
	cluster, workload := bootIdleCluster(t, state.MaxStateVersion)
	replicas := cluster.Replicas
	data, entries := replicas[0].Data.Clone(), slices.Clone(cluster.Entries()[:replicas[0].Node.Log().Size()])
	require(t, data.Remove("wal"))
	workload.resolver.Close() // the checker must see no answer from the dropped branch
	for _, index := range rotatedIndexes {
		rotate(t, workload, replicas[index])
	}
	require(t, cluster.RunFor(2*time.Second))
	for _, replica := range replicas {
		replica.WipeData()
		replica.Data, replica.cosignedSize = data.Clone(), 0
	}
	resetChecker(cluster, entries)
	startAll(replicas[:5]...)
	require(t, cluster.RunFor(4*time.Second))
	call := buildRestoreCall(getCommittedHead(replicas[0]), replicas[0].Node.Chain().Epoch(), replicas[:5])
	crashAll(replicas[failingIndex])
	accepting := slices.Concat(replicas[:failingIndex], replicas[failingIndex+1:5])
	err := submitSignedRecovery(t, workload.Client, accepting, call) // after the truncation they hear no quorum, and refuse its repetition
	if slices.ContainsFunc(accepting, func(r *Replica) bool { return !r.Node.Status().HasPendingRecovery }) {
		t.Fatalf("the first recovery is not pending: %v", err)
	}
	startAll(replicas[5:]...)
	require(t, cluster.RunFor(4*time.Second))
	return workload, call
}

func TestPendingSkipIsReplacedByARecoveryForTheEpochOfItsHead(t *testing.T) {
	workload, first := interruptSkip(t, 0, 0)
	cluster := workload.cluster
	participants := cluster.Replicas[1:]
	resetChecker(cluster, slices.Clone(cluster.Entries()[:first.Tree.Size])) // the second recovery drops the padding of the first
	require(t, submitSignedRecovery(t, workload.Client, participants, buildRestoreCall(first.Terms.Head, first.Terms.Epoch-1, participants)))
	if err := sendRecoveryCall(t, workload.Client, participants[:4], first); !strings.Contains(fmt.Sprint(err), "has dropped epoch") {
		t.Errorf("the replaced recovery returned %v, expected a refusal that also holds once its epoch number is reused", err)
	}
	waitForMargin(t, cluster, 1)
}

func TestPendingSkipIsReplacedAlthoughAParticipantHasALaterLink(t *testing.T) {
	workload, first := interruptSkip(t, 4, 0, 6)
	cluster := workload.cluster
	if epoch := cluster.Replicas[5].Node.Chain().Epoch(); epoch != first.Terms.Epoch+1 {
		t.Fatalf("r6 is in epoch %d, expected %d", epoch, first.Terms.Epoch+1)
	}
	crashAll(cluster.Replicas[6])
	participants := slices.Concat(cluster.Replicas[:4], cluster.Replicas[5:6])
	require(t, submitSignedRecovery(t, workload.Client, participants, buildRestoreCall(first.Terms.Head, first.Terms.Epoch, participants)))
	waitForMargin(t, cluster, 0)
}

// The chain of the recovered branch verifies the head of the later backup, which the first recovery has dropped.
func TestBackupOfADroppedBranchSkipsNoEpoch(t *testing.T) {
	cluster, workload := bootIdleCluster(t, state.MaxStateVersion)
	replicas := cluster.Replicas
	restoreEarlierBackup := createLogBackup(t, replicas[0])
	workload.resolver.Close() // the checker must see no answer from the dropped branch
	workload.FloodRegistrations(replicas[0], 3)
	require(t, cluster.RunFor(3*time.Second))
	restoreDroppedBackup := createLogBackup(t, replicas[0])
	recoverBackup := func(restoreBackup func()) error {
		restoreBackup()
		require(t, cluster.RunFor(3*time.Second))
		return submitSignedRecovery(t, workload.Client, replicas, buildRestoreCall(getCommittedHead(replicas[0]), replicas[0].Node.Chain().Epoch(), replicas))
	}
	require(t, recoverBackup(restoreEarlierBackup))
	waitForMargin(t, cluster, 2)
	require(t, cluster.RunFor(3*time.Second))
	if err := recoverBackup(restoreDroppedBackup); strings.Count(fmt.Sprint(err), "an earlier recovery has dropped") != len(replicas) {
		t.Fatalf("the recovery of the dropped branch returned %v, expected a refusal by each member", err)
	}
	require(t, recoverBackup(restoreEarlierBackup))
	waitForMargin(t, cluster, 2)
}
