package sim

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/consensus/pbft"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/schema"
)

// recoverWithTerms has lost resume at the head of the first of survivors.
func recoverWithTerms(t *testing.T, client *Client, lost, survivors []*Replica) {
	t.Helper()
	require(t, submitRecoveryTerms(t, client, lost, survivors, 0))
}

// submitRecoveryTerms returns the refusals of a recovery that gives up the entries below lostSize.
func submitRecoveryTerms(t *testing.T, client *Client, lost, survivors []*Replica, lostSize int64) error {
	t.Helper()
	return submitSignedRecovery(t, client, lost, buildRecoveryCall(lost, survivors, lostSize))
}

// buildRecoveryCall returns an unsigned recovery to the head of the first of survivors.
func buildRecoveryCall(lost, survivors []*Replica, lostSize int64) *protocol.Recover {
	survivor := survivors[0]
	call := &protocol.Recover{Recovery: schema.Recovery{
		Tree:  survivor.Node.BuildChainReply(&protocol.GetChain{}).Head.Tree,
		Terms: &schema.RecoveryTerms{Epoch: survivor.Node.CommittedView().Membership().Epoch, Time: schema.TimestampOf(survivor.getWallTime()), Survivors: listNames(survivors), LostSize: lostSize},
	}}
	for _, replica := range lost {
		status := replica.Node.Status()
		call.Marks = append(call.Marks, *cmp.Or(status.LearnerMark, status.RecoveredMark))
	}
	if lostSize > 0 {
		call.Terms.Head = getCommittedHead(survivor)
	}
	return call
}

// submitSignedRecovery signs call and returns the refusals of lost. A truncation restarts them, so it repeats such a call for 2 s.
func submitSignedRecovery(t *testing.T, client *Client, lost []*Replica, call *protocol.Recover) error {
	t.Helper()
	cluster := client.cluster
	signRecoveryCall(cluster, call)
	deadline := cluster.Now() + 2*time.Second
	for {
		err := sendRecoveryCall(t, client, lost, call)
		if err == nil && call.Terms.LostSize > call.Tree.Size {
			t.Cleanup(func() { checkDroppedBranchIsVoid(t, cluster, &call.Recovery) })
		}
		if err == nil || call.Terms.Head == nil || cluster.Now() >= deadline {
			return err
		}
		require(t, cluster.RunFor(200*time.Millisecond))
	}
}

func sendRecoveryCall(t *testing.T, client *Client, lost []*Replica, call *protocol.Recover) error {
	t.Helper()
	var errs []error
	for _, replica := range lost {
		client.Call(replica, call, func(_ protocol.Message, err error) { errs = append(errs, err) })
	}
	require(t, client.cluster.RunUntil(2*time.Second, "the learners reply", func() bool { return len(errs) == len(lost) }))
	return errors.Join(errs...)
}

// Five members execute a batch, whose head a client may hold. Three of them lose their data, and the other
// two are slow. The remaining two and the three learners are a quorum that has never seen the batch.
func TestRecoveryKeepsABatchThatOnlyPausedSurvivorsHold(t *testing.T) {
	cluster, workload := bootCluster(t)
	require(t, workload.Drain(5*time.Second, cluster.Replicas...))
	lost, holders, lagging := cluster.Replicas[:3], cluster.Replicas[3:5], cluster.Replicas[5:]
	size := lagging[0].Node.Log().Size()
	crashAll(lagging...)
	dropMessages(cluster, func(_ *Replica, outer peermsg.Message, _ pbft.Message) bool { return isType[*peermsg.Cosign](outer) })
	workload.FloodRegistrations(lost[0], 1)
	require(t, cluster.RunUntil(5*time.Second, "the holders have executed a batch", func() bool {
		return min(holders[0].Node.Log().Size(), holders[1].Node.Log().Size()) > size
	}))
	dropMessages(cluster, func(_ *Replica, outer peermsg.Message, _ pbft.Message) bool { return isType[*peermsg.Consensus](outer) })
	startAll(lagging...)
	restartAsLearners(t, cluster, lost)
	for _, holder := range holders {
		holder.Pause(5 * time.Second)
	}
	cluster.Network.Intercept = nil

	recoverWithTerms(t, workload.Client, lost, slices.Concat(lagging, holders))
	require(t, cluster.WaitUntilServing(time.Minute, cluster.Replicas...))
	workload.Issue()
	require(t, workload.Drain(30*time.Second, cluster.Replicas...))
}

func TestLaterRecoveryAbandonsASurvivor(t *testing.T) {
	cluster, workload := bootCluster(t)
	lost, survivors := cluster.Replicas[:3], cluster.Replicas[3:]
	restartAsLearners(t, cluster, lost)
	survivors[3].Crash()
	size := survivors[0].Node.Log().Size()
	recoverWithTerms(t, workload.Client, lost, survivors)
	require(t, cluster.RunFor(2*time.Second))
	crashAll(cluster.Replicas[:6]...)
	startAll(cluster.Replicas[:6]...)
	require(t, cluster.RunFor(3*time.Second))
	if status := survivors[0].Node.Status(); status.Size > size || !strings.Contains(status.WaitingFor, "the votes of r7") {
		t.Fatalf("expected a log of size %d that waits for r7:\n%s", size, cluster.Describe())
	}
	recoverWithTerms(t, workload.Client, lost, survivors[:3])
	require(t, workload.Drain(30*time.Second, cluster.Replicas[:6]...))
}

