package ordering

import (
	"testing"
	"time"
)

// This is an expected failure: it passes only while the bug shows. A backup should refuse a leader whose new batches
// all repeat one time. See journal/recovery-without-silent-loss.md.
func TestKnownBugLeaderStopsLogTimeDuringARecovery(t *testing.T) {
	f := newExecutorFixture(t)
	start := f.executor.GetView().Seal()
	for slot := start.Slot + 1; slot <= start.Slot+60; slot++ {
		f.offerDuringRecovery(slot, start.Time.Time())
		f.Clock.RunFor(time.Minute)
	}
	if end := f.executor.GetView().Seal(); end.Slot != start.Slot+60 || end.Age != start.Age {
		t.Errorf("%d batches in an hour added %v of log age, so the bug is fixed: invert this test, and remove the known issue", end.Slot-start.Slot, end.Age-start.Age)
	}
}
