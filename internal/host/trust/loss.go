package trust

import (
	"errors"
	"slices"

	"github.com/lomafreight/septet/schema"
)

// ErrBranchDropped ends a call that was made for a head which an admin recovery has dropped.
var ErrBranchDropped = errors.New("an admin recovery has dropped the head for which the call was made")

// A Position is the size of the log up to something that the host holds. No recovery uses an index again, so it needs no epoch.
type Position struct {
	Size int64
}

// GetPosition returns the Position of all that head covers.
func GetPosition(head *schema.Head) Position { return Position{head.Size} }

// GetReceiptPosition returns the Position of the receipt's entry.
func GetReceiptPosition(receipt *schema.Receipt) Position { return Position{receipt.Index + 1} }

// A Loss is what the recovery that starts a generation has dropped. That of a lossless one contains nothing that was confirmed.
type Loss struct {
	Plan *schema.RecoveryPlan
}

// ContainsPosition reports whether the last entry up to position is lost.
func (l Loss) ContainsPosition(position Position) bool { return l.Plan.IsIndexLost(position.Size - 1) }

// ContainsHead is false for a nil head.
func (l Loss) ContainsHead(head *schema.Head) bool {
	return head != nil && l.ContainsPosition(GetPosition(head))
}

// ContainsLost reports whether a recovery in the chain has dropped the last entry up to position.
func (s *Store) ContainsLost(position Position) bool {
	chain := s.GetChain()
	return chain != nil && slices.ContainsFunc(chain.ListRecoveries(), func(recovery *schema.SignedRecovery) bool {
		return Loss{&recovery.Plan}.ContainsPosition(position)
	})
}

// IsHeadDropped reports whether a recovery in the chain has dropped head, which was verified before.
func (s *Store) IsHeadDropped(head *schema.Head) bool { return s.ContainsLost(GetPosition(head)) }

// CheckHeadEpoch refuses a verified head of an epoch before minEpoch, unless it is a boundary. A recovery from before
// state version 4 left no link in the chain, so it may have dropped such a head, which would still verify.
func (s *Store) CheckHeadEpoch(head *schema.Head, minEpoch uint64) error {
	if chain := s.GetChain(); head.Seal.Epoch < min(minEpoch, chain.Epoch()) && !chain.IsBoundary(&head.Seal) {
		return schema.Refuse(schema.Unavailable, "its head of size %d has epoch %d, expected at least %d", head.Size, head.Seal.Epoch, minEpoch)
	}
	return nil
}
