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
	hasQueue    bool
}

func (s stateSummary) CountLeaves() int               { return s.leafCount }
func (s stateSummary) CountUnrequestedChanges() int64 { return s.changeCount }
func (s stateSummary) HasQueuedEndpoints() bool       { return s.hasQueue }
func (s stateSummary) Parameters() *schema.Parameters {
	return &schema.Parameters{Retention: time.Hour}
}

func TestSnapshotIsDueAfterWithdrawalsThatAddFewEntries(t *testing.T) {
	const savedChangeCount, entryCount = 5_000_000, 1000
	m := &snapshotMaintenance{Config: &Config{IsBusy: func() bool { return false }}, savedChangeCount: savedChangeCount}
	for view, expected := range map[stateSummary]bool{
		{changeCount: savedChangeCount + 190_000}:                   false,
		{changeCount: savedChangeCount + 200_000}:                   true,
		{changeCount: savedChangeCount + 1_500_000, hasQueue: true}: false,
		{changeCount: savedChangeCount + 1_600_000, hasQueue: true}: true,
	} {
		if isDue := m.isSnapshotDue(&schema.Head{Tree: schema.Tree{Size: entryCount}}, view); isDue != expected {
			t.Errorf("%+v: isSnapshotDue is %t, expected %t", view, isDue, expected)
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