func TestOfferedHeadCommitsEntriesWhoseHeadWasNotSaved(t *testing.T) {
	cluster, workload := bootCluster(t)
	require(t, workload.Drain(5*time.Second, cluster.Replicas...))
	head, lost, survivor := workload.head, cluster.Replicas[:3], cluster.Replicas[3]
	crashAll(cluster.Replicas...)
	for _, replica := range cluster.Replicas[3:] {
		require(t, replica.Data.Remove("heads"))
		replica.Start()
	}
	restartAsLearners(t, cluster, lost)
	workload.Call(lost[0], &protocol.OfferHead{Head: *head}, func(protocol.Message, error) {})
	require(t, cluster.RunFor(time.Second))
	if size := survivor.Node.Status().Size; size >= head.Size {
		t.Fatalf("the survivor has committed size %d, expected less than %d: the learner lacks those entries", size, head.Size)
	}
	workload.Call(survivor, &protocol.OfferHead{Head: *head}, func(protocol.Message, error) {})
	require(t, cluster.RunUntil(2*time.Second, "the learner has the head", func() bool { return lost[0].Node.Status().Size == head.Size }))
}

func TestRecoveryToBeforeAResharingIsRefused(t *testing.T) {
	cluster, workload := bootCluster(t)
	require(t, workload.Drain(5*time.Second, cluster.Replicas...))
	require(t, cluster.RunFor(2*time.Second))
	source := cluster.Replicas[0]
	backup, tree, sharing := source.Data.Clone(), source.Node.BuildChainReply(&protocol.GetChain{}).Head.Tree, source.Node.Status().Sharing
	require(t, backup.Remove("wal"))
	require(t, workload.Administer(&schema.RefreshShares{}))
	require(t, cluster.RunUntil(5*time.Second, "the resharing completes", func() bool { return source.Node.Status().Sharing > sharing }))
	require(t, cluster.RunFor(time.Second))
	for _, replica := range cluster.Replicas {
		replica.WipeData()
		replica.Data = backup.Clone()
	}
	startAll(cluster.Replicas...)
	require(t, cluster.RunFor(time.Second))
	for _, err := range submitRecovery(t, workload, cluster.Replicas, tree, 2) {
		if !strings.Contains(fmt.Sprint(err), "erased the key shares") {
			t.Errorf("the recovery returned %v, expected a refusal for the erased shares", err)
		}
	}
}

// The survivors hold the batch that activated the sharing, and have not saved its head.
func TestRecoveryJustAfterAResharing(t *testing.T) {
	cluster := newCluster(t)
	workload, err := cluster.Boot(0)
	require(t, err)
	require(t, cluster.RunFor(2*time.Second))
	lost, survivors := cluster.Replicas[:3], cluster.Replicas[3:]
	refreshShares(t, workload)
	require(t, cluster.RunFor(10*time.Millisecond))
	crashAll(cluster.Replicas...)
	startAll(survivors...)
	restartAsLearners(t, cluster, lost)
	recoverWithTerms(t, workload.Client, lost, survivors)
	require(t, cluster.WaitUntilServing(20*time.Second, cluster.Replicas...))
}

// recoverWithLoss stops all replicas, and resumes with survivors that hold only keptEntries.
func recoverWithLoss(t *testing.T, client *Client, keptEntries [][]byte, lost, survivors []*Replica) {
	t.Helper()
	cluster := client.cluster
	crashAll(cluster.Replicas...)
	resetChecker(cluster, keptEntries)
	for _, replica := range lost {
		replica.cosignedSize = 0
	}
	startAll(survivors...)
	restartAsLearners(t, cluster, lost)
	recoverWithTerms(t, client, lost, survivors)
}

// startBranchWithoutSurvivors boots a cluster and crashes its last two replicas, whose log is kept.
func startBranchWithoutSurvivors(t *testing.T) (cluster *Cluster, workload *Workload, kept [][]byte) {
	t.Helper()
	cluster = newCluster(t)
	workload, err := cluster.Boot(0)
	require(t, err)
	require(t, cluster.RunFor(2*time.Second))
	kept = slices.Clone(cluster.Entries())
	workload.resolver.Close() // the checker must see no answer from the dropped branch
	crashAll(cluster.Replicas[5:]...)
	return cluster, workload, kept
}

