package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/consensus/pbft"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/planner"
	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/schema"
)

func dropCosignatures(cluster *Cluster) {
	dropMessages(cluster, func(_ *Replica, outer peermsg.Message, _ pbft.Message) bool { return isType[*peermsg.Cosign](outer) })
}

// requireKeptSize recovers without flags, and requires that the plan keeps at least size entries.
func requireKeptSize(t *testing.T, cluster *Cluster, size int64) {
	t.Helper()
	if plan := recoverCluster(t, cluster, planner.Options{}); plan.Kept.Size < size || plan.AcceptsLoss() {
		t.Fatalf("the recovery keeps %d entries and has the lost size %d, expected at least %d and 0", plan.Kept.Size, plan.LostSize, size)
	}
}

func TestThreeLostDataDirectoriesNeedTheAdmins(t *testing.T) {
	cluster, workload := bootCluster(t)
	requireNoPlan(t, cluster, planner.Options{}, planner.Unnecessary)
	restartAsLearners(t, cluster, cluster.Replicas[:3])
	issuedCount := len(workload.Issued)
	require(t, cluster.RunFor(10*time.Second))
	if len(workload.Issued) != issuedCount {
		t.Fatal("certificates were issued with three learners")
	}
	request := planRecovery(t, cluster, planner.Options{})
	for expected, editRequest := range map[string]func(*protocol.SignRecovery){
		"does not prove":   func(r *protocol.SignRecovery) { r.Kept.Tree.Size += 1000; r.Plan.Kept = r.Kept.Tree },
		"kept":             func(r *protocol.SignRecovery) { r.Plan.Kept.Root[0]++ },
		"ends epoch":       func(r *protocol.SignRecovery) { r.Plan.Epoch-- },
		"lacks links":      func(r *protocol.SignRecovery) { r.Plan.Epoch++ },
		"has generation 0": func(r *protocol.SignRecovery) { r.Plan.Generation = 0 },
	} {
		requireRefusal(t, editAndApprove(cluster, request, editRequest), expected, cluster.Replicas...)
	}
	for _, approvals := range [][]schema.Approval{nil, request.Approvals[:1], slices.Repeat(request.Approvals[:1], schema.MaxAdmins+1)} {
		requireRefusal(t, &protocol.SignRecovery{Plan: request.Plan, Approvals: approvals, Kept: request.Kept}, "approv", cluster.Replicas...)
	}
	submitRecovery(t, cluster, request)
	requireRecovered(t, workload, 2)
}

// The leader has forgotten its proposals, which the survivors have executed and nobody has committed.
func TestRecoveredLeaderDoesNotProposeForASlotAgain(t *testing.T) {
	for _, lostCount := range []int{3, 4} {
		t.Run(fmt.Sprint(lostCount), func(t *testing.T) {
			cluster, workload := bootCluster(t)
			dropCosignatures(cluster)
			require(t, cluster.RunFor(2*requestInterval))
			size := cluster.Replicas[6].Node.Log().Size()
			crashAll(cluster.Replicas[:lostCount]...)
			cluster.Network.Intercept = nil
			restartAsLearners(t, cluster, cluster.Replicas[:lostCount])
			requireKeptSize(t, cluster, size)
			requireRecovered(t, workload, 2)
		})
	}
}

// Members 1 to 5 have voted in view 1, whose NewView the other two have missed. Those two and the
// three recovered members are a quorum, in which nobody remembers that the view has started.
func TestRecoveredLeaderDoesNotStartItsViewAgain(t *testing.T) {
	cluster, workload := bootCluster(t)
	require(t, workload.Drain(time.Second))
	lost, lagging := cluster.Replicas[1:4], cluster.Replicas[5:]
	dropMessages(cluster, func(to *Replica, _ peermsg.Message, inner pbft.Message) bool {
		return slices.Contains(lagging, to) && isType[*pbft.NewView](inner) || isCommitMessage(inner)
	})
	cluster.Replicas[0].Pause(700 * time.Millisecond)
	require(t, cluster.RunFor(750*time.Millisecond))
	workload.FloodRegistrations(lost[0], 1)
	require(t, cluster.RunFor(100*time.Millisecond))
	if status := lost[0].Node.Status(); status.View != 1 || status.Leader != lost[0].Name {
		t.Fatalf("view %d has leader %q, expected view 1 and %s", status.View, status.Leader, lost[0].Name)
	}
	crashAll(cluster.Replicas[0], cluster.Replicas[4])
	cluster.Network.Intercept = nil
	restartAsLearners(t, cluster, lost)
	recoverCluster(t, cluster, planner.Options{})
	startAll(cluster.Replicas...)
	requireRecovered(t, workload, 2)
}

