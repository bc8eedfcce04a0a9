package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

// bootIdleCluster returns a cluster that has saved its heads and whose workload makes no lookups.
func bootIdleCluster(t *testing.T, stateVersion uint16) (*Cluster, *Workload) {
	t.Helper()
	cluster := newCluster(t)
	cluster.Genesis.Parameters.StateVersion = stateVersion
	workload, err := cluster.Boot(0)
	require(t, err)
	require(t, cluster.RunFor(2*time.Second))
	workload.resolver.Close() // the checker must see no answer from a dropped branch
	return cluster, workload
}

// resetChecker makes entries the canonical log.
func resetChecker(cluster *Cluster, entries [][]byte) {
	cluster.checker = checker{cluster: cluster}
	for _, entry := range entries {
		cluster.checker.appendEntry(entry)
	}
}

// createLogBackup returns a function that restarts every replica as a learner with the present log of source.
func createLogBackup(t *testing.T, source *Replica) (restoreBackup func()) {
	cluster := source.cluster
	data, entries := source.Data.Clone(), slices.Clone(cluster.Entries()[:source.Node.Log().Size()])
	require(t, data.Remove("wal"))
	return func() {
		for _, replica := range cluster.Replicas {
			replica.WipeData()
			replica.Data, replica.cosignedSize = data.Clone(), 0
		}
		resetChecker(cluster, entries)
		startAll(cluster.Replicas...)
		require(t, cluster.RunFor(time.Second))
	}
}

// In the restored log, one more acknowledgement activates a ceremony that six members have left since.
func TestRecoveryToASupersededCeremonyKeepsTheCAKey(t *testing.T) {
	cluster, workload := bootIdleCluster(t, 1) // in version 2, a request for a resharing may overtake the acknowledgement
	stallCeremony(t, workload, &schema.RefreshShares{}, cluster.Replicas[6])
	restoreBackup := createLogBackup(t, cluster.Replicas[0])
	require(t, workload.Administer(&schema.RefreshShares{}))
	require(t, cluster.RunFor(time.Second))

	restoreBackup()
	recoverWithTerms(t, workload.Client, cluster.Replicas, cluster.Replicas[:1])
	require(t, cluster.RunFor(5*time.Second))
	for _, replica := range cluster.Replicas {
		waitUntilHoldsShares(t, replica)
	}
}

// A survivor's false claim gets a recovery to before a resharing accepted. The later log must stay restorable.
func TestRecoveryWithoutSharesErasesNoSigningKey(t *testing.T) {
	cluster, workload := bootIdleCluster(t, state.MaxStateVersion)
	correct, liars := cluster.Replicas[:6], cluster.Replicas[6:]
	restoreOldBackup := createLogBackup(t, correct[0])
	refreshShares(t, workload)
	require(t, cluster.RunFor(2*time.Second))
	restoreNewBackup := createLogBackup(t, correct[0])

	cluster.Network.Intercept = func(_, _ *Replica, payload []byte) [][]byte {
		message, _ := decodePayload(payload)
		if announce, isAnnounce := message.(*peermsg.Announce); isAnnounce {
			announce.ExecutedSharingID++ // the liar accepts the recovery too
			payload = peermsg.Messages.Marshal(announce)
		}
		return [][]byte{payload}
	}
	restoreOldBackup()
	call := buildRecoveryCall(cluster.Replicas, slices.Concat(correct[:1], liars), 0)
	require(t, submitSignedRecovery(t, workload.Client, cluster.Replicas, coverDroppedBranch(cluster, call)))
	require(t, cluster.RunFor(15*time.Second))
	if epoch := correct[0].Node.Chain().Epoch(); correct[0].Node.Status().RecoveredMark == nil {
		t.Errorf("%s has rotated its signing key by epoch %d, in a log for which it has no shares", correct[0].Name, epoch)
	}

	cluster.Network.Intercept = nil
	restoreNewBackup()
	call = buildRecoveryCall(cluster.Replicas, correct[:1], 0)
	require(t, submitSignedRecovery(t, workload.Client, cluster.Replicas, coverDroppedBranch(cluster, call)))
	waitForMargin(t, cluster, 2)
}