func TestAbandonedMembersAreReplacedAfterARecoveryDropsCeremonies(t *testing.T) {
	cluster, workload, kept := startBranchWithoutSurvivors(t)
	lost, abandoned, survivors := cluster.Replicas[:3], cluster.Replicas[3:5], cluster.Replicas[5:]
	for range 2 {
		require(t, workload.Administer(&schema.RefreshShares{}))
		require(t, cluster.RunFor(time.Second))
	}
	recoverWithLoss(t, workload.Client, kept, lost, survivors)
	waitForMargin(t, cluster, 0)
	replace(t, &Workload{Client: cluster.NewClient()}, abandoned, 2)
}

// The added replica has the seed of the second dropped ceremony, and the repeated change starts the first.
func TestDroppedMembershipChangeCanBeRepeated(t *testing.T) {
	cluster, workload, kept := startBranchWithoutSurvivors(t)
	lost, abandoned, survivors := cluster.Replicas[:3], cluster.Replicas[3:5], cluster.Replicas[5:7]
	added := cluster.AddReplica()
	added.Start()
	change := &schema.ChangeMembership{Remove: listNames(abandoned), Add: []schema.Member{added.Member}}
	for _, operation := range []schema.Operation{&schema.RefreshShares{}, change} {
		require(t, workload.Administer(operation))
		require(t, cluster.RunFor(2*time.Second))
	}
	recoverWithLoss(t, workload.Client, kept, lost, survivors)
	waitForMargin(t, cluster, 0)
	added.WipeData()
	added.Start()
	require(t, (&Workload{Client: cluster.NewClient()}).Administer(change))
	require(t, cluster.RunUntil(20*time.Second, "the change is in force", func() bool { return survivors[0].Node.Chain().Latest().ByName(added.Name) != nil }))
}

// Without the link that ends the recovered epoch, the dropped head verifies.
func TestDroppedHeadDoesNotStopAnEmptyReplica(t *testing.T) {
	cluster := newCluster(t)
	workload, err := cluster.Boot(0)
	require(t, err)
	require(t, cluster.RunFor(2*time.Second))
	lost, rejoining, survivors := cluster.Replicas[:3], cluster.Replicas[3], cluster.Replicas[5:]
	kept := slices.Clone(cluster.Entries())
	workload.resolver.Close() // the checker must see no answer from the dropped branch
	crashAll(survivors...)
	workload.FloodRegistrations(lost[0], 200)
	requireRejoinWithDroppedChain(t, workload, kept, lost, survivors, rejoining)
}

func TestReplicaOnADroppedBranchStopsWithTheCause(t *testing.T) {
	for name, extendBranch := range map[string]func(*testing.T, *Workload){
		"shorter than the recovered epoch": func(_ *testing.T, w *Workload) { w.FloodRegistrations(w.cluster.Replicas[0], 1) },
		"longer than the recovered epoch":  func(_ *testing.T, w *Workload) { w.FloodRegistrations(w.cluster.Replicas[0], 200) },
		"with a later epoch":               func(t *testing.T, w *Workload) { rotate(t, w, w.cluster.Replicas[3]) },
	} {
		t.Run(name, func(t *testing.T) {
			cluster, workload, kept := startBranchWithoutSurvivors(t)
			lost, abandoned, survivors := cluster.Replicas[:3], cluster.Replicas[3:5], cluster.Replicas[5:]
			extendBranch(t, workload)
			require(t, cluster.RunFor(3*time.Second))
			droppedHead := abandoned[0].Node.BuildChainReply(&protocol.GetChain{}).Head
			recoverWithLoss(t, workload.Client, kept, lost, survivors)
			require(t, cluster.RunUntil(10*time.Second, "every member has the record", func() bool {
				return !slices.ContainsFunc(slices.Concat(lost, survivors), func(r *Replica) bool { return len(r.Node.BuildRecoveriesReply().Records) != 1 })
			}))
			require(t, cluster.RunFor(2*time.Second))

			for i, replica := range slices.Repeat(abandoned, 2) {
				replica.Start()
				if isDropped, expected := replica.Node.IsOnDroppedBranch(), i >= len(abandoned); isDropped != expected {
					t.Errorf("%s starts with IsOnDroppedBranch = %v, expected %v", replica.Name, isDropped, expected)
				}
				replica.process.checkedSize = replica.Node.Log().Size() // its log is known to differ
				err := cluster.RunFor(5 * time.Second)
				if expected := "on a branch that an admin recovery has dropped"; len(cluster.violations) != 1 || !strings.Contains(fmt.Sprint(replica.Failure), expected) {
					t.Fatalf("violations are %v, expected only that %s stops %s\n%s", err, replica.Name, expected, cluster.Describe())
				}
				cluster.violations = nil
			}
			survivors[0].Node.ReceiveChain(&protocol.ChainReply{Head: droppedHead})
			if findings := cluster.CheckEvidence(); len(findings) > 0 {
				t.Errorf("the recovery left evidence against correct members: %s", findings[0].Summary)
			}
			abandoned[1].WipeData()
			abandoned[1].cosignedSize = 0
			requireRejoin(t, workload, abandoned[1])
		})
	}
}
