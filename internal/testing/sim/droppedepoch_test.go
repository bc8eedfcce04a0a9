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
	"github.com/lomafreight/septet/verify"
)

// recoverBeforeRotations drops rotationCount key rotations of r6, abandons r6 and r7, and runs until the recovered epoch has ended.
// The next epoch has the number of the first dropped one, and most of its keys. It returns the last head of that dropped epoch,
// with cosignatures that the recovered chain accepts, and the dropped chain.
func recoverBeforeRotations(t *testing.T, rotationCount int) (*Workload, *schema.Head, *verify.Chain) {
	t.Helper()
	return recoverWithClockOffset(t, rotationCount, 0)
}

// recoverWithClockOffset is recoverBeforeRotations, and sets the participants' ClockOffset once the recovery is dated.
func recoverWithClockOffset(t *testing.T, rotationCount int, clockOffset time.Duration) (*Workload, *schema.Head, *verify.Chain) {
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
	lostSize, droppedChain := getCommittedHead(liars[0]).Size, liars[0].Node.Chain()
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
	for _, participant := range slices.Concat(lost, survivors) {
		participant.ClockOffset += clockOffset
	}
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
	return workload, &dropped, droppedChain
}

func TestEpochAfterARecoveryIgnoresAHeadOfTheDroppedEpoch(t *testing.T) {
	workload, dropped, _ := recoverBeforeRotations(t, 1)
	sendHead(dropped, workload.cluster.Replicas[:5]...)
	waitForMargin(t, workload.cluster, 0)
}

// requireRejoinAfterOffer empties r7 and offers it links at its start. It must rejoin with the chain of the survivor.
func requireRejoinAfterOffer(t *testing.T, cluster *Cluster, links []schema.EpochLink, restarts bool) {
	t.Helper()
	survivor, empty := cluster.Replicas[4], cluster.Replicas[6]
	empty.WipeData()
	empty.cosignedSize = 0
	empty.Start()
	if reply := empty.Node.ReceiveOffer(&protocol.OfferLinks{Links: links}); reply.Epoch != uint64(len(links)) {
		t.Fatalf("%s is in epoch %d after an offer of %d links, expected it to take all", empty.Name, reply.Epoch, len(links))
	}
	if restarts {
		empty.Crash()
		empty.Start()
	}
	waitForMargin(t, cluster, 1)
	if !slices.EqualFunc(empty.Node.Chain().LinksFrom(0), survivor.Node.Chain().LinksFrom(0), func(a, b schema.EpochLink) bool { return a.Boundary.Tree == b.Boundary.Tree }) {
		t.Errorf("the epoch chain of %s differs from that of %s", empty.Name, survivor.Name)
	}
	if count := len(empty.Node.BuildRecoveriesReply().Records); count != 1 {
		t.Errorf("%s serves %d recovery records, expected 1", empty.Name, count)
	}
}

func TestEmptyReplicaReplacesADroppedLinkAndRejoins(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		t.Run(fmt.Sprint("restarts=", restarts), func(t *testing.T) {
			workload, boundary, dropped := recoverBeforeRotations(t, 2)
			links := append(slices.Clone(workload.cluster.Replicas[4].Node.Chain().LinksFrom(0)), schema.EpochLink{Boundary: *boundary, Next: *dropped.Latest()})
			waitForMargin(t, workload.cluster, 0)
			requireRejoinAfterOffer(t, workload.cluster, links, restarts)
		})
	}
}

// The offer has the dropped link of the recovered epoch, and then links of the recovered log, which retire the record's endorsing keys.
func TestEmptyReplicaReplacesADroppedLinkBeforeValidOnes(t *testing.T) {
	workload, _, dropped := recoverBeforeRotations(t, 1)
	requireRejoinAfterOffer(t, workload.cluster, appendRecoveredLinks(t, workload.cluster, dropped), false)
}

// The replica should replace the link, but has no consistency proof. The offset stands for a leader that backdates its batches.
// See journal/bugs/recovery/clock-skew-blocks-chain-repair.md.
func TestKnownBugBackdatedLinksKeepAnEmptyReplicaOnADroppedLink(t *testing.T) {
	workload, _, dropped := recoverWithClockOffset(t, 1, -20*time.Second)
	cluster := workload.cluster
	links, empty := appendRecoveredLinks(t, cluster, dropped), cluster.Replicas[6]
	empty.WipeData()
	empty.Start()
	empty.Node.ReceiveOffer(&protocol.OfferLinks{Links: links})
	require(t, cluster.RunFor(15*time.Second))
	if record := &cluster.Replicas[4].Node.BuildRecoveriesReply().Records[0]; !empty.Node.Chain().IsDroppedBy(record) {
		t.Errorf("%s has no dropped link, %s", empty.Name, bugIsFixed)
	}
}

// appendRecoveredLinks waits for the key rotations after recoverBeforeRotations, and returns the links of dropped, followed by theirs.
func appendRecoveredLinks(t *testing.T, cluster *Cluster, dropped *verify.Chain) []schema.EpochLink {
	t.Helper()
	waitForMargin(t, cluster, 0)
	require(t, cluster.RunFor(5*time.Second))
	liar := cluster.Replicas[6]
	liar.WipeData()
	liar.cosignedSize = 0
	liar.Start()
	liarKey := slices.Clone(liar.process.directory.SigningKey)
	liar.Crash()

	links := slices.Concat(dropped.LinksFrom(0), cluster.Replicas[4].Node.Chain().LinksFrom(dropped.Epoch()))
	boundary := &links[dropped.Epoch()].Boundary
	valid := slices.DeleteFunc(slices.Clone(boundary.Cosignatures), func(c schema.Cosignature) bool {
		return dropped.VerifyCosignature(boundary.Tree, &boundary.Seal, c) != nil
	})
	signature := schema.Sign(liarKey, boundary.CosignatureMessage(dropped.Origin(), boundary.Seal.CosignatureTime()))
	boundary.Cosignatures = slices.Concat(valid, []schema.Cosignature{{Member: dropped.Latest().ByName(liar.Name).ID, Signature: signature}})
	return links
}

// Otherwise a dropped link could end the current epoch, for which the recovered log has no link to replace it.
func TestKeysOfADroppedBranchAndTwoLiarsFormNoQuorum(t *testing.T) {
	workload, _, dropped := recoverBeforeRotations(t, 1)
	require(t, workload.cluster.RunFor(10*time.Second))
	chain := workload.cluster.Replicas[4].Node.Chain()
	recovered, err := chain.Membership(dropped.Epoch() - 1)
	require(t, err)
	unchanged := slices.DeleteFunc(slices.Clone(recovered.Members), func(m schema.Member) bool { return chain.Latest().ByKey(m.SigningKey) == nil })
	if len(unchanged)+recovered.MaxFaulty() >= recovered.Quorum() {
		t.Errorf("%d keys of the recovered epoch are in force, expected only those of the 2 abandoned members", len(unchanged))
	}
	waitForMargin(t, workload.cluster, 0)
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
