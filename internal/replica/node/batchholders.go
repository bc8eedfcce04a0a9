package node

import (
	"slices"
	"strings"

	"github.com/lomafreight/septet/schema"
)

// listBatchHolders returns the other participants that announce an executed batch in slot, which the pending recovery keeps.
// No WAL need hold it, so only one of them can propose it again. None can follow a batch that is dated after the recovery.
func (a *adminRecovery) listBatchHolders(slot uint64) (holders []schema.MemberID) {
	terms := a.store.GetPendingTerms(a.GetChain().Epoch())
	if terms == nil || terms.Head != nil || a.executor.GetView().Seal().Time > terms.Time {
		return nil
	}
	for _, member := range a.GetChain().Latest().Members {
		if other := a.peers.Find(member.ID); other != nil && other.Announced.ExecutedSlot >= slot && !slices.Contains(terms.Abandoned, member.Name) {
			holders = append(holders, member.ID)
		}
	}
	return holders
}

// describeBatchHolders names the members whose next batch this one waits for, or returns "".
func (a *adminRecovery) describeBatchHolders() string {
	var names []string
	for _, id := range a.listBatchHolders(a.executor.GetSlot() + 1) {
		names = append(names, a.peers.Find(id).Name)
	}
	if len(names) == 0 {
		return ""
	}
	return "the batches of " + strings.Join(names, ", ") + ", whose data the admin recovery keeps"
}
