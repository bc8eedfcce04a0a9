package trust

import (
	"errors"

	"github.com/lomafreight/septet/schema"
)

// ErrBranchDropped ends a call that was made for a head which an admin recovery has dropped.
var ErrBranchDropped = errors.New("an admin recovery has dropped the head for which the call was made")

// A Position is the size of the log up to something that the host holds, and the epoch of a head that covers it.
// The size alone is ambiguous, since the log uses indexes again after a loss of unknown size.
type Position struct {
	Epoch uint64
	Size  int64
}

// GetPosition returns the Position of all that head covers.
func GetPosition(head *schema.Head) Position { return Position{head.Seal.Epoch, head.Size} }

// GetReceiptPosition returns the Position of the receipt's entry.
func GetReceiptPosition(receipt *schema.Receipt) Position {
	return Position{receipt.Head.Seal.Epoch, receipt.Index + 1}
}

// A Loss is what the recovery that starts a generation has dropped. That of a lossless one contains nothing that was confirmed.
type Loss struct {
	Plan *schema.RecoveryPlan
}

// ContainsPosition reports whether the last entry up to position is lost.
func (l Loss) ContainsPosition(position Position) bool {
	return l.Plan.DropsPosition(position.Epoch, position.Size)
}

// ContainsHead is false for a nil head.
func (l Loss) ContainsHead(head *schema.Head) bool {
	return head != nil && l.ContainsPosition(GetPosition(head))
}

// ContainsLost reports whether a recovery in the chain has dropped the last entry up to position.
func (s *Store) ContainsLost(position Position) bool {
	chain := s.GetChain()
	return chain != nil && chain.FindDroppingRecovery(position.Epoch, position.Size) != nil
}

// ClampIndex returns index, or less if a recovery has dropped that entry of the head of receipt and has not padded the
// log beyond it. The result is below every index that the recovered log uses. Receipt may be nil.
func (s *Store) ClampIndex(index int64, receipt *schema.Receipt) int64 {
	if chain := s.GetChain(); chain != nil && receipt != nil {
		if recovery := chain.FindDroppingRecovery(receipt.Head.Seal.Epoch, index+1); recovery != nil {
			return min(index, recovery.Plan.GetMaxSize())
		}
	}
	return index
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
