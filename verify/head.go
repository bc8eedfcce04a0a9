package verify

import (
	"fmt"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/lomafreight/septet/internal/base/invalid"
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/schema"
)

// VerifyHead checks that head is committed: its seal is its last entry, its size lies within the
// seal's epoch, a quorum of that epoch's members cosigned it, and every signature on it is valid.
//
// A head that ends the latest epoch is accepted without its link, because the old members sign it.
// A caller that needs the members in force afterwards calls MembershipAfter.
//
// Signature checks are cached by the head's full encoding, so repeating a call is cheap.
func (c *Chain) VerifyHead(head *schema.Head) error {
	if err := c.verifyHead(head, c.Latest().Authority); err != nil {
		return fmt.Errorf("head of size %d: %w", head.Size, err)
	}
	return nil
}

// MembershipAfter returns the membership that the seal of a verified head puts in force. That is
// the next epoch's if the head is a boundary, and ErrUnknownEpoch if the chain lacks that link.
func (c *Chain) MembershipAfter(head *schema.Head) (*schema.Membership, error) {
	if c.IsBoundary(&head.Seal) {
		return c.Membership(head.Seal.Epoch + 1)
	}
	return c.Membership(head.Seal.Epoch)
}

// IsBoundary reports whether seal ends its epoch. It is false for an epoch after the latest.
func (c *Chain) IsBoundary(seal *schema.Seal) bool {
	return seal.Epoch <= c.Epoch() && seal.MembershipDigest != c.epochs[seal.Epoch].digest
}

// VerifyCosignature checks one member's cosignature of tree, whose last entry is seal.
func (c *Chain) VerifyCosignature(tree schema.Tree, seal *schema.Seal, cosignature schema.Cosignature) error {
	membership, err := c.Membership(seal.Epoch)
	if err != nil {
		return err
	}
	member := membership.ByID(cosignature.Member)
	if member == nil {
		return invalid.Errorf("cosigner with ID %d is not a member of epoch %d", cosignature.Member, seal.Epoch)
	}
	if !isValidSignature(member.SigningKey, tree.CosignatureMessage(c.origin, seal.CosignatureTime()), cosignature.Signature) {
		return invalid.Errorf("cosignature of %s is invalid under its key of epoch %d", member.Name, seal.Epoch)
	}
	return nil
}

// CheckConsistency checks that proof shows older to be a prefix of newer. Equal trees need an
// empty proof, and so does the empty tree, which is a prefix of every tree.
func CheckConsistency(older, newer schema.Tree, proof schema.Proof) error {
	switch {
	case older.Size > newer.Size:
		return invalid.Errorf("older tree has size %d, expected at most %d", older.Size, newer.Size)
	case older.Size == 0 && len(proof) == 0:
		return nil
	case newer.Size > maxTreeSize || tlog.CheckTree(tlog.TreeProof(proof), newer.Size, newer.Root, older.Size, older.Root) != nil:
		return invalid.Errorf("proof does not show that the tree of size %d is a prefix of the tree of size %d", older.Size, newer.Size)
	}
	return nil
}

// maxTreeSize is the largest size for which package tlog's arithmetic does not overflow.
const maxTreeSize = 1 << 62

func (c *Chain) verifyHead(head *schema.Head, authority *schema.Authority) error {
	membership, err := c.Membership(head.Seal.Epoch)
	if err != nil {
		return err
	}
	if err := c.checkEpochRange(head); err != nil {
		return err
	}
	// The cache key covers every input of the cached function.
	prefix := append(make([]byte, 0, 65), c.epochs[head.Seal.Epoch].digest[:]...)
	if authority != nil {
		prefix = append(append(prefix, 1), authority.LogKey[:]...)
	} else {
		prefix = append(prefix, 0)
	}
	key, err := wire.TryHash(prefix, head)
	if err != nil {
		return invalid.MarkError(err)
	}
	return c.signatures.verifyOnce(key, func() error {
		if err := checkInclusion(head.Tree, head.Size-1, schema.MarshalEntry(&head.Seal), head.SealProof); err != nil {
			return fmt.Errorf("seal: %w", err)
		}
		if err := c.verifyCosignatures(head, membership); err != nil {
			return err
		}
		return c.verifyOriginSignature(head, authority)
	})
}

// checkEpochRange keeps the keys of an epoch from signing for any tree outside that epoch.
func (c *Chain) checkEpochRange(head *schema.Head) error {
	epoch := head.Seal.Epoch
	switch generation := c.epochs[epoch].generation; {
	case head.Seal.Generation > c.Generation():
		return fmt.Errorf("%w: generation %d is after generation %d", ErrUnknownEpoch, head.Seal.Generation, c.Generation())
	case head.Seal.Generation != generation:
		return invalid.Errorf("seal has generation %d, expected %d in epoch %d", head.Seal.Generation, generation, epoch)
	case epoch > 0 && head.Size <= c.GetStartSize(epoch):
		return invalid.Errorf("epoch %d starts after size %d", epoch, c.GetStartSize(epoch))
	case epoch == c.Epoch():
		return nil
	}
	if recovery := c.FindDroppingRecovery(epoch, head.Size); recovery != nil {
		return fmt.Errorf("%w, and has continued from size %d", ErrDropped, recovery.Plan.Kept.Size)
	}
	if c.links[epoch].Recovery != nil {
		return nil
	}
	end := c.links[epoch].Boundary.Tree
	if head.Tree != end && (head.Size >= end.Size || c.IsBoundary(&head.Seal)) {
		return invalid.Errorf("epoch %d ends with another tree, of size %d", epoch, end.Size)
	}
	return nil
}

func (c *Chain) verifyCosignatures(head *schema.Head, membership *schema.Membership) error {
	if len(head.Cosignatures) < membership.Quorum() {
		return invalid.Errorf("%d cosignatures, expected at least %d", len(head.Cosignatures), membership.Quorum())
	}
	var previous schema.MemberID
	for _, cosignature := range head.Cosignatures {
		if cosignature.Member <= previous {
			return invalid.Errorf("cosigner with ID %d follows ID %d, expected ascending IDs", cosignature.Member, previous)
		}
		previous = cosignature.Member
		if err := c.VerifyCosignature(head.Tree, &head.Seal, cosignature); err != nil {
			return err
		}
	}
	return nil
}

func (c *Chain) verifyOriginSignature(head *schema.Head, authority *schema.Authority) error {
	switch {
	case head.OriginSignature == nil:
		return nil
	case authority == nil:
		return fmt.Errorf("%w: the origin signature needs a log key, which no known epoch has", ErrUnknownEpoch)
	case !isValidSignature(authority.LogKey, head.NoteText(c.origin), *head.OriginSignature):
		return invalid.Errorf("origin signature is invalid")
	}
	return nil
}
