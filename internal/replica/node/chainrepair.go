package node

import (
	"slices"

	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// Both branches of a recovery use the same epoch numbers, so a replica that lacks the record may take links of both.
// This file replaces the dropped ones. See journal/bugs/recovery/dropped-link-blocks-empty-replica.md.

// keepUnappliedRecord takes a record that ApplyRecovery has refused. It keeps one that is valid in its own epoch.
func (a *adminRecovery) keepUnappliedRecord(record schema.RecoveryRecord) {
	links := a.GetChain().LinksFrom(record.Terms.Epoch)
	if record.Link == nil || len(links) == 0 || len(a.unapplied) == protocol.MaxRecoveryRecords ||
		slices.ContainsFunc(a.unapplied, func(kept schema.RecoveryRecord) bool { return kept.Terms.Time == record.Terms.Time }) {
		return
	}
	if _, err := a.GetChain().Truncate(links[0].Boundary.Size - 1).ApplyRecovery(&record); err == nil {
		a.unapplied = append(a.unapplied, record)
	}
}

// findReliablePrefix returns the chain before the first link that a recovery may have dropped, or nil if there is none.
// A link whose boundary is executed here is of this replica's own branch.
func (a *adminRecovery) findReliablePrefix() *verify.Chain {
	records := slices.Concat(a.store.Complete, a.unapplied)
	for _, link := range a.GetChain().LinksFrom(a.executor.GetView().Membership().Epoch) {
		if slices.ContainsFunc(records, func(record schema.RecoveryRecord) bool { return verify.IsLinkSuspect(&link, &record) }) {
			return a.GetChain().Truncate(link.Boundary.Size - 1)
		}
	}
	return nil
}

// replaceDroppedLinks adopts the untrusted links if they follow the reliable prefix, and a record proves that the
// links which they contradict are dropped.
func (a *adminRecovery) replaceDroppedLinks(links []schema.EpochLink) {
	prefix := a.findReliablePrefix()
	if a.IsStopped() || prefix == nil || len(links) == 0 || links[0].Boundary.Seal.Epoch >= a.GetChain().Epoch() {
		return
	}
	offered, err := prefix.Extend(links)
	if err != nil {
		return
	}
	for _, record := range slices.Concat(a.store.Complete, a.unapplied) {
		if record.Terms.Epoch >= offered.Epoch() || offered.IsDroppedBy(&record) {
			continue
		}
		switched, err := a.GetChain().SwitchBranch(&record, offered.LinksFrom(record.Terms.Epoch+1))
		if err == nil && switched != a.GetChain() {
			a.Logger.Warn("replacing epoch links that an admin recovery has dropped", "epoch", a.GetChain().Epoch(), "new_epoch", switched.Epoch())
			a.replaceChain(prefix)
			a.StopOnError(a.extendChain(switched.LinksFrom(prefix.Epoch())))
			a.StopOnError(a.addCompleteRecords([]schema.RecoveryRecord{record}))
			return
		}
	}
}
