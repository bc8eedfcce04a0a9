package ledger_test

import (
	"errors"
	"testing"

	"github.com/lomafreight/septet/internal/log/ledger"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

func TestRecoveryTruncatesAndResumesItsPaddingAfterACrash(t *testing.T) {
	t.Parallel()
	f, recovered := newFixture(t), newFixture(t)
	kept := f.enrollHosts(3)
	recovered.enrollHosts(3)
	dropped := f.enrollHosts(300)
	f.replayUntil(dropped)
	f.saveSnapshot(dropped)
	f.requireError(f.ledger.SaveHeads(&ledger.Heads{Committed: dropped.head, Published: kept.head}), nil)
	f.requireError(f.ledger.SavePublication(&ledger.SignedPublication{Head: *kept.head}), nil)
	plan := recovered.source.PlanRecovery(f.source)
	plan.LostSize += 2 * state.MaxBatchEntries
	recovered.source.ApplyRecovery(plan, "admin")
	if _, err := f.ledger.ExecuteRecovery(plan); err == nil {
		t.Fatal("ExecuteRecovery has accepted a log with dropped entries")
	}

	f.source = recovered.source
	f.requireError(f.ledger.Truncate(plan.Kept.Size, f.source.GetChain()), nil)
	if stored := f.restartLedger(); stored.Head.Tree != plan.Kept || stored.Published.Tree != plan.Kept || stored.Publication != nil || f.ledger.CountDamagedFiles() > 0 {
		t.Fatalf("the ledger has stored %+v and %d damaged files, expected only the kept head", stored, f.ledger.CountDamagedFiles())
	}
	errCrash := errors.New("crash")
	f.ledger.OnDurable = func(schema.Tree, *state.View) error { return errCrash }
	_, err := f.ledger.ExecuteRecovery(plan)
	f.requireError(err, errCrash)
	f.restartLedger()
	batches, err := f.ledger.ExecuteRecovery(plan)
	f.requireError(err, nil)
	if len(batches) != 2 || batches[1].Tree.Size != plan.GetStartSize() || !batches[1].View.EndsEpoch() {
		t.Fatalf("ExecuteRecovery has returned %d batches, expected the last 2", len(batches))
	}
	f.replayUntil(committedState{head: f.source.GetHead()})
}