// Five members execute a batch, whose head a client may hold. Three of them lose their data, and the other
// two are slow. The remaining two and the three learners are a quorum that has never seen the batch.
func TestRecoveryKeepsABatchThatOnlyPausedSurvivorsHold(t *testing.T) {
	cluster, workload := bootForRecovery(t)
	lost, holders, lagging := cluster.Replicas[:3], cluster.Replicas[3:5], cluster.Replicas[5:]
	crashAll(lagging...)
	dropCosignatures(cluster)
	workload.FloodRegistrations(lost[0], 1)
	require(t, cluster.RunFor(200*time.Millisecond))
	size := holders[0].Node.Log().Size()
	crashAll(lost...)
	for _, holder := range holders {
		holder.Pause(25 * time.Second)
	}
	cluster.Network.Intercept = nil
	startAll(lagging...)
	restartAsLearners(t, cluster, lost)
	requireRefusal(t, buildRequest(t, lagging[0], nil), "has had", lost...)
	if names := requireNoPlan(t, cluster, acceptLoss(), planner.Unreachable); !slices.Equal(names, listNames(holders)) {
		t.Errorf("the planner names %v, expected the holders", names)
	}
	requireKeptSize(t, cluster, size)
	requireRecovered(t, workload, 2)
}

// executeWithoutCommit has only holders execute batchCount batches, and then deletes the WALs of lost.
func executeWithoutCommit(t *testing.T, w *Workload, holders, lost []*Replica, batchCount int) (size int64) {
	t.Helper()
	cluster, committedSize := w.cluster, holders[0].Node.CommittedSize()
	dropMessages(cluster, func(to *Replica, _ peermsg.Message, inner pbft.Message) bool {
		return !slices.Contains(holders, to) && isCommitMessage(inner)
	})
	for range batchCount {
		w.Flood(holders[0], 1)
		require(t, cluster.RunFor(30*time.Millisecond))
	}
	require(t, cluster.RunFor(70*time.Millisecond))
	if size = holders[0].Node.Log().Size(); size <= committedSize || holders[0].Node.CommittedSize() != committedSize {
		t.Fatalf("expected uncommitted entries above size %d:\n%s", committedSize, cluster.Describe())
	}
	crashAll(cluster.Replicas...)
	cluster.Network.Intercept = nil
	for _, replica := range lost {
		replica.LoseWAL()
	}
	return size
}

func TestRecoveryKeepsBatchesThatOnlyThreeLogsHold(t *testing.T) {
	for name, test := range map[string]struct {
		firstHolder, batchCount int
		outage                  time.Duration
	}{
		"the next leader holds them":                   {0, 3, 0},
		"the next leader lacks them, and they are old": {2, 3, longOutage},
		"they are old and nearly fill the pipeline":    {2, 14, longOutage},
	} {
		t.Run(name, func(t *testing.T) {
			cluster, workload := bootIdleCluster(t, schema.LatestStateVersion)
			lost := cluster.Replicas[:5]
			crashAll(cluster.Replicas[5:]...)
			size := executeWithoutCommit(t, workload, lost[test.firstHolder:][:3], lost, test.batchCount)
			cluster.ClockOffset = test.outage
			startAll(cluster.Replicas...)
			requireKeptSize(t, cluster, size)
			requireRecovered(t, workload, 2)
		})
	}
}

