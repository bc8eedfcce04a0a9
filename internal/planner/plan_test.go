package planner

import (
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify/verifytest"
)

var (
	allReplicas = []int{1, 2, 3, 4, 5, 6, 7}
	withLoss    = Options{AcceptsLoss: true}
)

func TestPlanUsesNoPermissionThatItDoesNotNeed(t *testing.T) {
	f := newFixture(t)
	f.replicas[0].chain = f.genesisChain // It gets the links.
	plan := f.requireSizes(Options{AcceptsLoss: true, MayReplaceRoot: true}, f.log.Size(), 0)
	if plan.ReplacesRoot || len(plan.Learners) != 3 || len(plan.Abandoned) > 0 || plan.Generation != 1 || plan.Epoch != 1 {
		t.Errorf("the plan is %+v, expected generation 1 for three learners of epoch 1", plan)
	}
}

func TestPlanIsRefusedWhileAQuorumVotes(t *testing.T) {
	f := newFixture(t)
	f.replicas[2].status.LearnerNonce = schema.Hash{}
	f.requireRefusal(Options{}, Unnecessary, "r1, r2 can rejoin")
	f.requirePlan(Options{Abandoned: []string{"r7"}}) // a liar that withholds its votes
	f.editReplicas(func(r *fakeReplica) { r.status.LearnerNonce = schema.Hash{} }, 1, 2)
	f.requireRefusal(Options{}, Unnecessary, "nothing to recover")
	f.editReplicas(func(r *fakeReplica) { r.status.Phase, r.status.SignedGeneration = protocol.RecoveryPromised, 4 }, 1, 2, 3)
	if generation := f.requirePlan(Options{}).Plan.Generation; generation != 5 {
		t.Errorf("the generation is %d, expected 5", generation)
	}
}

func TestInvalidOptionsAreNamed(t *testing.T) {
	f := newFixture(t)
	f.requireRefusal(Options{Abandoned: []string{"r9"}}, InvalidOptions, `no member named "r9"`)
	f.requireRefusal(Options{Abandoned: []string{"r5", "r6", "r7"}}, InvalidOptions, "expected a quorum of 5")
	f.requireRefusal(Options{ControlMember: "r9"}, InvalidOptions, `no participant named "r9"`)
}

func TestOnlyALossNeedsUnreachableMembersToBeAbandoned(t *testing.T) {
	f := newFixture(t)
	size := f.log.Size()
	f.stopReplicas(6, 7)
	if plan := f.requireSizes(Options{}, size, 0); !slices.Equal(plan.Abandoned, []schema.MemberID{6, 7}) {
		t.Errorf("the plan abandons %v, expected the unreachable members", plan.Abandoned)
	}
	f.setExecutedSize(size+5, 1)
	f.requireRefusal(withLoss, Unreachable, "--abandon r6,r7 --accept-loss")
	f.requireRefusal(Options{Abandoned: []string{"r7"}, AcceptsLoss: true}, Unreachable, "--abandon r6,r7")
	f.requireRefusal(Options{Abandoned: []string{"r6", "r7"}}, LossNotAccepted, "--accept-loss")
	f.requireSizes(Options{Abandoned: []string{"r6", "r7"}, AcceptsLoss: true}, size, size+5)
	f.stopReplicas(5)
	f.requireRefusal(Options{}, Unreachable, "start r5, r6, r7")
}

func TestLearnersSizesShowEntriesThatLiarsDeny(t *testing.T) {
	f := newFixture(t)
	size := f.log.Size()
	f.setExecutedSize(size+10, 1, 2, 3)
	f.requireRefusal(Options{}, LossNotAccepted, "r1, r2, r3 have had logs of up to")
	f.requireSizes(withLoss, size, size+10)
}

func TestKnownHeadIsKeptOrDeclaredLost(t *testing.T) {
	f := newFixture(t)
	size := f.log.Size()
	f.log.Time = schema.TimestampOf(f.now.Add(time.Hour))
	head := f.commitAt()
	f.requireRefusal(Options{Heads: []*schema.Head{head}}, LossNotAccepted, "has had at least")
	f.replicas[6].status.AwaitedHead = head
	if plan := f.requireSizes(withLoss, size, head.Size); plan.LostTime != head.Seal.Time {
		t.Errorf("the lost time is %v, expected the head's %v", plan.LostTime, head.Seal.Time)
	}
	head.Size++ // a forgery
	f.requireSizes(Options{}, size, 0)
}

func TestCommittedEntriesOfOneHolderAreNeverDropped(t *testing.T) {
	f := newFixture(t)
	size, head := f.log.Size(), f.commitAt(7)
	f.requireRefusal(withLoss, Lagging, "claimed only by r7; repeat the command once the others have caught up, or use --abandon r7")
	f.requireSizes(Options{Abandoned: []string{"r7"}, AcceptsLoss: true}, size, head.Size)
	f.editReplicas(func(r *fakeReplica) { r.fetchesKept = true }, allReplicas...)
	f.requireSizes(Options{}, head.Size, 0)
}

