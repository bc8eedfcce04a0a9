package trust

import (
	"crypto/x509"
	"errors"
	"fmt"
	"slices"

	"github.com/lomafreight/septet/schema"
)

// ErrBranchDropped ends a call that replicas would refuse until the log has outgrown the dropped branch.
var ErrBranchDropped = errors.New("an admin recovery has dropped the head for which the call was made")

// A Position is the epoch and size of a head that has covered something which the host holds.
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

// A Loss is the part of the log that a verified admin recovery may have dropped.
type Loss struct {
	Record *schema.RecoveryRecord
	// includesLaterEpochs is set if the host's epoch chain was on the dropped branch.
	includesLaterEpochs bool
	// keptEpoch, unless 0, is the latest epoch of that chain, whose link was of the recovered branch. Nothing is lost from it on.
	keptEpoch uint64
}

// ContainsPosition reports whether the last entry up to position may be lost.
func (l Loss) ContainsPosition(position Position) bool {
	if l.keptEpoch != 0 && position.Epoch >= l.keptEpoch {
		return false
	}
	return l.Record.MayHaveDropped(position.Epoch, schema.Tree{Size: position.Size}) || l.includesLaterEpochs && position.Epoch > l.Record.Terms.Epoch
}

// ContainsHead is false for a nil head.
func (l Loss) ContainsHead(head *schema.Head) bool {
	return head != nil && l.ContainsPosition(GetPosition(head))
}

// ContainsRestoredList judges a CRL without a receipt, which names no epoch, by its time.
func (l Loss) ContainsRestoredList(crl *x509.RevocationList) bool {
	return crl.Number.Int64() >= l.Record.Tree.Size && !crl.ThisUpdate.After(l.Record.Terms.Time.Time())
}

// HasLoss reports whether matches holds for the Loss of an applied recovery.
func (s *Store) HasLoss(matches func(Loss) bool) bool {
	return slices.ContainsFunc(s.ListRecoveries(), func(record *schema.RecoveryRecord) bool { return matches(Loss{Record: record}) })
}

// ContainsLost reports whether an applied recovery may have dropped the last entry up to position.
func (s *Store) ContainsLost(position Position) bool {
	return s.HasLoss(func(loss Loss) bool { return loss.ContainsPosition(position) })
}

// MayBeDropped reports whether an applied recovery may have dropped the entries up to size under head.
func (s *Store) MayBeDropped(head *schema.Head, size int64) bool {
	return s.HasLoss(func(loss Loss) bool {
		loss.includesLaterEpochs = head.Seal.Epoch > loss.Record.Terms.Epoch && size > loss.Record.Tree.Size && s.GetChain().VerifyHead(head) != nil
		return loss.ContainsPosition(Position{head.Seal.Epoch, size})
	})
}

// CheckSerialIsKept fails if a verified recovery has revoked the certificate at index. A call that spans the recovery gets
// such a certificate if the members have committed its batch again.
func (s *Store) CheckSerialIsKept(index int64) error {
	for _, record := range s.ListRecoveries() {
		if record.Link.Boundary.Seal.StateVersion >= 3 && len(record.Marks) > 0 && record.Tree.Size <= index && index < record.Terms.LostSize {
			return fmt.Errorf("the request has committed at index %d, and an admin recovery has revoked its certificate", index)
		}
	}
	return nil
}

// CheckReceiptIsKept refuses a verified receipt that an applied recovery may have dropped.
func (s *Store) CheckReceiptIsKept(receipt *schema.Receipt) error {
	for _, record := range s.ListRecoveries() {
		if receipt.Index >= record.Tree.Size && record.MayHaveDropped(receipt.Head.Seal.Epoch, receipt.Head.Tree) {
			return schema.Refuse(schema.Unavailable, "an admin recovery may have dropped entry %d under the head of size %d", receipt.Index, receipt.Head.Size)
		}
	}
	return nil
}

// CheckHeadIsKept refuses a verified head that an applied recovery may have dropped.
func (s *Store) CheckHeadIsKept(head *schema.Head) error {
	for _, record := range s.ListRecoveries() {
		if record.MayHaveDropped(head.Seal.Epoch, head.Tree) {
			return schema.Refuse(schema.Unavailable, "an admin recovery may have dropped the head of size %d", head.Size)
		}
	}
	return nil
}

// CheckHeadEpoch refuses a verified head of an epoch before minEpoch, unless it is a boundary. A recovery whose
// record the host lacks may have dropped such a head, and it would still verify.
func (s *Store) CheckHeadEpoch(head *schema.Head, minEpoch uint64) error {
	if chain := s.GetChain(); head.Seal.Epoch < min(minEpoch, chain.Epoch()) && !chain.IsBoundary(&head.Seal) {
		return schema.Refuse(schema.Unavailable, "its head of size %d has epoch %d, expected at least %d", head.Size, head.Seal.Epoch, minEpoch)
	}
	return nil
}
