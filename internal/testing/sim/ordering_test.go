package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/consensus/pbft"
	"github.com/lomafreight/septet/internal/replica/keystore"
	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/schema"
)

// dropMessages drops the messages between replicas for which isDropped is true.
func dropMessages(cluster *Cluster, isDropped func(to *Replica, outer peermsg.Message, inner pbft.Message) bool) {
	cluster.Network.Intercept = func(_, to *Replica, payload []byte) [][]byte {
		if outer, inner := decodePayload(payload); isDropped(to, outer, inner) {
			return nil
		}
		return [][]byte{payload}
	}
}

// Three replicas execute a boundary that the other four have only prepared. After a power loss the
// four need the votes of the three.
func TestBoundaryThatAMinorityExecutedIsDecidedAfterAPowerLoss(t *testing.T) {
	cluster, workload := bootCluster(t)
	require(t, workload.Drain(time.Second))
	ahead, rotating := cluster.Replicas[:3], cluster.Replicas[4]
	rotation := &schema.RequireRotation{Member: rotating.Name}
	workload.Submit(rotation, cluster.AdminKeys, nil)
	isDue := func() bool { return rotating.Node.CommittedView().IsRotationDue(5) }
	require(t, cluster.RunUntil(time.Second, "the rotation is due", isDue))
	slot := rotating.Node.CommittedView().Seal().Slot
	dropMessages(cluster, func(to *Replica, _ peermsg.Message, inner pbft.Message) bool {
		vote, isVote := inner.(*pbft.Vote)
		return !slices.Contains(ahead, to) && isCommitMessage(inner) && (!isVote || vote.Slot > slot)
	})
	require(t, cluster.RunFor(200*time.Millisecond))
	if first, last := ahead[0].Node.Log().Size(), rotating.Node.Log().Size(); first <= last {
		t.Fatalf("the logs have sizes %d and %d, expected the first to be ahead", first, last)
	}
	crashAll(cluster.Replicas...)
	cluster.Network.Intercept, workload.Interval = nil, requestInterval
	startAll(cluster.Replicas...)
	requireProgress(t, workload, 5*time.Second)
}

func listSeals(cluster *Cluster) (seals []*schema.Seal) {
	for _, encoded := range cluster.Entries() {
		if entry, _ := schema.ParseEntry(encoded); isType[*schema.Seal](entry) {
			seal, _ := entry.(*schema.Seal)
			seals = append(seals, seal)
		}
	}
	return seals
}

// Under load the leader has proposed further slots when a boundary is decided. Some replicas decide
// them too, and all must discard them.
func TestSlotsBehindABoundaryAreProposedAgain(t *testing.T) {
	cluster, workload := bootCluster(t)
	workload.Interval = 5 * time.Millisecond
	highestVotes := map[uint64]uint64{} // by epoch
	cluster.Network.Intercept = func(from, to *Replica, payload []byte) [][]byte {
		outer, inner := decodePayload(payload)
		if vote, isVote := inner.(*pbft.Vote); isVote && vote.Phase == pbft.PhaseCommit {
			highestVotes[vote.Epoch] = max(highestVotes[vote.Epoch], vote.Slot)
		}
		last, err := from.Node.Log().ReadEntry(from.Node.Log().Size() - 1)
		require(t, err)
		entry, _ := schema.ParseEntry(last)
		if seal, _ := entry.(*schema.Seal); seal.Epoch > from.Node.Chain().Epoch() {
			t.Fatalf("%s executed slot %d before the boundary ahead of it had committed", from.Name, seal.Slot)
		}
		if !isType[*peermsg.Cosign](outer) && !isCommitMessage(inner) {
			return [][]byte{payload}
		}
		// Late commit votes leave the leader time to propose slots behind a boundary, and late cosignatures leave the old epoch time to decide them.
		sender, p := from.process.directory.Self, to.process
		p.After(40*time.Millisecond, func() { p.inbox.Receive(sender, payload) })
		return nil
	}
	require(t, cluster.RunFor(requestInterval))
	rotate(t, workload, cluster.Replicas[2:4]...)
	hasVotedBehindABoundary := func() bool {
		return slices.ContainsFunc(cluster.Replicas[0].Node.Chain().LinksFrom(1), func(link schema.EpochLink) bool {
			return highestVotes[link.Boundary.Seal.Epoch] > link.Boundary.Seal.Slot
		})
	}
	// Whether a request arrives while a boundary is in flight is chance, so further boundaries follow until one has.
	for attempt := 0; attempt < 10 && !hasVotedBehindABoundary(); attempt++ {
		rotate(t, workload, cluster.Replicas[attempt%len(cluster.Replicas)])
	}
	require(t, workload.Drain(5*time.Second, cluster.Replicas...))
	if !hasVotedBehindABoundary() {
		t.Error("no slot behind a boundary was voted on")
	}
}