// The sizes of the other six prove that no client has a head of the batch.
func TestBatchOfOneMemberIsNoLoss(t *testing.T) {
	for name, isHolderAbsent := range map[string]bool{"holder runs": false, "holder returns later": true} {
		t.Run(name, func(t *testing.T) {
			cluster, workload := bootForRecovery(t)
			holder, keptSize := cluster.Replicas[0], cluster.Replicas[0].Node.CommittedSize()
			executeWithoutCommit(t, workload, cluster.Replicas[:1], cluster.Replicas, 2)
			holder.isOutOfService = isHolderAbsent
			startAll(cluster.Replicas...)
			requireKeptSize(t, cluster, keptSize)
			holder.isOutOfService = false
			holder.Start()
			requireRecovered(t, workload, 2)
		})
	}
}

// Two of the other four may lie, so five members may have cosigned the batch.
func TestBatchOfOneOfFiveParticipantsNeedsASignedLoss(t *testing.T) {
	cluster, workload := bootForRecovery(t)
	holder, participants := cluster.Replicas[0], cluster.Replicas[:5]
	size := executeWithoutCommit(t, workload, participants[:1], cluster.Replicas, 1)
	startAll(participants...)
	requireNoPlan(t, cluster, planner.Options{Abandoned: listNames(cluster.Replicas[5:])}, planner.LossNotAccepted)
	recoverCluster(t, cluster, acceptLoss(cluster.Replicas[5:]...))
	requireRecovered(t, workload, 0)
	if !isRevoked(t, holder, size-2) {
		t.Errorf("serial number %d is not revoked", size-2)
	}
}

func TestRecoveryKeepsEntriesWhoseHeadNoMemberHasSaved(t *testing.T) {
	for name, hasReceipt := range map[string]bool{"with a receipt": true, "without a receipt": false} {
		t.Run(name, func(t *testing.T) {
			cluster, workload := bootCluster(t)
			require(t, workload.Drain(5*time.Second, cluster.Replicas...))
			head, options := &workload.Issued[len(workload.Issued)-1].Receipt.Head, planner.Options{}
			crashAll(cluster.Replicas...)
			for _, survivor := range cluster.Replicas[5:] {
				require(t, survivor.Data.Remove("heads"))
				survivor.Start()
			}
			restartAsLearners(t, cluster, cluster.Replicas[:3])
			if hasReceipt {
				options.Heads = []*schema.Head{head}
			}
			if plan := recoverCluster(t, cluster, options); plan.Kept.Size < head.Size {
				t.Errorf("the recovery keeps %d entries, expected at least %d", plan.Kept.Size, head.Size)
			}
			requireRecovered(t, workload, 0)
		})
	}
}

func TestRestartedSurvivorReportsTheCheckpointOfItsWAL(t *testing.T) {
	cluster, workload := bootForRecovery(t)
	lost, survivors := cluster.Replicas[:3], cluster.Replicas[5:]
	workload.FloodRegistrations(lost[0], 20)
	require(t, cluster.RunFor(200*time.Millisecond))
	expectedSize := survivors[0].Node.Status().Size
	lost[0].Crash() // the view change writes the checkpoint
	require(t, cluster.RunUntil(5*time.Second, "the view changes", func() bool { return survivors[0].Node.Status().Leader == "r2" }))
	crashAll(cluster.Replicas[1:]...)
	require(t, survivors[0].Data.Remove("heads"))
	startAll(survivors...)
	if size := survivors[0].Node.Status().Size; size < expectedSize {
		t.Fatalf("the survivor reports a head of size %d, expected at least %d", size, expectedSize)
	}
	restartAsLearners(t, cluster, lost)
	requireKeptSize(t, cluster, expectedSize)
	requireRecovered(t, workload, 0)
}

// The admins permit a loss, and the planner uses no more of that than it must.
func TestLaggingSurvivorsCatchUpFromTwoHolders(t *testing.T) {
	f := newLossFixture(t, func(f *lossFixture) { f.commitBatches(t, 80) })
	startAll(f.cluster.Replicas...)
	if plan := recoverCluster(t, f.cluster, acceptLoss()); plan.AcceptsLoss() || plan.Kept.Size < f.droppedChain.Head.Size {
		t.Errorf("the recovery keeps %d entries and has the lost size %d, expected %d and 0", plan.Kept.Size, plan.LostSize, f.droppedChain.Head.Size)
	}
	requireRecovered(t, f.Workload, 2)
}

