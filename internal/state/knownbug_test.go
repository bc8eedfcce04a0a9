package state

import (
	"testing"
	"time"

	"github.com/lomafreight/septet/schema"
)

// An expected failure: an outage should add at most MaxAgeStep to the log age. See journal/bugs/consensus/log-age-after-a-clock-jump.md.
func TestKnownBugLeaderSplitsAnOutageIntoSeveralAgeSteps(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	skew, maxStep := toMilliseconds(h.genesis.Parameters.MaxClockSkew), h.genesis.Parameters.MaxAgeStep()
	wallTime := testStart + toMilliseconds(time.Hour)
	for _, date := range []schema.Timestamp{wallTime - skew, wallTime, wallTime + skew} {
		h.machine.Execute(1, date, nil)
	}
	if age := h.machine.View().Seal().Age; age <= maxStep {
		t.Errorf("the log age is %v, so the bug is fixed: invert this test, and remove the known issue", age)
	}
}

// An expected failure: a jump of the clocks should add at most MaxAgeStep to the log age. Each date is within MaxClockSkew of the
// clocks after the jump, and the dates equal those of an idle cluster, so only the members can detect the gain.
func TestKnownBugLeaderDatesAClockJumpLikeHeartbeats(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	parameters := h.genesis.Parameters
	skew, interval := toMilliseconds(parameters.MaxClockSkew), toMilliseconds(parameters.HeartbeatInterval())
	wallTime := testStart + skew + interval
	for date := wallTime - skew; date <= wallTime; date += interval {
		h.machine.Execute(1, date, nil)
	}
	if age := h.machine.View().Seal().Age; age <= parameters.MaxAgeStep() {
		t.Errorf("the log age is %v after %v of heartbeats, expected more than %v", age, toDuration(wallTime-testStart), parameters.MaxAgeStep())
	}
}
