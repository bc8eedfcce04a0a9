package evidence

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// A Loss explains a Conflict: an admin recovery has dropped one of its heads, so correct members have cosigned both.
type Loss struct {
	// The dropped branch had at least DroppedSize entries, of which the log is sure to keep KeptSize.
	KeptSize    int64              `json:"kept_size"`
	DroppedSize int64              `json:"dropped_size"`
	Admins      []schema.PublicKey `json:"admins"`
	// AreAdminsVerified is false if only f+1 members say that these keys were the admins, as colluders could.
	AreAdminsVerified bool `json:"admins_verified"`
}

func (l *Loss) String() string {
	text := fmt.Sprintf("an admin recovery dropped entries %d to at least %d; signed by %v", l.KeptSize, l.DroppedSize-1, l.Admins)
	if !l.AreAdminsVerified {
		text += "; unless those keys were the admins at that time, this is a fork, which `septet audit` in a new --dir proves"
	}
	return text
}

// FindLoss returns the earliest Loss by which one of records explains that committed and other contradict each other, or nil.
// Chain has verified committed and records. GetAdmins returns the admins at a record's tree, or nil if they are unknown.
func FindLoss(chain *verify.Chain, committed, other *schema.Head, records []schema.RecoveryRecord, getAdmins func(*schema.RecoveryRecord) *schema.Admins) (unverified *Loss) {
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