// The earlier shares are erased, and no member has saved the head of the batch that activated the sharing.
func TestRecoveryJustAfterAResharing(t *testing.T) {
	for name, losesEveryWAL := range map[string]bool{"four survivors": false, "three logs without a WAL": true} {
		t.Run(name, func(t *testing.T) {
			cluster, workload := bootForRecovery(t)
			refreshShares(t, workload)
			require(t, cluster.RunFor(10*time.Millisecond))
			size, emptied := cluster.Replicas[0].Node.CommittedSize(), cluster.Replicas[4:]
			crashAll(cluster.Replicas...)
			if losesEveryWAL {
				emptied = cluster.Replicas[3:]
				for _, holder := range cluster.Replicas[:3] {
					holder.LoseWAL()
				}
			}
			startAll(cluster.Replicas[:7-len(emptied)]...)
			restartAsLearners(t, cluster, emptied)
			requireKeptSize(t, cluster, size)
			requireRecovered(t, workload, 2)
		})
	}
}

// The members have executed a rotation whose boundary only a liar has. Once the rotating member gets that link, it erases its key.
func TestRecoveryKeepsARotationWhoseLinkIsWithheld(t *testing.T) {
	for _, revelation := range []string{"never", "never, and the rotating member is a learner", "after the plan", "after the signatures", "after the recovery"} {
		t.Run(revelation, func(t *testing.T) {
			cluster, workload := bootForRecovery(t)
			lost, survivors, liar := cluster.Replicas[:3], cluster.Replicas[3:6], cluster.Replicas[6]
			rotating := survivors[0]
			if strings.Contains(revelation, "learner") {
				rotating = lost[0]
			}
			epoch := liar.Node.Chain().Epoch()
			require(t, workload.Administer(&schema.RequireRotation{Member: rotating.Name}))
			cluster.Network.Intercept = func(from, to *Replica, payload []byte) [][]byte {
				if message, _ := decodePayload(payload); from == liar || to != liar && isType[*peermsg.Cosign](message) {
					return nil
				}
				return [][]byte{payload}
			}
			require(t, cluster.RunUntil(5*time.Second, "the liar has the boundary", func() bool { return liar.Node.Chain().Epoch() > epoch }))
			hiddenLinks := liar.Node.Chain().LinksFrom(epoch)
			crashAll(cluster.Replicas...)
			cluster.Network.Intercept = nil
			startAll(survivors...)
			restartAsLearners(t, cluster, lost)

			request := planRecovery(t, cluster, planner.Options{})
			switch revelation {
			case "after the plan":
				offerLinks(hiddenLinks, survivors...)
				requireRefusal(t, request, "ends epoch", survivors...)
				request = planRecovery(t, cluster, planner.Options{})
			case "after the signatures":
				link := collectSignatures(t, request, cluster.Replicas[:6]...)
				offerLinks(hiddenLinks, survivors...)
				require(t, cluster.RunFor(time.Second))
				offerLinks([]schema.EpochLink{link}, lost[0])
			}
			submitRecovery(t, cluster, request)
			offerLinks(hiddenLinks, cluster.Replicas[:6]...)
			requireRecovered(t, workload, 1)
			if getMembership(cluster).ByKey(rotating.SigningKey) != nil {
				t.Errorf("%s has its first key again", rotating.Name)
			}
		})
	}
}

func TestPlannerNamesTheMembersThatHaveNotReplied(t *testing.T) {
	f := newLossFixture(t, nil)
	startAll(f.listParticipants()[:4]...)
	if names := requireNoPlan(t, f.cluster, acceptLoss(), planner.Unreachable); !slices.Equal(names, []string{"r4", "r5", "r7"}) {
		t.Errorf("the planner names %v, expected r4, r5 and r7", names)
	}
}

// A member may rotate its key 12 times in a row, and a recovery needs no rotation.
func TestConsecutiveRecoveriesExhaustNoQuota(t *testing.T) {
	cluster, workload := bootIdleCluster(t, schema.LatestStateVersion)
	for range 13 {
		restartAsLearners(t, cluster, cluster.Replicas[:3])
		recoverCluster(t, cluster, planner.Options{})
		waitForMargin(t, cluster, 2)
	}
	requireRecovered(t, workload, 2)
}
