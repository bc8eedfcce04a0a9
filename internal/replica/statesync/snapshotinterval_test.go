package statesync

import (
	"testing"
	"time"

	"github.com/lomafreight/septet/schema"
)

// A stateSummary is a committedState.
type stateSummary struct {
	leafCount   int
	changeCount int64
}

func (s stateSummary) CountLeaves() int               { return s.leafCount }
func (s stateSummary) CountUnrequestedChanges() int64 { return s.changeCount }
func (s stateSummary) Parameters() *schema.Parameters {
	return &schema.Parameters{Retention: time.Hour}
}

// findFirstSnapshot runs the maintenance of a replica without a backlog, and adds the given numbers of entries
// and unrequested changes before each run. It returns the number of the run in which a snapshot is due.
func findFirstSnapshot(entryCount, changeCount int64) (run int64) {
	m := &snapshotMaintenance{Config: &Config{IsBusy: func() bool { return false }}}
	for run = 1; run < 10_000; run++ {
		head, view := &schema.Head{Tree: schema.Tree{Size: run * entryCount}}, stateSummary{changeCount: run * changeCount}
		if m.sampleGrowth(head, view); m.isSnapshotDue(head, view) {
			break
		}
	}
	return run
}

func TestSnapshotIsDueAfterWithdrawalsThatAddFewEntries(t *testing.T) {
	for changeCount, expected := range map[int64]int64{2000: 100, 160_000: 10} {
		if run := findFirstSnapshot(1, changeCount); run != expected {
			t.Errorf("with %d changes between runs, a snapshot is due in run %d, expected %d", changeCount, run, expected)
		}
	}
}

func TestSnapshotWaitsForABurstWhoseBacklogIsInTheRelays(t *testing.T) {
	for entryCount, expected := range map[int64]int64{2500: 40, 40_000: 20} {
		if run := findFirstSnapshot(entryCount, 0); run != expected {
			t.Errorf("with %d entries between runs, a snapshot is due in run %d, expected %d", entryCount, run, expected)
		}
	}
}

func TestSnapshotIntervalGrowsWithTheStateAndWithABacklog(t *testing.T) {
	for _, test := range []struct {
		leafCount int
		isBusy    bool
		expected  int64
	}{{500_000, false, 100_000}, {500_000, true, 800_000}, {9_600_000, false, 300_000}, {9_600_000, true, 800_000}} {
		m := &snapshotMaintenance{Config: &Config{IsBusy: func() bool { return test.isBusy }}}
		for size, expected := range map[int64]bool{test.expected - 1: false, test.expected: true} {
			if isDue := m.isSnapshotDue(&schema.Head{Tree: schema.Tree{Size: size}}, stateSummary{leafCount: test.leafCount}); isDue != expected {
				t.Errorf("%+v: isSnapshotDue is %t after %d entries, expected %t", test, isDue, size, expected)
			}
		}
	}
}
