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
		{"is for epoch", func(terms *schema.RecoveryTerms) { terms.Epoch-- }},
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
