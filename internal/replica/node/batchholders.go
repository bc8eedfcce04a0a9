package node

import (
	"slices"
	"strings"

	"github.com/lomafreight/septet/internal/replica/ordering"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

// findTermsKeepingBatches returns the terms of the pending recovery if it keeps the executed batches that follow view, or nil.
// None can follow a batch that is dated after the recovery.
func (a *adminRecovery) findTermsKeepingBatches(view *state.View) *schema.RecoveryTerms {
	terms := a.store.GetPendingTerms(a.GetChain().Epoch())
	if terms == nil || terms.Head != nil || view.Seal().Time > terms.Time {
		return nil
	}
	return terms
}

// listBatchHolders returns the other participants that announce an executed batch in slot, which the pending recovery keeps.
// No WAL need hold it, so only one of them can propose it again.
func (a *adminRecovery) listBatchHolders(slot uint64) (holders []ordering.BatchHolder) {
	terms := a.findTermsKeepingBatches(a.executor.GetView())
	if terms == nil {
		return nil
	}
	for _, member := range a.GetChain().Latest().Members {
		if other := a.peers.Find(member.ID); other != nil && other.Announced.ExecutedSlot >= slot && !slices.Contains(terms.Abandoned, member.Name) {
			holders = append(holders, ordering.BatchHolder{ID: member.ID, Announced: &other.Announced})
		}
	}
	return holders
}

// describeBatchHolders names the members whose next batch this one waits for, or returns "".
func (a *adminRecovery) describeBatchHolders() string {
	var names []string
	for _, holder := range a.listBatchHolders(a.executor.GetSlot() + 1) {
		names = append(names, a.peers.Find(holder.ID).Name)
	}
	if len(names) == 0 {
		return ""
	}
	return "the batches of " + strings.Join(names, ", ") + ", whose data the admin recovery keeps"
}