func TestSnapshotWithoutEntriesIsNotKept(t *testing.T) {
	f := newFixture(t)
	size, head := f.log.Size(), f.commitAt(1, 2, 3, 4)
	f.editReplicas(func(r *fakeReplica) { r.status.LacksTiles = true }, 1, 2, 3)
	f.requireRefusal(withLoss, Lagging, "--abandon r4")
	f.requireSizes(Options{Abandoned: []string{"r4"}, AcceptsLoss: true}, size, head.Size)
}

func TestUncommittedTreeNeedsMoreThanFReports(t *testing.T) {
	f := newFixture(t)
	size, tree := f.log.Size(), f.log.Fork().Commit().Tree
	execute := func(r *fakeReplica) {
		r.executed, r.status.LogSize, r.status.ExecutedSize = []schema.Tree{tree}, tree.Size, tree.Size
	}
	f.editReplicas(func(r *fakeReplica) { r.fetchesKept = true }, allReplicas...)
	f.editReplicas(execute, 6, 7)
	f.requireSizes(Options{}, size, 0)
	f.editReplicas(execute, 5)
	f.requireSizes(Options{}, tree.Size, 0)
}

func TestLiarsCannotInflateThePlan(t *testing.T) {
	f := newFixture(t)
	size := f.log.Size()
	f.editReplicas(func(r *fakeReplica) {
		r.status.ExecutedSize, r.status.ControlSize, r.status.SignedGeneration, r.status.ExecutedTime = math.MaxInt64, math.MaxInt64, math.MaxUint64, math.MaxInt64
	}, 6, 7)
	f.requireSizes(Options{}, size, 0)
	f.setExecutedSize(size+3, 1)
	if plan := f.requireSizes(withLoss, size, size+3); plan.Generation != 1 || plan.ReplacesRoot || plan.LostTime.Time().After(f.now) {
		t.Errorf("the plan is %+v, expected generation 1 at the present time, with the same root", plan)
	}
	options := Options{Abandoned: []string{"r5"}, AcceptsLoss: true, MayReplaceRoot: true} // A liar is now part of every quorum.
	f.requireRefusal(options, Implausible, "r6, r7 claim to have signed")
	f.editReplicas(func(r *fakeReplica) { r.status.SignedGeneration, r.status.ControlSize = 0, 2 }, 6, 7)
	f.requireRefusal(options, Implausible, "r6, r7 claim to have had")
}

func TestRootIsReplacedOnlyIfNoCRLCanListTheLoss(t *testing.T) {
	f := newFixture(t)
	size, withRoot := f.log.Size(), Options{AcceptsLoss: true, MayReplaceRoot: true}
	f.setExecutedSize(size+schema.MaxListedLoss, 1, 2, 3)
	f.setExecutedSize(size+schema.MaxListedLoss+1, 7)
	if f.requireSizes(withRoot, size, size+schema.MaxListedLoss).ReplacesRoot {
		t.Error("one member's claim replaces the root")
	}
	f.setExecutedSize(size+schema.MaxListedLoss+1, 1, 2, 3)
	f.requireRefusal(Options{}, LossNotAccepted, "--accept-loss --replace-root")
	f.requireRefusal(withLoss, RootNotReplaced, "a CRL lists at most")
	f.requireSizes(withRoot, size, size+schema.MaxListedLoss+1)

	f.setExecutedSize(size, allReplicas...)
	f.editReplicas(func(r *fakeReplica) { r.status.IsExecutedSizeKnown = false }, 1, 2)
	f.requireSizes(Options{}, size, 0)
	f.replicas[2].status.IsExecutedSizeKnown = false
	f.requireRefusal(withLoss, RootNotReplaced, "the key directories of r1, r2, r3")
	if !f.requireSizes(withRoot, size, size).ReplacesRoot {
		t.Error("a loss of unknown length keeps the root")
	}
}

func TestControlRecordNeedsMoreThanFMembersOrTheAdminsWord(t *testing.T) {
	f := newFixture(t)
	size := f.log.Size()
	changeControl := func(r *fakeReplica) {
		r.status.Control.LastMemberID, r.status.ControlSize, r.status.ExecutedSize = 20, size+2, size+2
	}
	requireLastMemberID := func(options Options, expected schema.MemberID) {
		t.Helper()
		if id := f.requirePlan(options).Plan.Control.LastMemberID; id != expected {
			t.Errorf("the last member ID is %d, expected %d", id, expected)
		}
	}
	f.editReplicas(changeControl, 6, 7)
	requireLastMemberID(Options{}, 0)
	f.stopReplicas(5)
	f.requireRefusal(Options{}, ControlNotConfirmed, "--control-from r6")
	requireLastMemberID(Options{ControlMember: "r6", AcceptsLoss: true, Abandoned: []string{"r5"}}, 20)
	f.editReplicas(changeControl, 4)
	requireLastMemberID(Options{AcceptsLoss: true, Abandoned: []string{"r5"}}, 20)
}

