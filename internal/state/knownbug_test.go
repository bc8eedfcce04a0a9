package state

import (
	"testing"
	"time"

	"github.com/lomafreight/septet/schema"
)

// An expected failure: 10.0.0.1:1 should leave once the process without a sender ID has ended too, although the host's agent runs.
// See journal/bugs/endpoints/senders-dropped-standbys.md.
func TestKnownBugAgentKeepsTheEndpointOfAnUpgradedProgram(t *testing.T) {
	h := newStandbyHarness(t, 0, firstProgram)
	h.markSenderDown(firstProgram)
	h.requireAddresses("web-shop", "10.0.0.1:1", "10.0.0.9:1")
}

// An expected failure: 10.0.0.1:1 should return, since firstProgram is up. See journal/bugs/endpoints/senders-dropped-standbys.md.
func TestKnownBugReplacedAddressDoesNotReturnBeforeItsRenewal(t *testing.T) {
	h := newStandbyHarness(t, firstProgram)
	h.accept(h.signAsSender(secondProgram, "a", "10.0.0.1:2"))
	h.markSenderDown(secondProgram)
	h.requireAddresses("web-shop", "10.0.0.9:1")
}

// An expected failure: an outage should add at most MaxAgeStep to the log age. See journal/bugs/consensus/log-age-after-a-clock-jump.md.
func TestKnownBugLeaderSplitsAnOutageIntoSeveralAgeSteps(t *testing.T) {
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
