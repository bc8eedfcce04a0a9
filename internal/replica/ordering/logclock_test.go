package ordering

import (
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/consensus/pbft"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

func TestBackupJudgesDatesByTheLogClock(t *testing.T) {
	const second = time.Second
	for _, test := range []struct {
		name                   string
		logOffset, dateOffset  time.Duration
		hasCeremonyStep        bool
		isValid, isComplaining bool
	}{
		{"continued", 28 * second, 28 * second, true, true, false},
		{"behind", 28 * second, 20 * second, false, true, true},
		{"behind with a ceremony step", 28 * second, 20 * second, true, false, true},
		{"continued beyond a slow clock", 40 * second, 39 * second, true, true, false},
		{"beyond the log's time and the skew", 40 * second, 41 * second, false, false, false},
		{"a step back that would count as a correction", 40 * second, -25 * second, false, false, false},
		{"a correction of the wall clock", time.Hour, 0, true, true, false},
		{"continued where a correction is due", 70 * second, 50 * second, true, true, false},
		{"beyond the log's time where a correction is due", 70 * second, 71 * second, false, false, false},
		{"continued beyond every correct clock", 125 * second, 124 * second, false, false, false},
	} {
		f := newExecutorFixture(t)
		backup, consensus := f.newBackup(), new(Consensus)
		consensus.Init(ConsensusConfig{Env: f.Env, Proposer: backup, Executor: &f.executor, Committer: headlessCommitter{}}, StoredVotes{})
		f.executor.clock = logClock{}
		f.executor.clock.observeSeal(f.Clock.Now(), f.Clock.WallTime().Add(test.logOffset))
		batch := state.Batch{Proposer: 2, Time: schema.TimestampOf(f.Clock.WallTime().Add(test.dateOffset))}
		if test.hasCeremonyStep {
			batch.Requests = [][]byte{f.Source.Sign("r3", &schema.KeyCeremony{Payload: []byte{1}}).Marshal()}
		}
		proposal := pbft.Batch{Slot: f.executor.GetSlot() + 1, Payload: wire.Marshal(&batch)}
		f.executor.prepareBatch(proposal, 2)
		f.Clock.RunFor(time.Millisecond)
		err := consensus.validateProposal(2, proposal)
		if _, isComplaining := backup.monitor.GetComplaint(); (err == nil) != test.isValid || isComplaining != test.isComplaining {
			t.Errorf("%s: error is %v and isComplaining is %t, expected validity %t and %t", test.name, err, isComplaining, test.isValid, test.isComplaining)
		}
	}
}

func TestLogTimeIsNotContinuedBehindAPendingCorrection(t *testing.T) {
	const lead = 70 * time.Second
	f := newExecutorFixture(t)
	f.executor.clock = logClock{}
	f.executor.clock.observeSeal(f.Clock.Now(), f.Clock.WallTime().Add(lead))
	prepareBatch := func(slotOffset uint64, dateOffset time.Duration) *Batch {
		payload := wire.Marshal(&state.Batch{Proposer: 2, Time: schema.TimestampOf(f.Clock.WallTime().Add(dateOffset))})
		return f.executor.prepareBatch(pbft.Batch{Slot: f.executor.GetSlot() + slotOffset, Digest: pbft.HashPayload(payload), Payload: payload}, 2)
	}
	before, _, after := prepareBatch(1, lead-time.Second), prepareBatch(2, 0), prepareBatch(3, lead-time.Second)
	if isBeforeValid, isAfterValid := f.executor.continuesLogTime(before), f.executor.continuesLogTime(after); !isBeforeValid || isAfterValid {
		t.Errorf("continuesLogTime is %t before the correction and %t after it, expected true and false", isBeforeValid, isAfterValid)
	}
}
