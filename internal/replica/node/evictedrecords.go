package node

import (
	"slices"

	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
)

// A data directory holds the latest protocol.MaxRecoveryRecords records of admin recoveries. The members exchange the
// earlier ones page by page, so that every key directory has them, including that of a member that was absent or is new.

// evictedSendPeriod is the number of maintenance intervals after which every peer gets all pages again.
const evictedSendPeriod = 60

func (a *adminRecovery) listEvictedPages() [][]schema.RecoveryRecord {
	return slices.Collect(slices.Chunk(a.archive.ListEvicted(a.GetChain()), protocol.MaxRecoveryRecords))
}

// getEvictedPage returns the page of the current maintenance interval, or nil.
func (a *adminRecovery) getEvictedPage() []schema.RecoveryRecord {
	if pages := a.listEvictedPages(); len(pages) > 0 {
		return pages[a.intervalCount%len(pages)]
	}
	return nil
}

// isEvictedPageDue reports whether the peers that have caught up get the current page too.
func (a *adminRecovery) isEvictedPageDue() bool {
	return a.intervalCount%evictedSendPeriod < len(a.listEvictedPages())
}

// addEvictedRecords archives those of the untrusted records whose link is in the chain, and applies those that drop a link of it.
func (a *adminRecovery) addEvictedRecords(records []schema.RecoveryRecord) error {
	for _, record := range records {
		chain := a.GetChain()
		if a.IsStopped() || record.Link == nil || record.Terms.Epoch >= chain.Epoch() {
			continue
		}
		if chain.IsDroppedBy(&record) {
			return a.addCompleteRecords([]schema.RecoveryRecord{record})
		}
		if a.archive.IsComplete(&record.Recovery) {
			continue
		}
		if _, err := chain.ApplyRecovery(&record); err != nil {
			return err
		}
		a.archiveRecords(record)
	}
	return nil
}

// mayHaveDropped is recovery.Store.MayHaveDropped, and includes the evicted records.
func (a *adminRecovery) mayHaveDropped(epoch uint64, tree schema.Tree) bool {
	return a.store.MayHaveDropped(epoch, tree) ||
		slices.ContainsFunc(a.archive.ListEvicted(a.GetChain()), func(r schema.RecoveryRecord) bool { return r.MayHaveDropped(epoch, tree) })
}

// ListEvictedRecoveries returns the records that precede those of BuildRecoveriesReply.
func (n *Node) ListEvictedRecoveries() *protocol.EvictedRecoveries {
	return &protocol.EvictedRecoveries{Records: n.adminRecovery.archive.ListEvicted(n.chain)}
}
