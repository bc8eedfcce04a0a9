package ledger_test

import (
	"testing"

	"github.com/lomafreight/septet/internal/log/ledger"
)

func TestOpenDerivesTheStatesFromTheStoredHeadOn(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	snapshot, saved, last, lost := f.enrollHosts(10), f.enrollHosts(1100), f.enrollHosts(3), f.enrollHosts(1)
	f.replayUntil(last)
	f.saveSnapshot(snapshot)
	for _, test := range []struct {
		stored, first committedState
		batchCount    int
	}{{saved, saved, 4}, {last, last, 1}, {lost, last, 1}, {snapshot, snapshot, ledger.MaxRecentBatches}} {
		f.requireError(f.ledger.SaveHeads(&ledger.Heads{Committed: test.stored.head}), nil)
		batches := f.restartLedger().Batches
		if len(batches) != test.batchCount {
			t.Fatalf("head of size %d: got %d batches, expected %d", test.stored.head.Size, len(batches), test.batchCount)
		}
		for index, expected := range map[int]committedState{0: test.first, len(batches) - 1: last} {
			if string(f.encodeSnapshot(committedState{expected.head, batches[index].View})) != string(f.encodeSnapshot(expected)) {
				t.Errorf("head of size %d: batch %d lacks the state at size %d", test.stored.head.Size, index, expected.head.Size)
			}
		}
	}
}
