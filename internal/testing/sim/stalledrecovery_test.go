package sim

import (
	"crypto/ed25519"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/consensus/pbft"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

// spreadRecovery has liar send a signed recovery to recipients.
func spreadRecovery(call *protocol.Recover, liar *Replica, recipients ...*Replica) {
	message := new(peermsg.Recoveries)
	message.Pending = append(message.Pending, schema.RecoveryRecord{Recovery: call.Recovery, Admins: liar.cluster.Genesis.Admins})
	for _, recipient := range recipients {
		deliverAfter(0, liar, recipient, message)
	}
}

// The volumes return after the admins have signed. A survivor spreads the recovery before the next commit, and withholds its votes.
func TestRecoveryWithoutLearnersSupersedesAnUnusedOne(t *testing.T) {
	for name, lostSize := range map[string]int64{"lossless": 0, "truncating": largeLostSize} {
		t.Run(name, func(t *testing.T) {
			cluster, workload := bootIdleCluster(t, state.MaxStateVersion)
			liar, correct, survivors, late := cluster.Replicas[0], cluster.Replicas[1:], cluster.Replicas[:4], cluster.Replicas[4:]
			withholdMessages(liar, func(_ peermsg.Message, inner pbft.Message) bool { return inner != nil })
			mountVolumes := unmountVolumes(late...)
			startAll(late...)
			require(t, cluster.RunFor(2*time.Second))
			call := buildRecoveryCall(late, survivors, lostSize)
			signRecoveryCall(cluster, call)
			mountVolumes()
			startAll(late...)
			spreadRecovery(call, liar, survivors[1:]...)
			require(t, cluster.RunFor(10*time.Second))
			requireStalledRecovery(t, cluster, correct[0])

			call = buildRecoveryCall(nil, correct, 0)
			call.Terms.Abandoned = []string{liar.Name}
			require(t, submitSignedRecovery(t, workload.Client, correct, call))
			require(t, workload.Administer(&schema.RefreshShares{}))
			require(t, cluster.WaitUntilServing(10*time.Second, correct...))
		})
	}
}

// requireStalledRecovery requires that member commits nothing, and that its status refers the operator to the runbook.
func requireStalledRecovery(t *testing.T, cluster *Cluster, member *Replica) {
	t.Helper()
	size := member.Node.Status().Size
	require(t, cluster.RunFor(3*time.Second))
	if status := member.Node.Status(); status.Size != size || !status.HasPendingRecovery {
		t.Fatalf("expected %s to report a pending recovery at size %d:\n%s", member.Name, size, cluster.Describe())
	}
}

// newHiddenRotationFixture returns running participants. The survivors have executed a rotation of r4, whose head only a liar has.
func newHiddenRotationFixture(t *testing.T) *lossFixture {
	t.Helper()
	cluster, workload := bootIdleCluster(t, state.MaxStateVersion)
	lost, survivors, liar := cluster.Replicas[:3], cluster.Replicas[3:6], cluster.Replicas[6]
	epoch := liar.Node.Chain().Epoch()
	require(t, workload.Administer(&schema.RequireRotation{Member: survivors[0].Name}))
	cluster.Network.Intercept = func(from, to *Replica, payload []byte) [][]byte {
		if message, _ := decodePayload(payload); from == liar || to != liar && isType[*peermsg.Cosign](message) {
			return nil
		}
		return [][]byte{payload}
	}
	require(t, cluster.RunUntil(5*time.Second, "the liar has the boundary", func() bool { return liar.Node.Chain().Epoch() > epoch }))
	boundary := getCommittedHead(liar)
	crashAll(cluster.Replicas...)
	cluster.Network.Intercept = nil
	startAll(survivors...)
	restartAsLearners(t, cluster, lost)
	if size := getCommittedHead(survivors[0]).Size; size >= boundary.Size {
		t.Fatalf("the survivor has committed size %d, expected less than %d", size, boundary.Size)
	}
	return &lossFixture{Workload: workload, lost: lost, survivors: survivors, longHead: boundary}
}

// The liar reveals the boundary after the plan, and r4 erases its key.
func TestTruncationKeepsTheRotationOfAParticipant(t *testing.T) {
	f := newHiddenRotationFixture(t)
	call := buildRecoveryCall(f.lost, f.survivors, f.longHead.Size)
	sendHead(f.longHead, f.survivors...)
	require(t, f.cluster.RunFor(2*time.Second))
	if err := submitSignedRecovery(t, f.Client, f.lost, call); !strings.Contains(fmt.Sprint(err), "signing key of r4") {
		t.Fatalf("the recovery returned %v, expected a refusal that names the signing key of r4", err)
	}
	recoverWithTerms(t, f.Client, f.lost, f.survivors)
	waitForMargin(t, f.cluster, 1)
}

// The survivors have voted in an epoch that the recovery drops, as when a faulty leader reveals that epoch after the plan.
func TestTruncationUndoesAnEpochInWhichSurvivorsHaveVoted(t *testing.T) {
	cluster, workload := bootIdleCluster(t, state.MaxStateVersion)
	lost, abandoned, survivors := cluster.Replicas[:3], cluster.Replicas[3:5], cluster.Replicas[5:]
	head := getCommittedHead(survivors[0])
	kept := slices.Clone(cluster.Entries()[:head.Size])
	rotate(t, workload, abandoned[0])
	require(t, cluster.RunFor(2*time.Second))
	crashAll(abandoned...)
	restartAsLearners(t, cluster, lost)
	call := buildRecoveryCall(lost, survivors, getCommittedHead(survivors[0]).Size)
	call.Tree, call.Terms.Head, call.Terms.Epoch, call.Terms.Abandoned = head.Tree, head, head.Seal.Epoch, listNames(abandoned)
	participants := slices.Concat(lost, survivors)
	for _, participant := range participants {
		participant.process.checkedSize = math.MaxInt64 // its whole log is checked after its truncation
	}
	resetChecker(cluster, kept)
	require(t, submitSignedRecovery(t, workload.Client, lost, call))
	for range 2 { // a restart reads the dropped votes again, in an epoch with their number or a later one
		require(t, cluster.RunUntil(15*time.Second, "the recovered epoch ends", func() bool {
			return survivors[0].Node != nil && survivors[0].Node.Chain().Epoch() > head.Seal.Epoch
		}))
		crashAll(survivors...)
		startAll(survivors...)
		waitForMargin(t, cluster, 0)
	}
}

// An empty learner knows only the admins of the genesis, whose keys may have leaked since they were retired.
func TestRetiredAdminsCannotRecoverAnEmptyLearner(t *testing.T) {
	cluster, workload := bootIdleCluster(t, state.MaxStateVersion)
	learner, liar := cluster.Replicas[5], cluster.Replicas[6]
	replaceAdmins(t, workload)
	dropMessages(cluster, func(_ *Replica, outer peermsg.Message, _ pbft.Message) bool {
		return isType[*peermsg.FetchEntries](outer)
	})
	restartAsLearners(t, cluster, []*Replica{learner})
	tree, err := learner.Node.Log().TreeAt(learner.Node.Log().Size())
	require(t, err)
	call := buildRecoveryCall(nil, []*Replica{liar}, 0)
	call.Tree = schema.Tree{Size: tree.N, Root: tree.Hash}
	call.Terms = &schema.RecoveryTerms{Time: schema.TimestampOf(liar.getWallTime().Add(time.Hour)), Abandoned: listNames(cluster.Replicas[:5])}
	signRecoveryCall(cluster, call)
	spreadRecovery(call, liar, learner)
	require(t, cluster.RunFor(100*time.Millisecond))
	liar.Crash()
	cluster.Network.Intercept = nil
	waitForMargin(t, cluster, 1)
}

var laterAdminKey = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

// replaceAdmins retires the admins of the genesis.
func replaceAdmins(t *testing.T, w *Workload) {
	t.Helper()
	key := schema.PublicKeyOf(laterAdminKey)
	require(t, w.Administer(&schema.SetAdmins{Admins: schema.Admins{Threshold: 1, Keys: []schema.PublicKey{key}}}))
}
