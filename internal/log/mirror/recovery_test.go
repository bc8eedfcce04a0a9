package mirror

import (
	"errors"
	"log/slog"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/log/ledger"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

func (f *fixture) syncFrom(source *fixture) (*Result, error) {
	return Sync(f.t.Context(), source.NewClient(source.NewHandler()), Options{Directory: f.path, SkipMembers: true})
}

// restoreLedger restores the mirror of f into a new data directory, and opens that.
func (f *fixture) restoreLedger() (*ledger.Ledger, *ledger.Stored) {
	data, logger := f.t.TempDir(), slog.New(slog.DiscardHandler)
	testutil.Must(Restore(f.t.Context(), f.open(f.path), data, logger))
	opened, stored, err := ledger.Open(disk.Directory(data), f.GetChain().Genesis(), logger)
	testutil.RequireNoError(f.t, err)
	f.t.Cleanup(func() { opened.Close() })
	return opened, stored
}

func TestMirrorFromBeforeAMembershipChangeAndARootRotationRestores(t *testing.T) {
	t.Parallel()
	f, lost := newFixture(t), newFixture(t)
	testutil.Must(f.syncFrom(f))
	for _, operation := range []schema.Operation{&schema.ChangeMembership{Remove: []string{"r7"}}, &schema.RotateRoot{}} {
		lost.Execute(lost.Sign("admin", operation))
		lost.CompleteCeremony()
	}
	opened, _ := f.restoreLedger()
	plan := f.PlanRecovery(lost.Log)
	batches := testutil.Must(opened.ExecuteRecovery(plan))
	if view := batches[len(batches)-1].View; !view.BuildControl().Equal(&plan.Control) {
		t.Errorf("the restored log has the control record %+v, expected %+v", view.BuildControl(), plan.Control)
	}

	f.ApplyRecovery(plan, "admin")
	testutil.Must(f.syncFrom(f))
	if _, stored := f.restoreLedger(); stored.Chain.Generation() != 1 || stored.Head.Tree != f.GetHead().Tree {
		t.Errorf("the restored log has generation %d and size %d, expected 1 and %d", stored.Chain.Generation(), stored.Head.Size, f.GetHead().Size)
	}
}

func TestMirrorOfADroppedBranchIsNeitherChangedNorRead(t *testing.T) {
	t.Parallel()
	f, dropped := newFixture(t), newFixture(t)
	dropped.grow(10 * time.Minute)
	testutil.Must(dropped.syncFrom(dropped))
	plan := f.PlanRecovery(dropped.Log)
	f.AddRecoveryLink(plan, "admin")
	result, err := Sync(t.Context(), f.NewClient(dropped.NewHandler(), f.NewHandler()), Options{Directory: f.path, SkipMembers: true})
	if err != nil || result.Tree != plan.Kept {
		t.Errorf("Sync returned %+v and %v, expected the kept size %d", result, err, plan.Kept.Size)
	}
	f.ExecuteRecoveryBatch(plan)
	f.grow(time.Minute)
	if _, err := dropped.syncFrom(f); !errors.Is(err, verify.ErrDropped) {
		t.Errorf("Sync returned %v, expected %v", err, verify.ErrDropped)
	}
	if _, stored := dropped.restoreLedger(); stored.Head.Tree != dropped.GetHead().Tree {
		t.Errorf("the mirror has size %d, expected the unchanged %d", stored.Head.Size, dropped.GetHead().Size)
	}
}

// The replaced link is the last of its page, so the new head is in a later page.
func TestMirrorReplacesTheLinkOfAStalledRecovery(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	for f.GetChain().Epoch() < protocol.MaxLinksPerReply-1 {
		f.RotateKey(int(f.GetChain().Epoch() % 7))
	}
	f.grow(time.Minute)
	chain, plan := f.GetChain(), f.PlanRecovery(f.Log)
	f.AddRecoveryLink(plan, "admin")
	testutil.Must(f.syncFrom(f))
	f.ForgetEpochs(chain)
	plan.Generation++
	f.ApplyRecovery(plan, "admin")
	testutil.Must(f.syncFrom(f))
	if _, stored := f.restoreLedger(); stored.Chain.Generation() != 2 {
		t.Errorf("the restored chain has generation %d, expected 2", stored.Chain.Generation())
	}
}
