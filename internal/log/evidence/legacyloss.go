package evidence

import (
	"cmp"
	"slices"

	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// Before state version 4 a recovery was not in the epoch chain, but in a record beside it.

// FindLegacyLoss returns the earliest Loss by which one of records explains that committed and other contradict each other, or nil.
// Chain has verified committed and records. GetAdmins returns the admins at a record's tree, or nil if they are unknown.
func FindLegacyLoss(chain *verify.Chain, committed, other *schema.Head, records []schema.RecoveryRecord, getAdmins func(*schema.RecoveryRecord) *schema.Admins) (unverified *Loss) {
	compareSizes := func(a, b schema.RecoveryRecord) int { return cmp.Compare(a.Tree.Size, b.Tree.Size) }
	for _, record := range slices.SortedStableFunc(slices.Values(records), compareSizes) {
		dropped := findDroppedHead(chain, &record, committed, other)
		if dropped == nil {
			continue
		}
		admins := getAdmins(&record)
		loss := &Loss{KeptSize: record.Tree.Size, DroppedSize: max(dropped.Size, record.Terms.LostSize), AreAdminsVerified: admins != nil}
		for _, approval := range record.Approvals {
			loss.Admins = append(loss.Admins, approval.Key)
		}
		if admins == nil {
			unverified = cmp.Or(unverified, loss)
		} else if verify.CheckApprovals(admins, record.ApprovalMessage(chain.GenesisHash()), record.Approvals) == nil {
			return loss
		}
	}
	return unverified
}

func findDroppedHead(chain *verify.Chain, record *schema.RecoveryRecord, committed, other *schema.Head) *schema.Head {
	switch {
	case min(committed.Size, other.Size) <= record.Tree.Size:
		return nil
	case chain.IsDroppedBy(record):
		return committed
	case record.ExplainsCosignatures(other):
		return other
	case record.MayHaveDropped(committed.Seal.Epoch, committed.Tree):
		return committed
	default:
		return nil
	}
}