// One replica gets each decision late, so that it arrives while the same batch is being fetched.
func TestBatchThatIsBothFetchedAndDecidedExecutesOnce(t *testing.T) {
	cluster, workload := bootCluster(t)
	workload.Interval = 30 * time.Millisecond
	faultTarget, fetchCount := cluster.Replicas[5], 0
	cluster.Network.Intercept = func(from, to *Replica, payload []byte) [][]byte {
		outer, inner := decodePayload(payload)
		if to == faultTarget && isType[*peermsg.Entries](outer) {
			fetchCount++
		}
		if sender, p := from.process.directory.Self, to.process; to == faultTarget && isCommitMessage(inner) {
			p.After(cluster.DrawDuration(0, 150*time.Millisecond), func() { p.inbox.Receive(sender, payload) })
			return nil
		}
		return [][]byte{payload}
	}
	cluster.After(time.Second, findLeader(t, cluster).Crash)
	require(t, cluster.RunFor(2*time.Second))
	require(t, workload.Drain(5*time.Second, faultTarget))
	for slot, seal := range listSeals(cluster) {
		if seal.Slot != uint64(slot) {
			t.Fatalf("seal number %d is that of slot %d", slot, seal.Slot)
		}
	}
	if fetchCount == 0 {
		t.Error("the replica fetched no entries")
	}
}

func TestPowerLossRightAfterEachSignatureIsNoRollback(t *testing.T) {
	cluster, workload := bootCluster(t)
	faultTarget := cluster.Replicas[3]
	for skipCount := 0; skipCount < 36; skipCount += 3 {
		remaining := skipCount
		cluster.Network.Intercept = func(from, _ *Replica, payload []byte) [][]byte {
			if from == faultTarget && isSignedMessage(decodePayload(payload)) {
				remaining--
				if remaining == -1 {
					cluster.After(0, faultTarget.Crash)
				}
			}
			return [][]byte{payload}
		}
		require(t, cluster.RunUntil(time.Second, "the target has crashed", func() bool { return faultTarget.Node == nil }))
		faultTarget.Start()
		require(t, cluster.WaitUntilServing(time.Second, faultTarget))
	}
	require(t, workload.Drain(5*time.Second, cluster.Replicas...))
	if faultTarget.hasBeenLearner {
		t.Error("a peer holds a signature that was not durable")
	}
}

// A head is committed once five have cosigned it, whoever knows. A replica that has cosigned it
// must therefore attest its size, though it has not seen the quorum.
func TestAttestationCoversAHeadWhoseQuorumIsUnseen(t *testing.T) {
	cluster, workload := bootCluster(t)
	dropMessages(cluster, func(_ *Replica, outer peermsg.Message, _ pbft.Message) bool { return isType[*peermsg.Cosign](outer) })
	require(t, cluster.RunFor(7*time.Second))
	if workload.FailedLookups == 0 {
		t.Error("every lookup was answered from a head that five replicas have moved past")
	}
	cluster.Network.Intercept = nil
	require(t, workload.Drain(20*time.Second, cluster.Replicas...))
}

