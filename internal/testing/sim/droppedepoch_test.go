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

// recoverBeforeRotations drops rotationCount key rotations of r6, abandons r6 and r7, and runs until the recovered epoch has ended.
// The next epoch has the number of the first dropped one, and most of its keys. It returns the last head of that dropped epoch,
// with cosignatures that the recovered chain accepts, and the last dropped membership.
func recoverBeforeRotations(t *testing.T, rotationCount int) (*Workload, *schema.Head, *schema.Membership) {
	t.Helper()
	cluster, workload := bootIdleCluster(t, 2) // in version 3, padding ends the recovered epoch above the dropped head
	lost, survivors, liars := cluster.Replicas[:4], cluster.Replicas[4:5], cluster.Replicas[5:]
	survivor := survivors[0]
	signingKeys := map[schema.PublicKey]ed25519.PrivateKey{}
	for _, cosigner := range slices.Concat(lost, liars) {
		key := slices.Clone(cosigner.process.directory.SigningKey)
		signingKeys[schema.PublicKeyOf(key)] = key
	}
	kept := slices.Clone(cluster.Entries())
	survivor.Crash()
	rotate(t, workload, liars[0])
	workload.FloodRegistrations(lost[0], 200)
	require(t, cluster.RunFor(2*time.Second))
	dropped := *getCommittedHead(liars[0])
	if rotationCount > 1 {
		rotate(t, workload, slices.Repeat(liars[:1], rotationCount-1)...)
		require(t, cluster.RunFor(time.Second))
		dropped = liars[0].Node.Chain().LinksFrom(dropped.Seal.Epoch)[0].Boundary
	}
	lostSize, droppedMembership := getCommittedHead(liars[0]).Size, liars[0].Node.Chain().Latest()
	crashAll(cluster.Replicas...)
	resetChecker(cluster, kept)
	for _, replica := range lost {
		replica.cosignedSize = 0
	}
	survivor.Start()
	restartAsLearners(t, cluster, lost)
	require(t, cluster.RunFor(2*time.Second))
	call := buildRecoveryCall(lost, survivors, lostSize)
	call.Terms.Abandoned = listNames(liars)
	signRecoveryCall(cluster, call)
	_ = sendRecoveryCall(t, workload.Client, lost, call) // the learners truncate first
	require(t, cluster.RunFor(time.Second))
	require(t, sendRecoveryCall(t, workload.Client, lost, call))
	require(t, cluster.RunUntil(15*time.Second, "the recovered epoch ends", func() bool {
		return survivor.Node != nil && survivor.Node.Chain().Epoch() == dropped.Seal.Epoch
	}))

	// The liars have kept every cosignature of the head, and their own earlier keys.
	dropped.Cosignatures = nil
	chain := survivor.Node.Chain()
	for _, member := range chain.Latest().Members {
		if key := signingKeys[member.SigningKey]; key != nil {
			signature := schema.Sign(key, dropped.CosignatureMessage(chain.Origin(), dropped.Seal.CosignatureTime()))
			dropped.Cosignatures = append(dropped.Cosignatures, schema.Cosignature{Member: member.ID, Signature: signature})
		}
	}
	require(t, chain.VerifyHead(&dropped))
	return workload, &dropped, droppedMembership
}

func TestEpochAfterARecoveryIgnoresAHeadOfTheDroppedEpoch(t *testing.T) {
	workload, dropped, _ := recoverBeforeRotations(t, 1)
	sendHead(dropped, workload.cluster.Replicas[:5]...)
	waitForMargin(t, workload.cluster, 0)
}

// An expected failure: the empty replica should rejoin whatever links a liar offers. See journal/bug-recovery-reused-epoch-numbers.md.
func TestKnownBugDroppedLinkKeepsAnEmptyReplicaFromRejoining(t *testing.T) {
	workload, boundary, next := recoverBeforeRotations(t, 2)
	cluster := workload.cluster
	survivor, empty := cluster.Replicas[4], cluster.Replicas[6]
	links := append(slices.Clone(survivor.Node.Chain().LinksFrom(0)), schema.EpochLink{Boundary: *boundary, Next: *next})
	waitForMargin(t, cluster, 0)

	empty.WipeData()
	empty.cosignedSize = 0
	empty.Start()
	empty.Node.ReceiveOffer(&protocol.OfferLinks{Links: links})
	require(t, cluster.RunFor(90*time.Second))
	if margin := survivor.Node.Status().Margin; margin != 0 {
		t.Fatalf("the margin is %d, %s", margin, bugIsFixed)
	}
	empty.WipeData()
	requireRejoin(t, workload, empty)
}

// The member stops between its truncation and the reset of its WAL, and returns after the recovered epoch.
func TestTruncatedMemberWithVotesOfALaterEpochRejoins(t *testing.T) {
	cluster, workload := bootIdleCluster(t, state.MaxStateVersion)
	lost, abandoned, survivors := cluster.Replicas[:3], cluster.Replicas[3], cluster.Replicas[4:]
	absent, head := survivors[2], getCommittedHead(survivors[0])
	kept := slices.Clone(cluster.Entries()[:head.Size])
	rotate(t, workload, slices.Repeat([]*Replica{abandoned}, len(lost)+1)...)
	require(t, cluster.RunFor(2*time.Second))
	abandoned.Crash()
	restartAsLearners(t, cluster, lost)
	call := buildRecoveryCall(lost, survivors, getCommittedHead(survivors[0]).Size)
	call.Tree, call.Terms.Head, call.Terms.Epoch, call.Terms.Abandoned = head.Tree, head, head.Seal.Epoch, []string{abandoned.Name}
	for _, participant := range slices.Concat(lost, survivors) {
		participant.process.checkedSize = math.MaxInt64 // its whole log is checked after its truncation
	}
	resetChecker(cluster, kept)
	dropMessages(cluster, func(to *Replica, outer peermsg.Message, _ pbft.Message) bool {
		return to == absent && isType[*peermsg.HelloReply](outer)
	})
	require(t, submitSignedRecovery(t, workload.Client, lost, call))
	require(t, cluster.RunFor(2*time.Second))
	absent.Crash()
	cluster.Network.Intercept = nil
	call = buildRecoveryCall(lost, survivors[:2], 0)
	call.Terms.Abandoned = []string{abandoned.Name, absent.Name}
	require(t, submitSignedRecovery(t, workload.Client, lost, coverDroppedBranch(cluster, call)))
	waitForMargin(t, cluster, 0)

	absent.Start()
	err := cluster.RunFor(5 * time.Second)
	if expected := "move the data directory aside"; len(cluster.violations) != 1 || !strings.Contains(fmt.Sprint(absent.Failure), expected) {
		t.Fatalf("violations are %v, expected only that %s stops with %q\n%s", err, absent.Name, expected, cluster.Describe())
	}
	cluster.violations = nil
	restartAsLearners(t, cluster, []*Replica{absent})
	waitForMargin(t, cluster, 1)
}
