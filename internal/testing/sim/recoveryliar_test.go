package sim

import (
	"errors"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/consensus/pbft"
	"github.com/lomafreight/septet/internal/log/ledger"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/replica/keystore"
	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

// A lossFixture is a stopped cluster whose survivors lack the last committed batches.
type lossFixture struct {
	*Workload
	lost, abandoned, survivors []*Replica
	// The short head adds four requests to the survivors' log, and the long head more than a recovered epoch does.
	shortHead, longHead *schema.Head
}

func getCommittedHead(replica *Replica) *schema.Head {
	return replica.Node.BuildChainReply(&protocol.GetChain{}).Head
}

func sendHead(head *schema.Head, replicas ...*Replica) {
	for _, replica := range replicas {
		replica.Node.ReceiveChain(&protocol.ChainReply{Head: head})
	}
}

func newLossFixture(t *testing.T) *lossFixture {
	t.Helper()
	return newLongLossFixture(t, 0)
}

// newLongLossFixture also loses extraBatchCount batches after the long head.
func newLongLossFixture(t *testing.T, extraBatchCount int) *lossFixture {
	t.Helper()
	cluster, workload := bootIdleCluster(t, state.MaxStateVersion)
	f := &lossFixture{Workload: workload, lost: cluster.Replicas[:3], abandoned: cluster.Replicas[3:5], survivors: cluster.Replicas[5:]}
	kept := slices.Clone(cluster.Entries())
	crashAll(f.survivors...)
	commitRegistrations := func(count int) *schema.Head {
		workload.FloodRegistrations(f.lost[0], count)
		require(t, cluster.RunFor(2*time.Second))
		return getCommittedHead(f.abandoned[0])
	}
	f.shortHead, f.longHead = commitRegistrations(4), commitRegistrations(200)
	for range extraBatchCount {
		size := getCommittedHead(f.abandoned[0]).Size
		workload.FloodRegistrations(f.lost[0], 1)
		require(t, cluster.RunUntil(time.Second, "the batch commits", func() bool { return getCommittedHead(f.abandoned[0]).Size > size }))
	}
	crashAll(cluster.Replicas...)
	resetChecker(cluster, kept)
	for _, replica := range f.lost {
		replica.WipeData()
		replica.cosignedSize = 0
	}
	return f
}

// startParticipants starts the learners and the survivors, and lets them catch up.
func (f *lossFixture) startParticipants(t *testing.T) []*Replica {
	t.Helper()
	participants := slices.Concat(f.lost, f.survivors)
	startAll(participants...)
	require(t, f.cluster.RunFor(3*time.Second))
	return participants
}

func withholdMessages(liar *Replica, isWithheld func(outer peermsg.Message, inner pbft.Message) bool) {
	liar.IsFaulty = true
	liar.cluster.Network.Intercept = func(from, _ *Replica, payload []byte) [][]byte {
		if from == liar && isWithheld(decodePayload(payload)) {
			return nil
		}
		return [][]byte{payload}
	}
}

func TestLiarThatAnnouncesALostSizeDoesNotStallARecovery(t *testing.T) {
	f := newLossFixture(t)
	withholdMessages(f.abandoned[0], func(outer peermsg.Message, _ pbft.Message) bool {
		return isType[*peermsg.Entries](outer) || isType[*peermsg.SnapshotPart](outer) || isType[*peermsg.Fragment](outer)
	})
	f.requireRecoveryBesideLiar(t)
}

// The liar sends more batches than a member can propose again, and withholds the last, which has the only head.
func TestLiarThatSendsPartOfALongLostBranchDoesNotStallARecovery(t *testing.T) {
	f := newLongLossFixture(t, ledger.MaxRecentBatches+10)
	liar := f.abandoned[0]
	f.cluster.Network.Intercept = func(from, to *Replica, payload []byte) [][]byte {
		switch message, _ := decodePayload(payload); message := message.(type) {
		case *peermsg.FetchSnapshot:
			if to == liar {
				return nil
			}
		case *peermsg.FetchEntries:
			if to == liar {
				deliverAfter(0, liar, from, buildReplyWithoutLastBatch(t, liar, message))
				return nil
			}
		}
		return [][]byte{payload}
	}
	f.requireRecoveryBesideLiar(t)
}

func buildReplyWithoutLastBatch(t *testing.T, source *Replica, request *peermsg.FetchEntries) *peermsg.Entries {
	t.Helper()
	entries, err := source.Node.Log().ReadEntries(request.Start, request.Goal-1, peermsg.MaxFetchBytes)
	require(t, err)
	for len(entries) > 0 && !schema.IsSeal(entries[len(entries)-1]) {
		entries = entries[:len(entries)-1]
	}
	proof, err := source.Node.Log().ProveConsistency(request.Start+int64(len(entries)), request.Goal)
	require(t, err)
	return &peermsg.Entries{FetchEntries: *request, Entries: entries, Proof: proof}
}

// The learners need a snapshot. The liar offers the largest one, and sends no chunk of it.
func TestLiarThatOffersALostSnapshotDoesNotStallARecovery(t *testing.T) {
	f := newLossFixture(t)
	interceptWithoutEntries(f.cluster, func(from, _ *Replica, message peermsg.Message) bool {
		part, isPart := message.(*peermsg.SnapshotPart)
		return from != f.abandoned[0] || !isPart || part.Size == 0
	})
	f.requireRecoveryBesideLiar(t)
}

// A snapshot would replace the survivors' last bundle, which no peer can supply again.
func TestLiarThatSendsOnlyALostSnapshotErasesNoEntryOfASurvivor(t *testing.T) {
	f := newLossFixture(t)
	liar := f.abandoned[0]
	f.cluster.Network.Intercept = func(from, to *Replica, payload []byte) [][]byte {
		message, _ := decodePayload(payload)
		if request, isFetch := message.(*peermsg.FetchEntries); isFetch && to == liar {
			deliverAfter(0, to, from, &peermsg.Entries{FetchEntries: *request})
			return nil
		}
		if isType[*peermsg.FetchTiles](message) && to == liar {
			return nil
		}
		return [][]byte{payload}
	}
	keptSize := int64(len(f.cluster.Entries()))
	f.startLiar()
	f.startParticipants(t)
	require(t, f.cluster.RunFor(5*time.Second))
	for _, survivor := range f.survivors {
		_, err := survivor.Node.Log().ReadEntries(0, keptSize, 1<<30)
		require(t, err)
	}
}

// Only two members hold the long branch, and they are correct.
func TestLaggingSurvivorsCatchUpFromTwoHolders(t *testing.T) {
	f := newLongLossFixture(t, ledger.MaxRecentBatches+10)
	startAll(f.abandoned...)
	f.startParticipants(t)
	recoverWithTerms(t, f.Client, f.lost, slices.Concat(f.abandoned, f.survivors))
	waitForMargin(t, f.cluster, 2)
}

// startLiar starts the first abandoned member on the dropped branch.
func (f *lossFixture) startLiar() {
	liar := f.abandoned[0]
	liar.IsFaulty = true
	liar.Start()
	liar.process.checkedSize = liar.Node.Log().Size() // its log is known to differ
}

// requireRecoveryBesideLiar recovers while the first abandoned member runs on the dropped branch.
func (f *lossFixture) requireRecoveryBesideLiar(t *testing.T) {
	t.Helper()
	learner, kept := f.lost[0], slices.Clone(f.cluster.Entries())
	f.startLiar()
	participants := f.startParticipants(t)
	require(t, f.cluster.RunUntil(10*time.Second, "the learners have the survivors' log", func() bool {
		return !slices.ContainsFunc(f.lost, func(r *Replica) bool { return r.Node.Log().Size() < f.survivors[0].Node.Status().Size })
	}))

	var awaited schema.Head
	require(t, wire.Unmarshal(learner.Node.Status().AwaitedHead, &awaited))
	epoch := learner.Node.Chain().Epoch()
	for _, participant := range participants {
		participant.process.checkedSize = math.MaxInt64 // its whole log is checked after its truncation
	}
	resetChecker(f.cluster, kept)
	intercept := f.cluster.Network.Intercept
	f.cluster.Network.Intercept = func(from, to *Replica, payload []byte) [][]byte {
		if message, _ := decodePayload(payload); to == f.abandoned[0] && isType[*peermsg.HeadUpdate](message) {
			return nil // the liar would exit for a head of the padded log
		}
		return intercept(from, to, payload)
	}
	require(t, submitRecoveryTerms(t, f.Client, f.lost, f.survivors, awaited.Size))
	require(t, f.cluster.RunUntil(10*time.Second, "the recovered epoch ends", func() bool {
		if f.abandoned[0].Node == nil { // it has exited for a batch of the recovered branch
			f.startLiar()
		}
		f.abandoned[0].process.isOnDroppedBranch = true
		return slices.ContainsFunc(f.lost, func(r *Replica) bool { return r.Node.Chain().Epoch() > epoch })
	}))
}

func TestHeadAboveTheLostSizeDoesNotStallARecovery(t *testing.T) {
	for name, isSentFirst := range map[string]bool{"before the submission": true, "after the submission": false} {
		t.Run(name, func(t *testing.T) {
			f := newLossFixture(t)
			participants := f.startParticipants(t)
			if isSentFirst {
				sendHead(f.longHead, participants...)
			}
			require(t, submitRecoveryTerms(t, f.Client, f.lost, f.survivors, f.shortHead.Size))
			sendHead(f.longHead, participants...)
			waitForMargin(t, f.cluster, 0)
		})
	}
}

// The survivor has executed a batch, and receives its head only after the learners have accepted the loss.
func TestRecoveryKeepsAHeadThatASurvivorCommitsLate(t *testing.T) {
	t.Run("with a lost size", func(t *testing.T) { recoverBeforeALateHead(t, true) })
	t.Run("without a lost size", func(t *testing.T) { recoverBeforeALateHead(t, false) })
}

// recoverBeforeALateHead removes the learners' size marks unless hasLostSize, since they would refuse the recovery otherwise.
func recoverBeforeALateHead(t *testing.T, hasLostSize bool) {
	cluster, workload := bootIdleCluster(t, state.MaxStateVersion)
	lost, survivors := cluster.Replicas[:3], cluster.Replicas[5:]
	survivors[0].Crash()
	workload.FloodRegistrations(lost[0], 1)
	size := survivors[1].Node.Log().Size()
	require(t, cluster.RunUntil(time.Second, "the batch commits", func() bool { return getCommittedHead(survivors[1]).Size > size }))
	head := getCommittedHead(survivors[1])
	crashAll(cluster.Replicas...)
	if !hasLostSize {
		for _, replica := range lost {
			require(t, errors.Join(replica.Keys.Remove(keystore.LogSizeFileName), replica.Keys.Sync()))
		}
	}
	startAll(survivors...)
	restartAsLearners(t, cluster, lost)
	if saved := getCommittedHead(survivors[1]); saved.Size >= head.Size {
		t.Fatalf("the survivor has saved a head of size %d, expected less than %d", saved.Size, head.Size)
	}
	call := buildRecoveryCall(lost, survivors, 0)
	call.Terms.Abandoned = listNames(cluster.Replicas[3:5])
	if hasLostSize {
		coverDroppedBranch(cluster, call)
	}
	require(t, submitSignedRecovery(t, workload.Client, lost, call))
	sendHead(head, survivors[1])
	waitForMargin(t, cluster, 0)
}

func TestSurvivorThatWithholdsItsViewChangeIsNamed(t *testing.T) {
	cluster, workload := bootIdleCluster(t, state.MaxStateVersion)
	lost, survivors, liar := cluster.Replicas[:3], cluster.Replicas[3:], cluster.Replicas[6]
	withholdMessages(liar, func(_ peermsg.Message, inner pbft.Message) bool {
		return isType[*pbft.ViewChange](inner) || isType[*pbft.NewView](inner)
	})
	restartAsLearners(t, cluster, lost)
	recoverWithTerms(t, workload.Client, lost, survivors)
	require(t, cluster.RunFor(3*time.Second))
	if !slices.ContainsFunc(cluster.Replicas[:6], func(r *Replica) bool { return strings.HasPrefix(r.Node.Status().WaitingFor, "the votes of r7,") }) {
		t.Fatalf("expected a member that waits for r7:\n%s", cluster.Describe())
	}
	for _, replica := range cluster.Replicas[:6] {
		if waitingFor := replica.Node.Status().WaitingFor; strings.ContainsAny(waitingFor, "456") {
			t.Errorf("%s waits for %s, expected it to name no correct survivor", replica.Name, waitingFor)
		}
	}
	recoverWithTerms(t, workload.Client, lost, survivors[:3])
	waitForMargin(t, cluster, 2)
}

func TestHeadThatIsRevealedAfterALosslessRecoveryDoesNotStallIt(t *testing.T) {
	f := newLossFixture(t)
	participants := f.startParticipants(t)
	recoverWithTerms(t, f.Client, f.lost, f.survivors)
	sendHead(f.longHead, participants...)
	waitForMargin(t, f.cluster, 0)
}

// No WAL is left. The batch that activated the sharing is in three logs, without its head.
func TestRecoveryKeepsAResharingThatOnlyLearnersHold(t *testing.T) {
	cluster, workload := bootIdleCluster(t, state.MaxStateVersion)
	refreshShares(t, workload)
	require(t, cluster.RunFor(10*time.Millisecond))
	crashAll(cluster.Replicas...)
	holders, emptied := cluster.Replicas[:3], cluster.Replicas[3:]
	for _, holder := range holders {
		require(t, holder.Data.Remove("wal"))
		holder.hasLostData = true
	}
	startAll(holders...)
	restartAsLearners(t, cluster, emptied)
	recoverWithTerms(t, workload.Client, cluster.Replicas, emptied[:1])
	waitForMargin(t, cluster, 2)
}

// Two learners abstain in the first view, and every head needs their cosignatures.
func TestSurvivorsThatVoteWithoutCosigningDoNotStallARecovery(t *testing.T) {
	cluster, workload := bootIdleCluster(t, state.MaxStateVersion)
	lost, survivors, liars := cluster.Replicas[:3], cluster.Replicas[3:], cluster.Replicas[5:]
	cluster.Network.Intercept = func(from, to *Replica, payload []byte) [][]byte {
		if message, _ := decodePayload(payload); isType[*peermsg.Cosign](message) && (slices.Contains(liars, from) || slices.Contains(liars, to)) {
			return nil
		}
		return [][]byte{payload}
	}
	restartAsLearners(t, cluster, lost)
	epoch := lost[0].Node.Chain().Epoch()
	recoverWithTerms(t, workload.Client, lost, survivors)
	require(t, cluster.RunUntil(time.Minute, "the recovered epoch ends", func() bool { return lost[0].Node.Chain().Epoch() > epoch }))
}
