package ordering

import (
	"fmt"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/consensus/pbft"
	"github.com/lomafreight/septet/internal/log/ledger"
	"github.com/lomafreight/septet/schema"
)

// The replica has missed slot 1, and the cluster goes on with two proposals in flight.
func TestReplicaBehindAGapChecksNoDistantBatchAndResumesFromTheLatestDecisions(t *testing.T) {
	const lastSlot = 3 * maxPreparedBatches
	f, verifiedCount := newExecutorFixture(t), 0
	f.executor.OnVerified = func(schema.MemberID, bool) { verifiedCount++ }
	proposals := make([]pbft.Batch, lastSlot+2)
	for offset := range proposals {
		proposals[offset] = f.buildProposal(uint64(offset), f.Source.SignEnroll(fmt.Sprint("host-", offset)).Marshal())
	}
	for offset := 2; offset <= lastSlot; offset++ {
		for range 3 { // as RetryProposals does
			f.executor.prepareBatch(proposals[offset], 2)
			f.executor.prepareBatch(proposals[offset+1], 2)
			f.Clock.RunFor(time.Millisecond)
		}
		f.executor.enqueueDecision(term{epoch: f.GetChain().Epoch()}, proposals[offset])
	}
	if verifiedCount > pbft.SlotCapacity {
		t.Errorf("%d batches were verified, expected at most the %d after the log", verifiedCount, pbft.SlotCapacity)
	}

	// Catch-up reaches a head that is a whole window old.
	fetched := make([]ledger.Decision, lastSlot-pbft.SlotCapacity)
	f.executor.ModifyLedger(func() ([]*ledger.Batch, error) { return f.Ledger.Execute(fetched) }, func([]*ledger.Batch) {})
	f.Clock.RunFor(time.Second)
	if slot := f.executor.GetSlot() - f.Stored.Head.Seal.Slot; slot != lastSlot {
		t.Errorf("the log ends at slot %d, expected %d", slot, lastSlot)
	}
	if err := f.executor.prepareBatch(proposals[lastSlot+1], 2).err; err != nil {
		t.Errorf("the open proposal has error %v, expected it to be verified", err)
	}
}
