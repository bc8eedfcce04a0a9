package ordering

import (
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/consensus/pbft"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

// A headlessCommitter knows no committed head.
type headlessCommitter struct{}

func (headlessCommitter) IsPending(schema.Tree) bool { return false }
func (headlessCommitter) GetTarget() *schema.Head    { return nil }
func (headlessCommitter) LearnHead(*schema.Head)     {}

func TestBackupBoundsTheAgeOfPipelinedBatchesAfterAnOutage(t *testing.T) {
	f := newExecutorFixture(t)
	var consensus Consensus
	consensus.Init(ConsensusConfig{Env: f.Env, Proposer: f.newBackup(), Executor: &f.executor, Committer: headlessCommitter{}}, StoredVotes{})
	f.Clock.RunFor(time.Hour)
	seal, maxStep := f.GetView().Seal(), f.GetView().Parameters().MaxAgeStep()
	seal.Slot++ // The state machine alone limits the first batch.
	for _, step := range []struct {
		name    string
		wait    time.Duration
		maxAge  time.Duration
		isValid bool
	}{
		{"more than one step", 0, seal.Age + maxStep + time.Second, false},
		{"far less than one step", 0, seal.Age + maxStep/4, false},
		{"one step", 0, seal.Age + maxStep, true},
		{"no maximum", 0, 0, false},
		{"a second step", 0, seal.Age + maxStep + time.Second, false},
		{"the elapsed time", time.Second, seal.Age + maxStep + time.Second, true},
	} {
		f.Clock.RunFor(step.wait)
		payload := wire.Marshal(&state.Batch{Proposer: 2, Time: schema.TimestampOf(f.Clock.WallTime()), MaxAge: step.maxAge})
		seal.Slot++
		err := consensus.validateProposal(2, pbft.Batch{Slot: seal.Slot, Digest: pbft.HashPayload(payload), Payload: payload})
		if (err == nil) != step.isValid {
			t.Errorf("%s: error is %v, expected validity %v", step.name, err, step.isValid)
		}
	}
}

func TestMemberThatFetchesBatchesKeepsItsCredit(t *testing.T) {
	const maxStep = 20 * time.Second
	var bounds ageBounds
	bounds.observeSeal(0, 0, maxStep)
	bounds.recordVote(0, 0, bounds.getCeiling(0, 0))
	bounds.observeSeal(time.Hour, time.Hour, maxStep)
	if ceiling := bounds.getCeiling(time.Hour, time.Hour); ceiling != time.Hour+maxStep {
		t.Errorf("ceiling is %v, expected %v", ceiling, time.Hour+maxStep)
	}
}

// A vote for a proposal that has waited during a pause discards the credit of that pause.
func TestCeilingRisesFromTheAgeThatOthersHaveDecided(t *testing.T) {
	const maxStep, pause = 20 * time.Second, 28 * time.Second
	var bounds ageBounds
	bounds.observeSeal(0, 0, maxStep)
	bounds.recordVote(pause, 0, bounds.getCeiling(pause, 0))
	bounds.observeSeal(pause, pause, maxStep)
	if ceiling := bounds.getCeiling(pause+time.Second, pause); ceiling < pause+time.Second {
		t.Errorf("ceiling is %v, expected at least %v", ceiling, pause+time.Second)
	}
}
