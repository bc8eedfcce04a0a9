package state

import (
	"testing"
	"time"

	"github.com/lomafreight/septet/schema"
)

// An expected failure: an outage should add at most MaxAgeStep to the log age. See journal/bugs/consensus/log-age-after-a-clock-jump.md.
func TestKnownBugLeaderOfStateVersion4SplitsAnOutageIntoSeveralAgeSteps(t *testing.T) {
	t.Parallel()
	h := newHarness(t, useVersion4)
	skew, maxStep := toMilliseconds(h.genesis.Parameters.MaxClockSkew), h.genesis.Parameters.MaxAgeStep()
	wallTime := testStart + toMilliseconds(time.Hour)
	for _, date := range []schema.Timestamp{wallTime - skew, wallTime, wallTime + skew} {
		h.machine.Execute(1, date, nil)
	}
	if age := h.machine.View().Seal().Age; age <= maxStep {
		t.Errorf("the log age is %v, so the bug is fixed: invert this test, and remove the known issue", age)
	}
}
