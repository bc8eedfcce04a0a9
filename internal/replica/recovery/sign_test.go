package recovery_test

import (
	"slices"
	"testing"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/replica/keystore"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify/verifytest"
)

func TestSignatureStopsVotingAcrossARestartAndIsRepeatable(t *testing.T) {
	f := newFixture(t)
	call := f.approve(f.planRecovery())
	f.requirePhase(protocol.RecoveryIdle, true)
	f.requireSignature(call)
	f.restart()
	f.requirePhase(protocol.RecoveryPromised, false)
	f.requireSignature(call)
}

func TestEachGenerationIsSignedOnceInAscendingOrder(t *testing.T) {
	f := newFixture(t)
	first, second, rival := f.planRecovery(), f.planRecovery(), f.planRecovery()
	second.Plan.Generation, rival.Plan.Generation, rival.Plan.LostSize = 2, 2, f.head.Size+5
	f.requireSignature(f.approve(second))
	f.restart()
	f.requireRefusal(f.approve(first), schema.Superseded, "has signed a recovery")
	f.requireRefusal(f.approve(rival), schema.Superseded, "has signed a recovery")
	f.requireSignature(f.approve(f.planRecovery()))
}

func TestPlanNeedsTheAdmins(t *testing.T) {
	f := newFixture(t)
	call := f.planRecovery()
	f.requireRefusal(call, schema.Unauthorized, "0 admins")
	call.Plan.Control.Admins.Keys = []schema.PublicKey{schema.PublicKeyOf(verifytest.DeriveKey("intruder"))}
	call.Plan.ControlSize = f.head.Size
	f.requireRefusal(f.approve(call, "intruder"), schema.Unauthorized, "has seen in force")
}

// Two liars deny the batch that three learners have lost, so only the learners' key directories show it.
func TestLosslessPlanMustKeepEveryExecutedEntry(t *testing.T) {
	f := newFixture(t)
	f.largestLog.Size += 10
	call := f.planRecovery()
	f.requireRefusal(f.approve(call), schema.Conflict, "may lose a confirmed")
	call.Plan.LostSize = f.largestLog.Size - 1
	f.requireRefusal(f.approve(call), schema.Conflict, "may lose a confirmed")
	call.Plan.LostSize++
	f.requireSignature(f.approve(call))
}

func TestLearnerWithoutASizeSignsOnlyALoss(t *testing.T) {
	f := newFixture(t)
	keys := f.Participant.Keys
	f.RequireNoError(keys.MarkLearner())
	record := keys.Record
	record.UnknownSize = keystore.UnknownSize{Key: schema.PublicKeyOf(keys.Signing)}
	f.RequireNoError(keys.SetRecord(record))
	call := f.planRecovery()
	if f.getStatus().IsExecutedSizeKnown {
		t.Error("the status has a known size")
	}
	f.requireRefusal(f.approve(call), schema.Conflict, "lacks the size")
	call.Plan.LostSize = f.head.Size
	f.requireSignature(f.approve(call))
}

func TestLossIsRefusedOnceTheLearnerHasItsDataAgain(t *testing.T) {
	f := newFixture(t)
	f.RequireNoError(f.Participant.Keys.MarkLearner())
	call := f.planRecovery()
	call.Plan.LostSize, call.Plan.Learners = f.head.Size+5, []schema.RecoveredLearner{{Member: 1, Nonce: f.getStatus().LearnerNonce}}
	f.RequireNoError(f.Participant.Keys.UnmarkLearner())
	f.requireRefusal(f.approve(call), schema.Conflict, "has changed")
}

func TestKeptTreeNeedsAHeadOrMoreThanFReportsAndIsFetchedFirst(t *testing.T) {
	f := newFixture(t)
	call, tree := f.planRecovery(), f.CommitEnrolment("host").Tree
	call.Plan.Kept = tree
	f.requireRefusal(f.approve(call), schema.Malformed, "expected the kept tree")
	call.Kept = f.reportTree(tree, 2)
	f.requireRefusal(call, schema.Conflict, "expected more than 2")
	if len(f.fetchedTrees) > 0 {
		t.Fatal("a tree without a proof is fetched")
	}
	call.Kept = f.reportTree(tree, 3)
	f.requireRefusal(call, schema.Unavailable, "not caught up")
	if !slices.Equal(f.fetchedTrees, []schema.Tree{tree}) {
		t.Fatalf("the fetched trees are %v, expected %v", f.fetchedTrees, tree)
	}
	f.executeSource()
	f.requireSignature(call)
}

func TestReportListsThePendingTreesAndTheLostOne(t *testing.T) {
	f := newFixture(t)
	pending, lost := f.CommitEnrolment("host").Tree, f.CommitEnrolment("other-host").Tree
	f.pendingTrees, f.largestLog = []schema.Tree{pending}, keystore.SizeMark{Size: lost.Size, Root: lost.Root}
	report := f.getStatus().Report
	f.RequireNoError(f.chain.VerifyExecutionReport(&report))
	if !slices.Equal(report.Trees, []schema.Tree{pending, lost}) {
		t.Errorf("the report has %v, expected %v and %v", report.Trees, pending, lost)
	}
	f.largestLog = keystore.SizeMark{Size: lost.Size} // as an earlier release has stored it
	if trees := f.getStatus().Report.Trees; !slices.Equal(trees, []schema.Tree{pending}) {
		t.Errorf("the report has %v, expected only %v", trees, pending)
	}
}

