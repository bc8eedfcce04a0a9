package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/consensus/pbft"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/planner"
	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/internal/testing/liar"
	"github.com/lomafreight/septet/schema"
)

// Two liars are the only remaining holders of a committed certificate, and return to their directories from before it.
// The operator has no receipt. Only the key directories of the three learners show the loss.
func TestLiarsThatDenyTheirEntriesCauseNoSilentFork(t *testing.T) {
	cluster, workload := bootForRecovery(t)
	lost, liars, lagging := cluster.Replicas[:3], cluster.Replicas[3:5], cluster.Replicas[5:]
	crashAll(lagging...)
	restoreLiars := []func(){createBackup(liars[0]), createBackup(liars[1])}
	serial := issueCertificate(t, workload)
	crashAll(cluster.Replicas...)
	cluster.Lie(liars, "deny-rollback", "sign-any-recovery")
	for _, restoreLiar := range restoreLiars {
		restoreLiar()
	}
	startAll(lagging...)
	restartAsLearners(t, cluster, lost)

	requireNoPlan(t, cluster, planner.Options{}, planner.LossNotAccepted)
	requireRefusal(t, buildRequest(t, lagging[0], nil), "has had", lost...)
	if plan := recoverCluster(t, cluster, acceptLoss()); !plan.IsIndexLost(serial) {
		t.Errorf("the plan gives up the indexes from %d to %d, expected them to include %d", plan.Kept.Size, plan.LostSize-1, serial)
	}
	requireRecovered(t, workload, 2)
}

// Five correct members suffice, without any flag.
func TestTwoLiarsCannotBlockALosslessRecovery(t *testing.T) {
	for _, behaviour := range append(liar.ListRecoveryBehaviours(), "silent", "drop=new-views", "no-cosignatures", "forge-heads", "forge-transfers", "stall-transfers") {
		t.Run(behaviour, func(t *testing.T) {
			cluster, workload := bootForRecovery(t)
			liars, correct := cluster.Replicas[:2], cluster.Replicas[2:]
			serial := issueCertificate(t, workload)
			require(t, cluster.RunFor(time.Second))
			cluster.Lie(liars, behaviour)
			restartAsLearners(t, cluster, correct[:3])
			request := planRecovery(t, cluster, planner.Options{})
			if plan := &request.Plan; plan.Kept.Size <= serial || plan.Generation > 2000 || plan.Control.Admins.Threshold != 2 {
				t.Errorf("the plan is %+v, expected the log and the control record of the correct members", plan)
			}
			submitRecovery(t, cluster, request)
			require(t, cluster.WaitUntilServing(time.Minute, correct...))
			crashAll(liars...)
			requireRecovered(t, workload, 0)
		})
	}
}

