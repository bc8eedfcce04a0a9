package recovery_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify/verifytest"
)

// executeAdminChange executes a batch that adds an admin, and returns its tree.
func (f *fixture) executeAdminChange(added string) schema.Tree {
	keys := []schema.PublicKey{schema.PublicKeyOf(verifytest.DeriveKey("admin")), schema.PublicKeyOf(verifytest.DeriveKey(added))}
	slices.SortFunc(keys, func(a, b schema.PublicKey) int { return slices.Compare(a[:], b[:]) })
	f.Source.Execute(f.Source.Sign("admin", &schema.SetAdmins{Admins: schema.Admins{Threshold: 1, Keys: keys}}))
	tree := f.Source.Publish().Tree
	f.executeSource()
	return tree
}

func (f *fixture) signControlReport(member schema.MemberID, control *schema.ControlRecord, size int64) schema.ControlReport {
	report := schema.ControlReport{Member: member, Size: size}
	report.Signature = schema.Sign(verifytest.DeriveKey(fmt.Sprint("r", member)), report.Message(f.chain.GetSigningDomain(), control))
	return report
}

func (f *fixture) receiveControlReports(tree schema.Tree, members ...schema.MemberID) {
	for _, member := range members {
		f.RequireNoError(f.ReceiveControlReport(f.signControlReport(member, f.views[tree].BuildControl(), tree.Size)))
	}
}

func (f *fixture) requireSignableSize(expected int64) {
	f.t.Helper()
	if actual := f.GetSignableSize(); actual != expected {
		f.t.Fatalf("the signable size is %d, expected %d", actual, expected)
	}
}

func TestChangeIsSignableOnlyWithValidReportsOfMoreThanFMembers(t *testing.T) {
	f := newFixture(t)
	earlier, earlierSize := f.view.BuildControl(), f.head.Size
	tree := f.executeAdminChange("second")
	f.receiveControlReports(tree, 2, 2, 8)
	f.RequireNoError(f.ReceiveControlReport(f.signControlReport(3, earlier, tree.Size)))
	f.RequireNoError(f.ReceiveControlReport(f.signControlReport(4, f.view.BuildControl(), earlierSize)))
	f.requireSignableSize(earlierSize)
	if len(f.sent) != 1 {
		t.Fatalf("the member has sent %d reports, expected 1", len(f.sent))
	}
	f.receiveControlReports(tree, 5)
	f.requireSignableSize(tree.Size)

	f.restart()
	f.requireSignableSize(tree.Size)
	floor := f.Prepare(&protocol.PrepareRecovery{Kept: schema.NewHeadProof(f.head)}).Floor
	f.RequireNoError(f.chain.VerifyControlProof(&schema.RecoveryPlan{Control: *f.view.BuildControl(), ControlSize: tree.Size}, floor.Reports))
}

func TestUnconfirmedChangeOutlastsARestartAndEndsWithItsCommit(t *testing.T) {
	f := newFixture(t)
	tree := f.executeAdminChange("second")
	f.CommitEnrolment("host")
	f.executeSource()
	f.restart()
	if size := f.GetSignableSize(); size >= tree.Size {
		t.Fatalf("the signable size is %d after a restart, expected less than %d", size, tree.Size)
	}
	f.RequireNoError(f.ObserveCommit(f.views[tree]))
	f.requireSignableSize(f.view.LogSize())
}

func TestAppendIsNotSignableBeforeItsRecordIsExamined(t *testing.T) {
	f := newFixture(t)
	f.Source.Execute(f.Source.Sign("admin", &schema.RefreshShares{}))
	f.Source.Publish()
	f.view = f.ReplaySource()[0].View
	if size := f.GetSignableSize(); size > f.head.Size {
		t.Errorf("the signable size is %d, expected at most %d", size, f.head.Size)
	}
}

func TestPlanDropsOnlyAChangeThatIsNeitherConfirmedNorKept(t *testing.T) {
	f := newFixture(t)
	withFirst := f.planRecovery()
	second := f.executeAdminChange("second")
	withSecond := f.planRecovery()
	third := f.executeAdminChange("third")
	withFirst.Plan.LostSize, withSecond.Plan.LostSize = third.Size, third.Size

	keepsSecond := *withFirst
	keepsSecond.Plan.Kept, keepsSecond.Kept = second, f.reportTree(second, 3)
	f.requireRefusal(f.approve(&keepsSecond), schema.Conflict, "returns to that of size")
	f.receiveControlReports(second, 2, 3)
	f.requireRefusal(f.approve(withFirst), schema.Conflict, "returns to that of size")
	f.requireSignature(f.approve(withSecond))
}