func TestLossDoesNotUndoAChangeOfTheControlRecord(t *testing.T) {
	f := newFixture(t)
	call, keptView := f.planRecovery(), f.view
	f.Source.Execute(f.Source.Sign("admin", &schema.SetAdmins{Admins: schema.Admins{Threshold: 1, Keys: []schema.PublicKey{schema.PublicKeyOf(verifytest.DeriveKey("successor"))}}}))
	f.Source.Publish()
	f.executeSource()
	f.receiveControlReports(f.Source.GetHead().Tree, 2, 3)
	f.view = keptView // the data directory is restored from a mirror
	f.restart()

	call.Plan.LostSize = f.largestLog.Size
	f.requireRefusal(f.approve(call), schema.Unauthorized, "has seen in force")
	f.requireRefusal(f.approve(call, "admin", "successor"), schema.Conflict, "returns to that of size")
	call = f.planRecovery()
	call.Plan.LostSize = f.largestLog.Size
	f.requireSignature(f.approve(call, "successor"))
}

// A liar's record could otherwise make the members erase their shares for a sharing that nobody holds.
func TestUnknownControlRecordNeedsSharesOfItsSharing(t *testing.T) {
	f := newFixture(t)
	call := f.planRecovery()
	call.Plan.Control.LastMemberID++
	f.requireRefusal(f.approve(call), schema.Conflict, "holds no shares")
}

func TestPlanForAnEndedEpochIsRefused(t *testing.T) {
	f := newFixture(t)
	call := f.planRecovery()
	f.Source.RotateKey(1)
	call.Plan.LostSize, f.chain = f.Source.GetHead().Size, f.Source.GetChain()
	f.requireRefusal(f.approve(call), schema.Superseded, "later epoch chain")

	call.Plan.Epoch++ // with the key that member 2 has erased
	f.requireRefusal(f.approve(call), schema.Conflict, "returns to members")
	call.Plan.Control = f.getStatus().Control
	f.requireSignature(f.approve(call))
}

func TestHeadAboveEveryPromisedPlanReleasesThePromise(t *testing.T) {
	f := newFixture(t)
	larger := f.planRecovery()
	inside, above := f.CommitEnrolment("host"), f.CommitEnrolment("other-host")
	larger.Plan.LostSize = inside.Size
	f.requireSignature(f.approve(larger))
	f.requireSignature(f.approve(f.planRecovery()))

	f.target = inside
	f.requirePhase(protocol.RecoveryPromised, false)
	earlierVersion := *above // its cosigners may have stored no size
	earlierVersion.Seal.StateVersion, f.target = 3, &earlierVersion
	f.requirePhase(protocol.RecoveryPromised, false)
	f.target = above
	f.requirePhase(protocol.RecoveryIdle, true)
}

// The link of the second plan may exist, and only a quorum of its members knows whether it has a head.
func TestPromisedMembersOutlastALowerLink(t *testing.T) {
	f := newFixture(t)
	withheld := f.approve(f.planRecovery())
	f.requireSignature(withheld)
	promised := slices.Clone(withheld.Plan.Control.Members)
	promised[6].ID, promised[6].SigningKey = 8, schema.PublicKeyOf(verifytest.DeriveKey("r8"))
	record := f.Participant.Keys.Record
	record.Promise.Generation, record.Promise.Members = 2, append(record.Promise.Members, promised)
	f.RequireNoError(f.Participant.Keys.SetRecord(record))

	f.chain = f.buildChain(withheld)
	f.restart()
	for range 2 { // the second plan follows a signature of the first
		call := f.planRecovery()
		call.Plan.LostSize = f.chain.GetStartSize(f.chain.Epoch())
		f.requireRefusal(f.approve(call), schema.Conflict, "other members")
		forged := slices.Clone(promised)
		forged[6].SigningKey = schema.PublicKeyOf(verifytest.DeriveKey("intruder"))
		call.Plan.OtherMembers = []schema.MemberList{forged, promised} // the first list gives member 8 its key
		f.requireRefusal(f.approve(call), schema.Conflict, "other members")
		call.Plan.OtherMembers = call.Plan.OtherMembers[1:]
		f.requireSignature(f.approve(call))
	}
	if actual := f.getStatus().PromisedMembers; len(actual) != 2 {
		t.Errorf("the status has %d lists of promised members, expected 2", len(actual))
	}
}

func TestStatusHasTheApprovedPlanOfEachPromisedList(t *testing.T) {
	f := newFixture(t)
	if actual := f.getStatus().PromisedPlans; len(actual) != 0 {
		t.Fatalf("the status has %d promised plans before a signature, expected 0", len(actual))
	}
	var call *protocol.SignRecovery
	for range 2 { // the second plan has the members of the first, and replaces it
		call = f.approve(f.planRecovery())
		f.requireSignature(call)
		f.restart()
		var status protocol.RecoveryStatus
		f.RequireNoError(wire.Unmarshal(wire.Marshal(f.getStatus()), &status))
		if len(status.PromisedPlans) != 1 || status.PromisedPlans[0].Plan.Digest() != call.Plan.Digest() {
			t.Fatalf("the status has %d promised plans, expected only that of generation %d", len(status.PromisedPlans), call.Plan.Generation)
		}
		f.RequireNoError(f.chain.CheckPlanApprovals(&call.Plan, &status.Control.Admins, status.PromisedPlans[0].Approvals))
	}
	f.chain = f.buildChain(call)
	if actual := f.getStatus().PromisedPlans; len(actual) != 0 {
		t.Errorf("the status has %d promised plans after the link, expected 0", len(actual))
	}
}
