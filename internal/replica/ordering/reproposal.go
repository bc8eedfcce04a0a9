package ordering

import (
	"fmt"
	"math"
	"time"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/log/logstore"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

// reproposalTimeout bounds how long after the first proposal of a term a backup accepts old dates. A leader
// could otherwise give new batches an old date, and stop the log's time for the whole epoch.
const reproposalTimeout = time.Minute

// buildReproposal returns the only payload that this member may propose or prepare for slot, or nil
// if it is free to choose. After an admin recovery, members may have executed batches that no WAL
// holds, so that no view change carries them over. A leader that has executed such a batch proposes
// it again, and a backup that has executed it prepares no other.
func (c *Consensus) buildReproposal(slot uint64) ([]byte, error) {
	if !c.IsRecovering() {
		return nil, nil
	}
	start, head := c.Committer.FindPendingSlot(slot)
	if head == nil {
		return nil, nil
	}
	return readBatchPayload(c.Ledger.Log, start, head)
}

// isReproposing reports whether leader has more batches to propose again, for which all requests must wait.
func (c *Consensus) isReproposing(leader schema.MemberID) bool {
	return c.Scheduler.Now() < c.reproposalDeadline && containsHolder(c.listBatchHolders(c.Executor.GetSlot()+1), leader)
}

// mayBeExecutedElsewhere reports whether another member may have executed batch before an admin recovery.
// No clock can confirm its time, so it must directly follow this member's log and not be dated before
// that. A step back would count as a clock correction, and the next step forward would add to log age.
// The first call of a term during a recovery starts reproposalTimeout.
func (c *Consensus) mayBeExecutedElsewhere(batch *Batch) bool {
	if !c.IsRecovering() {
		return false
	}
	if c.reproposalDeadline == 0 {
		c.reproposalDeadline = c.Scheduler.Now() + reproposalTimeout
	}
	previous := c.Executor.GetView().Seal()
	return c.Scheduler.Now() < c.reproposalDeadline && batch.Slot == previous.Slot+1 && batch.time >= previous.Time
}

// readBatchPayload returns a payload whose execution derives the entries from start to the seal of head.
func readBatchPayload(log *logstore.Store, start int64, head *schema.Head) ([]byte, error) {
	entries, err := log.ReadEntries(start, head.Size, math.MaxInt)
	if err != nil {
		return nil, fmt.Errorf("read slot %d: %w", head.Seal.Slot, err)
	}
	batch := state.Batch{Proposer: head.Seal.Proposer, Time: head.Seal.Time}
	for _, encoded := range entries {
		entry, err := schema.ParseEntry(encoded)
		if err != nil {
			return nil, fmt.Errorf("read slot %d: %w", head.Seal.Slot, err)
		}
		if request := schema.RequestOf(entry); request != nil {
			batch.Requests = append(batch.Requests, request.Marshal())
		}
	}
	return wire.Marshal(&batch), nil
}