// requireRejoinWithDroppedChain recovers to the entries kept, then restarts rejoining without data
// and sends it the chain of the dropped branch.
func requireRejoinWithDroppedChain(t *testing.T, workload *Workload, kept [][]byte, lost, survivors []*Replica, rejoining *Replica) {
	t.Helper()
	cluster := workload.cluster
	require(t, cluster.RunFor(3*time.Second))
	droppedChain := rejoining.Node.BuildChainReply(&protocol.GetChain{})
	recoverWithLoss(t, workload.Client, kept, lost, survivors)
	waitForMargin(t, cluster, 0)

	rejoining.WipeData()
	rejoining.cosignedSize = 0
	rejoining.Start()
	rejoining.Node.ReceiveChain(droppedChain)
	requireRejoin(t, workload, rejoining)
}

func TestDroppedLinksDoNotStopAnEmptyReplica(t *testing.T) {
	cluster, workload := bootIdleCluster(t, state.MaxStateVersion)
	lost, rejoining, survivors := cluster.Replicas[:3], cluster.Replicas[3], cluster.Replicas[5:]
	kept := slices.Clone(cluster.Entries())
	crashAll(survivors...)
	rotate(t, workload, cluster.Replicas[4])
	requireRejoinWithDroppedChain(t, workload, kept, lost, survivors, rejoining)
}

// For a second, the empty replica reaches only an abandoned member, which knows nothing of the recovery.
func TestDroppedEntriesDoNotStopAnEmptyReplica(t *testing.T) {
	cluster, workload := bootIdleCluster(t, state.MaxStateVersion)
	lost, abandoned, survivors := cluster.Replicas[:3], cluster.Replicas[3:5], cluster.Replicas[5:]
	kept := slices.Clone(cluster.Entries())
	crashAll(survivors...)
	workload.FloodRegistrations(lost[0], 200)
	require(t, cluster.RunFor(3*time.Second))
	recoverWithLoss(t, workload.Client, kept, lost, survivors)
	waitForMargin(t, cluster, 0)

	rejoining, source := abandoned[0], abandoned[1]
	rejoining.WipeData()
	rejoining.cosignedSize = 0
	crashAll(cluster.Replicas...)
	startAll(abandoned...)
	source.process.checkedSize = source.Node.Log().Size() // its log is known to differ
	commits := slices.Clone(cluster.checker.commits)
	require(t, cluster.RunFor(time.Second))
	source.Crash()
	cluster.checker.commits = commits
	startAll(slices.Concat(lost, survivors)...)
	requireRejoin(t, workload, rejoining)
}

// The dropped branch has a view change in the recovered epoch, and another in the next.
func TestRecoveryToAnEarlierEpochRepeatsNoView(t *testing.T) {
	for _, isDroppedLinkKnown := range []bool{false, true} {
		t.Run(fmt.Sprint("isDroppedLinkKnown=", isDroppedLinkKnown), func(t *testing.T) { recoverToAnEarlierEpoch(t, isDroppedLinkKnown) })
	}
}

// recoverToAnEarlierEpoch keeps the checker's votes across the recovery. With isDroppedLinkKnown, the abandoned member
// runs after the restore and spreads the link from its key directory, so the recovery needs --accept-loss.
func recoverToAnEarlierEpoch(t *testing.T, isDroppedLinkKnown bool) {
	cluster, workload := bootIdleCluster(t, state.MaxStateVersion)
	participants, abandoned := cluster.Replicas[:6], cluster.Replicas[6]
	restoreBackup := createLogBackup(t, participants[0])
	commitInNextView := func() {
		findLeader(t, cluster).Pause(time.Second)
		workload.FloodRegistrations(participants[5], 1)
		require(t, cluster.RunFor(2*time.Second))
	}
	commitInNextView()
	rotate(t, workload, abandoned)
	commitInNextView()

	abandoned.isOutOfService = !isDroppedLinkKnown
	votes := cluster.checker.votes
	restoreBackup()
	cluster.checker.votes = votes
	abandoned.Crash()
	call := buildRecoveryCall(participants, participants[:1], 0)
	if isKnown := participants[0].Node.Chain().Epoch() > call.Terms.Epoch; isKnown != isDroppedLinkKnown {
		t.Fatalf("isDroppedLinkKnown is %t, expected %t", isKnown, isDroppedLinkKnown)
	}
	if isDroppedLinkKnown {
		call.Terms.Head, call.Terms.Survivors, call.Terms.Abandoned = getCommittedHead(participants[0]), nil, []string{abandoned.Name}
	}
	require(t, submitSignedRecovery(t, workload.Client, participants, coverDroppedBranch(cluster, call)))
	waitForMargin(t, cluster, 1)
}
