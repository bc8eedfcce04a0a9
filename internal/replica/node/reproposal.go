package node

import (
	"fmt"
	"math"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/log/logstore"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

// isRecovering reports whether an admin recovery has resumed the current epoch. Members may then have
// executed batches that no WAL holds, so that no view change carries them over. A leader that has
// executed such a batch proposes it again, and a backup that has executed it prepares no other.
func (n *Node) isRecovering() bool {
	return n.keys.Learner != nil || n.adminRecovery.store.IsPendingIn(n.chain.Epoch())
}

// buildReproposal returns the only payload that this member may propose or prepare for slot, or nil
// if it is free to choose.
func (n *Node) buildReproposal(slot uint64) ([]byte, error) {
	if !n.isRecovering() {
		return nil, nil
	}
	previous := n.committer.view
	for _, pending := range n.committer.pending {
		if pending.Seal.Slot == slot && previous.Seal().Slot+1 == slot {
			return readBatchPayload(n.ledger.Log, previous.LogSize(), &pending.Head)
		}
		previous = pending.view
	}
	return nil, nil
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