// The admins would otherwise sign a request that every other member refuses.
func TestControlRecordThatTheMembersLogsContradictIsNotPlanned(t *testing.T) {
	f := newFixture(t)
	f.editReplicas(func(r *fakeReplica) { r.status.Control.LastMemberID, r.status.ControlSize = 20, f.log.Size() }, 6)
	f.requireRefusal(Options{ControlMember: "r6"}, ControlNotConfirmed, "r1, r2, r3, r4, r5, r7")
}

func TestMembersOfALostBoundaryTakePart(t *testing.T) {
	f := newFixture(t)
	key := verifytest.DeriveKey("r8")
	added := schema.Member{ID: 8, Name: "r8", SigningKey: schema.PublicKeyOf(key), Datacenter: "dc1", Address: "r8.example.test:7000"}
	f.addReplica(added, key)
	f.editReplicas(func(r *fakeReplica) {
		r.status.Control.Members = append(slices.Clone(r.status.Control.Members[:6]), added)
	}, append(allReplicas, 8)...)
	f.stopReplicas(5, 6, 8)
	f.requireRefusal(Options{}, Unreachable, "start r5, r6, r8")
	f.replicas[7].isDown = false
	if plan := f.requirePlan(Options{}).Plan; !slices.Equal(plan.Abandoned, []schema.MemberID{5, 6}) {
		t.Errorf("the plan abandons %v, expected 5 and 6", plan.Abandoned)
	}
}

// A random quorum has confirmed the entries up to a size that nobody holds. Two members report what they like, and up to two are abandoned.
func TestEveryPlanCoversTheConfirmedEntries(t *testing.T) {
	planCount := 0
	for seed := range uint64(100) {
		f, random := newFixture(t), rand.New(rand.NewPCG(seed, 0))
		size := f.log.Size()
		confirmedSize := size + 1 + random.Int64N(2*schema.MaxListedLoss)
		for rank, index := range random.Perm(7) {
			status := &f.replicas[index].status
			if status.IsExecutedSizeKnown = random.IntN(6) > 0; rank < 5 && status.IsExecutedSizeKnown {
				status.ExecutedSize = confirmedSize
			}
		}
		for _, index := range random.Perm(7)[:2] {
			f.replicas[index].status.ExecutedSize, f.replicas[index].status.IsExecutedSizeKnown = []int64{0, size, 1 << 50}[random.IntN(3)], true
		}
		options := Options{AcceptsLoss: true, MayReplaceRoot: true}
		for _, index := range random.Perm(7)[:random.IntN(3)] {
			options.Abandoned = append(options.Abandoned, f.replicas[index].Name)
		}
		request, err := f.newPlanner().Plan(options)
		if err != nil {
			f.requireError(err, Implausible, "claim to have had")
			continue
		}
		planCount++
		if plan := request.Plan; !plan.AcceptsLoss() || plan.LostSize < confirmedSize && !plan.ReplacesRoot || plan.LostSize > confirmedSize+schema.MaxListedLoss {
			t.Errorf("seed %d: the lost size is %d, expected the confirmed %d", seed, plan.LostSize, confirmedSize)
		}
	}
	if planCount < 50 {
		t.Errorf("only %d seeds gave a plan", planCount)
	}
}

// Every correct member has installed a snapshot of r6 and r7, which serve no entries.
func TestLiarsWithTheOnlyCompleteLogsNeitherChooseTheKeptTreeNorHideAGap(t *testing.T) {
	f := newFixture(t)
	earlySize, head := f.log.Chain.GetStartSize(f.log.Chain.Epoch()), f.commitAt(allReplicas...)
	f.editReplicas(func(r *fakeReplica) { r.status.LacksTiles, r.status.SizeBeforeGap = true, earlySize+1 }, 1, 2, 3, 4, 5)
	var warning string
	storeWarning := func(text string) { warning = text }
	f.requireRefusal(Options{}, Lagging, "--abandon r6,r7")
	if f.requireSizes(Options{AcceptsLoss: true, OnWarning: storeWarning}, head.Size, head.Size); !strings.Contains(warning, "only r6, r7") {
		t.Errorf("the warning is %q, expected one that names r6 and r7", warning)
	}
	f.editReplicas(func(r *fakeReplica) { r.status.LogSize = earlySize }, 6, 7)
	f.requireRefusal(withLoss, Lagging, "--abandon r6,r7")
	options := Options{Abandoned: []string{"r6", "r7"}, OnWarning: storeWarning}
	f.requireRefusal(options, LossNotAccepted, "has a gap")
	options.AcceptsLoss = true
	if f.requireSizes(options, head.Size, head.Size); !strings.Contains(warning, "has a gap") {
		t.Errorf("the warning is %q, expected one about the gap", warning)
	}

	// If the others hold no more entries, r6 and r7 may be the correct ones.
	f.editReplicas(func(r *fakeReplica) { r.status.SizeBeforeGap = 0 }, 1, 2, 3, 4)
	f.requireRefusal(withLoss, Lagging, "--abandon r5")
	options.Abandoned = []string{"r5"}
	if f.requireSizes(options, earlySize, head.Size); !strings.Contains(warning, "only r6, r7") {
		t.Errorf("the warning is %q, expected one that names r6 and r7", warning)
	}
}