// Such a batch could age the log, and date certificates ahead.
func TestBatchThatOnlyLiarsReportIsNotKept(t *testing.T) {
	cluster, workload := bootForRecovery(t)
	liars, correct := cluster.Replicas[:2], cluster.Replicas[2:]
	executeWithoutCommit(t, workload, liars, cluster.Replicas, 1)
	startAll(cluster.Replicas...)
	proof := schema.TreeProof{}
	for _, reporter := range cluster.Replicas[:3] {
		proof.Reports = append(proof.Reports, getRecoveryStatus(t, reporter).Report)
	}
	proof.Tree = proof.Reports[0].Trees[len(proof.Reports[0].Trees)-1]
	for expected, reports := range map[string][]schema.ExecutionReport{
		"2 execution reports": proof.Reports[:2],
		"lacks the tree":      proof.Reports,
		"ascending":           append(proof.Reports[:2:2], proof.Reports[1]),
	} {
		request := buildRequest(t, correct[0], func(r *protocol.SignRecovery) {
			r.Plan.Kept, r.Kept = proof.Tree, schema.TreeProof{Tree: proof.Tree, Reports: reports}
		})
		callReplicas(&protocol.PrepareRecovery{Kept: &request.Kept}, correct...)
		require(t, cluster.RunFor(time.Second))
		requireRefusal(t, request, expected, correct...)
	}
	if plan := recoverCluster(t, cluster, planner.Options{}); plan.Kept.Size >= proof.Tree.Size {
		t.Errorf("the recovery keeps %d entries, expected less than %d", plan.Kept.Size, proof.Tree.Size)
	}
	requireRecovered(t, workload, 2)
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

// The only holder of the dropped branch announces its head, and supplies a useless part of it.
func TestLiarThatSuppliesPartOfALostBranchDoesNotStallARecovery(t *testing.T) {
	for name, test := range map[string]struct {
		// The first participants, which are learners, get all batches but the last, or the state without its entries.
		batchRecipientCount, snapshotRecipientCount int
		sendsNoChunk, dropsAdmins, losesSnapshot    bool
	}{
		"nothing":                       {},
		"batches for one":               {batchRecipientCount: 1},
		"batches for all":               {batchRecipientCount: 5},
		"offer of a snapshot":           {snapshotRecipientCount: 5, sendsNoChunk: true},
		"snapshot for the learners":     {snapshotRecipientCount: 3},
		"snapshot for all":              {snapshotRecipientCount: 5},
		"snapshot with other admins":    {snapshotRecipientCount: 1, dropsAdmins: true},
		"snapshot that a learner loses": {snapshotRecipientCount: 1, losesSnapshot: true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newLossFixture(t, func(f *lossFixture) {
				if test.dropsAdmins {
					replaceAdmins(t, f.Workload)
					f.cluster.AdminKeys = append(f.cluster.AdminKeys, laterAdminKey)
				}
				f.FloodRegistrations(f.lost[0], 250) // the right edge of a snapshot then lacks the kept entries
				f.commitBatches(t, test.batchRecipientCount*15+2)
			})
			cluster, source, participants := f.cluster, f.abandoned[0], f.listParticipants()
			cluster.Network.Intercept = func(from, to *Replica, payload []byte) [][]byte {
				switch message, _ := decodePayload(payload); message := message.(type) {
				case *peermsg.FetchEntries:
					if to != source {
						break
					}
					reply := &peermsg.Entries{FetchEntries: *message}
					if slices.Contains(participants[:test.batchRecipientCount], from) && message.Goal <= f.droppedChain.Head.Size {
						reply = buildReplyWithoutLastBatch(t, source, message)
					}
					deliverAfter(0, source, from, reply)
					return nil
				case *peermsg.FetchSnapshot:
					if to == source && !slices.Contains(participants[:test.snapshotRecipientCount], from) {
						return nil
					}
				case *peermsg.SnapshotPart:
					if from == source && test.sendsNoChunk && message.Size != 0 {
						return nil
					}
				case *peermsg.Tiles:
					if from == source {
						return nil
					}
				}
				return [][]byte{payload}
			}
			source.IsFaulty = true
			source.Start()
			f.startParticipants(t)
			require(t, cluster.RunFor(8*time.Second))
			for _, survivor := range f.survivors {
				_, err := survivor.Node.Log().ReadEntries(0, f.keptSize, 1<<30)
				require(t, err)
			}
			if test.losesSnapshot {
				deleteSnapshots(t, f.lost[0])
			}
			recoverCluster(t, cluster, acceptLoss(f.abandoned...))
			require(t, cluster.WaitUntilServing(30*time.Second, participants...))
			source.Crash()
			requireRecovered(t, f.Workload, 0)
		})
	}
}

func deleteSnapshots(t *testing.T, replica *Replica) {
	t.Helper()
	replica.Crash()
	snapshots, err := replica.Data.Sub("snapshots")
	require(t, err)
	names, err := snapshots.List()
	require(t, err)
	for _, name := range names {
		require(t, snapshots.Remove(name))
	}
	replica.Start()
}

// The new epoch needs no particular member.
func TestSignersThatStopVotingDoNotStallTheNewEpoch(t *testing.T) {
	cluster, workload := bootForRecovery(t)
	liars, correct := cluster.Replicas[:2], cluster.Replicas[2:]
	restartAsLearners(t, cluster, correct[:3])
	link := collectSignatures(t, planRecovery(t, cluster, planner.Options{}), cluster.Replicas[:5]...)
	cluster.Network.Intercept = func(from, _ *Replica, payload []byte) [][]byte {
		if outer, inner := decodePayload(payload); slices.Contains(liars, from) && (inner != nil && !isType[*pbft.Echo](inner) || isType[*peermsg.Cosign](outer)) {
			return nil
		}
		return [][]byte{payload}
	}
	offerLinks([]schema.EpochLink{link}, correct[0])
	issueCertificate(t, workload)
	crashAll(liars...)
	requireRecovered(t, workload, 0)
}

// A halted learner is always busy with its own key rotation, and must still make the fetched tiles durable.
func TestLearnersConfirmTheLogOnceTheOnlySurvivorsServeItsTiles(t *testing.T) {
	cluster, workload := bootForRecovery(t)
	survivors, learners := cluster.Replicas[:2], cluster.Replicas[2:]
	workload.FloodRegistrations(learners[0], 600)
	require(t, cluster.RunFor(3*time.Second))
	cluster.Lie(survivors, "offer-only-snapshots")
	restartAsLearners(t, cluster, learners)
	require(t, cluster.RunFor(15*time.Second))
	if status := getRecoveryStatus(t, learners[0]); !status.LacksTiles {
		t.Fatalf("%s has a complete log of %d entries, expected a snapshot", learners[0].Name, status.LogSize)
	}
	requireNoPlan(t, cluster, planner.Options{}, planner.Lagging)
	cluster.Lie(survivors)
	require(t, cluster.RunFor(10*time.Second))
	if getRecoveryStatus(t, learners[0]).LacksTiles {
		t.Errorf("%s reports a gap, expected a complete log", learners[0].Name)
	}
	if plan := recoverCluster(t, cluster, planner.Options{}); plan.AcceptsLoss() {
		t.Errorf("the plan has the lost size %d, expected no loss", plan.LostSize)
	}
	requireRecovered(t, workload, 2)
}
