package ordering

import (
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/consensus/pbft"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

// An emptyCommitter has no uncommitted batch.
type emptyCommitter struct{}

func (emptyCommitter) FindPendingSlot(uint64) (int64, *schema.Head) { return 0, nil }
func (emptyCommitter) GetTarget() *schema.Head                      { return nil }
func (emptyCommitter) LearnHead(*schema.Head)                       {}

func (f *executorFixture) newRecoveringBackup() *Proposer {
	backup := f.newBackup()
	backup.Consensus.Init(ConsensusConfig{Env: f.Env, Proposer: backup, Executor: &f.executor, Committer: emptyCommitter{}, IsRecovering: func() bool { return true }}, StoredVotes{})
	return backup
}

// offerDuringRecovery decides an empty batch with batchTime if backup accepts it for slot.
func (f *executorFixture) offerDuringRecovery(backup *Proposer, slot uint64, batchTime time.Time) (isAccepted bool) {
	payload := wire.Marshal(&state.Batch{Proposer: 2, Time: schema.TimestampOf(batchTime)})
	proposal := pbft.Batch{Slot: slot, Digest: pbft.HashPayload(payload), Payload: payload}
	isAccepted = backup.Consensus.validateProposal(2, proposal) == nil
	if isAccepted {
		f.executor.enqueueDecision(term{epoch: f.GetChain().Epoch()}, proposal)
	}
	return isAccepted
}

func TestLeaderCannotAdvanceLogAgeDuringARecovery(t *testing.T) {
	for _, pipelinedCount := range []int{1, pbft.SlotCapacity} {
		f := newExecutorFixture(t)
		backup, start := f.newRecoveringBackup(), f.executor.GetView().Seal()
		slot := start.Slot + 1
		for attempt := range 2 * pbft.SlotCapacity {
			if f.offerDuringRecovery(backup, slot, f.Clock.WallTime().Add(-time.Duration(attempt%2)*time.Hour)) {
				slot++
			}
			if (attempt+1)%pipelinedCount == 0 {
				f.Clock.RunFor(time.Millisecond)
			}
		}
		elapsed := f.Clock.WallTime().Sub(start.Time.Time())
		if gain := f.executor.GetView().Seal().Age - start.Age; gain == 0 || gain > elapsed {
			t.Errorf("with %d slots pipelined, log age advanced by %v, expected more than 0 and at most %v", pipelinedCount, gain, elapsed)
		}
	}
}

func TestOldBatchesThatContinueTheLogAreAcceptedDuringARecovery(t *testing.T) {
	f := newExecutorFixture(t)
	backup, start := f.newRecoveringBackup(), f.executor.GetView().Seal()
	f.Clock.RunFor(time.Hour)
	for offset := range uint64(3) {
		if !f.offerDuringRecovery(backup, start.Slot+1+offset, start.Time.Time().Add(time.Duration(offset)*time.Second)) {
			t.Fatalf("the batch at offset %d is refused", offset)
		}
		f.Clock.RunFor(time.Millisecond)
	}
}

func TestLeaderCannotStopLogTimeDuringARecovery(t *testing.T) {
	f := newExecutorFixture(t)
	backup, start := f.newRecoveringBackup(), f.executor.GetView().Seal()
	f.Clock.RunFor(time.Hour)
	for range 60 {
		f.offerDuringRecovery(backup, f.executor.GetSlot()+1, start.Time.Time())
		f.Clock.RunFor(reproposalTimeout / 4)
	}
	if batchCount := f.executor.GetSlot() - start.Slot; batchCount != 4 {
		t.Errorf("the backup accepted %d batches with an old date, expected the 4 within reproposalTimeout", batchCount)
	}
	backup.startTerm(term{epoch: 2, leader: 2})
	if !f.offerDuringRecovery(backup, f.executor.GetSlot()+1, start.Time.Time()) {
		t.Error("the backup refuses an old batch in the next term, so an interrupted recovery could not continue")
	}
}
