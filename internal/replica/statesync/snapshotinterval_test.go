package statesync

import (
	"testing"
	"time"

	"github.com/lomafreight/septet/schema"
)

func TestSnapshotIntervalGrowsWithTheStateAndWithABacklog(t *testing.T) {
	for _, test := range []struct {
		leafCount int
		isBusy    bool
		expected  int64
	}{{500_000, false, 100_000}, {500_000, true, 800_000}, {9_600_000, false, 300_000}, {9_600_000, true, 800_000}} {
		m := &snapshotMaintenance{Config: &Config{IsBusy: func() bool { return test.isBusy }}}
		for size, expected := range map[int64]bool{test.expected - 1: false, test.expected: true} {
			if isDue := m.isSnapshotDue(&schema.Head{Tree: schema.Tree{Size: size}}, test.leafCount, time.Hour); isDue != expected {
				t.Errorf("%+v: isSnapshotDue is %t after %d entries, expected %t", test, isDue, size, expected)
			}
		}
	}
}
