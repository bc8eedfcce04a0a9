package recovery

import (
	"slices"

	"github.com/lomafreight/septet/schema"
)

// IsReplacedBy reports whether later, a recovery of the same epoch, keeps some indexes that earlier gives up without a
// truncation, and gives up the others itself. Both have Terms.
func IsReplacedBy(earlier, later *schema.Recovery) bool {
	terms := earlier.Terms
	return terms.Head == nil && terms.Epoch == later.Terms.Epoch && terms.Time < later.Terms.Time &&
		earlier.Tree.Size < min(terms.LostSize, later.Tree.Size) && terms.LostSize <= max(later.Tree.Size, getRecordedSize(later))
}

// getRecordedSize returns the size to which recovery pads the log. One without learners has no RecordLoss.
func getRecordedSize(recovery *schema.Recovery) int64 {
	if len(recovery.Marks) == 0 {
		return 0
	}
	return recovery.Terms.LostSize
}

// IsReplaced is IsReplacedBy for any of the records.
func (s *Store) IsReplaced(recovery *schema.Recovery) bool {
	return slices.ContainsFunc(slices.Concat(s.Complete, s.Pending), func(r schema.RecoveryRecord) bool { return IsReplacedBy(recovery, &r.Recovery) })
}

// ReplacePending is AddPending, and in the same write deletes the pending records that recovery replaces and for which isUnused holds.
func (s *Store) ReplacePending(recovery *schema.Recovery, admins *schema.Admins, isUnused func(earlier, later *schema.Recovery) bool) error {
	s.Pending = slices.DeleteFunc(slices.Clone(s.Pending), func(r schema.RecoveryRecord) bool {
		return IsReplacedBy(&r.Recovery, recovery) && isUnused(&r.Recovery, recovery)
	})
	return s.AddPending(recovery, admins)
}
