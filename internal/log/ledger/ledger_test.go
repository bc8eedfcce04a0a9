package ledger_test

import (
	"slices"
	"testing"

	"github.com/lomafreight/septet/internal/log/ledger"
)

func TestReplayTakesOnlyProvenWholeBatches(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	committed, initialSize := f.enrollHosts(3), f.ledger.Log.Size()
	entries := f.readEntriesUntil(committed.head)
	altered := slices.Clone(entries)
	altered[len(altered)-2] = entries[len(entries)-4]
	_, err := f.ledger.Replay(altered, nil, committed.head.Tree)
	f.requireError(err, ledger.ErrUnproven)
	proof, err := f.source.Store.ProveConsistency(committed.head.Size-1, committed.head.Size)
	f.requireError(err, nil)
	_, err = f.ledger.Replay(entries[:len(entries)-1], proof, committed.head.Tree)
	f.requireError(err, ledger.ErrUnproven)
	if size := f.ledger.Log.Size(); size != initialSize {
		t.Fatalf("the log has %d entries, expected %d", size, initialSize)
	}

	f.replayUntil(committed)
	batches := f.restartLedger().Batches
	if last := batches[len(batches)-1]; last.Tree != committed.head.Tree || last.View.Seal() != committed.head.Seal {
		t.Errorf("the last batch after a restart has tree %v, expected %v", last.Tree, committed.head.Tree)
	}
}

func TestInstalledLedgerHoldsTheRetainedLogAfterItsBackfill(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.installSnapshot(f.enrollHosts(300))
	f.requireRetainedLog(false, "after Install")
	f.fillTiles()
	f.requireRetainedLog(true, "after the backfill")
	f.restartLedger()
	f.requireRetainedLog(true, "after a restart")
}

func TestOlderSnapshotBecomesUsableAfterTheBackfill(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	older, newer := f.enrollHosts(10), f.enrollHosts(300)
	f.installSnapshot(newer)
	f.restartLedger()
	f.installSnapshot(older)
	if size := f.ledger.GetMinSnapshotSize(); !f.ledger.NeedsSnapshot() || size <= older.head.Size {
		t.Fatalf("the minimum size is %d before the backfill, expected more than %d", size, older.head.Size)
	}
	f.fillTiles()
	if size := f.ledger.GetMinSnapshotSize(); size > older.head.Size {
		t.Fatalf("the minimum size is %d after the backfill, expected at most %d", size, older.head.Size)
	}
	f.installSnapshot(older)
	f.replayUntil(f.enrollHosts(1))
}