func TestLeaderThatStopsReadingIsReplacedOnceUnderABacklog(t *testing.T) {
	cluster, workload := bootCluster(t)
	leader := findLeader(t, cluster)
	dropMessages(cluster, func(to *Replica, outer peermsg.Message, _ pbft.Message) bool {
		return to == leader && (isType[*peermsg.Forward](outer) || isType[*peermsg.Bundle](outer) || isType[*peermsg.Watch](outer))
	})
	for _, entry := range cluster.Replicas[2:4] {
		workload.FloodRegistrations(entry, 1200) // more than a window
	}
	require(t, cluster.RunFor(2*time.Second))
	require(t, workload.Drain(time.Second, cluster.Replicas...))
	if status := cluster.Replicas[2].Node.Status(); status.View != 1 || status.QueuedRequests > 0 {
		t.Errorf("the view is %d with %d queued requests, expected 1 and none", status.View, status.QueuedRequests)
	}
}

// The replica is needed for the quorum, so it must vote on service requests while it has no certificate.
func TestFifthReplicaRenewsBehindServiceRequests(t *testing.T) {
	cluster, workload := bootCluster(t)
	returning := cluster.Replicas[4]
	returning.Crash()
	cluster.ClockOffset = 4 * time.Hour // the other six renew
	require(t, cluster.RunFor(time.Second))
	cluster.ClockOffset = longOutage
	crashAll(cluster.Replicas[5:]...)
	workload.FloodRegistrations(cluster.Replicas[1], 1200)
	require(t, cluster.RunFor(50*time.Millisecond))
	returning.Start()
	require(t, cluster.WaitUntilServing(2*time.Second, returning))
	requireProgress(t, workload, 5*time.Second)
}

// The key of a rotation that was requested before the loss of data may have voted already.
func TestLearnerIsNotRestoredByAnEarlierRotation(t *testing.T) {
	cluster, workload := bootCluster(t)
	faultTarget := cluster.Replicas[4]
	workload.Submit(&schema.RequireRotation{Member: faultTarget.Name}, cluster.AdminKeys, nil)
	var keys *keystore.Store
	require(t, cluster.RunUntil(time.Second, "the rotation is requested", func() bool {
		keys, _ = keystore.Open(faultTarget.Keys, nil)
		return keys.Next != nil
	}))
	faultTarget.WipeData()
	requireRejoin(t, workload, faultTarget)
	if getMembership(cluster).ByKey(schema.PublicKeyOf(keys.Next)) != nil {
		t.Error("the replica serves with a key from before its loss of data")
	}
}

// One replica knows of a quorum for a head whose entries it lacks. The four others that it needs
// hold the entries, and have missed that quorum.
func TestHeadThatOnlyALaggingReplicaKnowsReachesTheOthers(t *testing.T) {
	cluster, workload := bootCluster(t)
	require(t, workload.Drain(time.Second, cluster.Replicas...))
	lagging, witness := cluster.Replicas[4], cluster.Replicas[6]
	lagging.Crash()
	dropMessages(cluster, func(to *Replica, outer peermsg.Message, inner pbft.Message) bool {
		carriesQuorum := isType[*peermsg.Cosign](outer) || isType[*peermsg.HeadUpdate](outer) || isType[*peermsg.HelloReply](outer) || isType[*pbft.Checkpoint](inner)
		return to != witness && to != lagging && carriesQuorum || isType[*peermsg.Entries](outer)
	})
	cluster.Network.IsBlocked = func(from, to *Replica) bool { return from == witness && to != lagging }
	size := witness.Node.CommittedSize()
	workload.Avoid(lagging, witness) // neither can forward the request
	workload.Issue()
	require(t, cluster.RunUntil(time.Second, "one replica has seen the quorum", func() bool { return witness.Node.CommittedSize() > size }))
	cluster.Replicas[5].Crash()
	lagging.Start()
	require(t, cluster.RunFor(500*time.Millisecond))
	witness.Crash()
	require(t, cluster.RunFor(50*time.Millisecond))
	cluster.Network.Intercept = nil
	require(t, workload.Drain(10*time.Second, cluster.Replicas[:5]...))
}
