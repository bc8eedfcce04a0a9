package verify

import (
	"fmt"
	"slices"

	"github.com/lomafreight/septet/internal/base/invalid"
	"github.com/lomafreight/septet/schema"
)

// Truncate returns the chain without the links whose boundary has more than size entries.
func (c *Chain) Truncate(size int64) *Chain {
	index := slices.IndexFunc(c.links, func(link schema.EpochLink) bool { return link.GetStartSize() > size })
	if index < 0 {
		return c
	}
	return c.truncateToEpoch(uint64(index))
}

// IsDroppedBy reports whether the chain ends the epoch of record with a link other than record.Link,
// which must not be nil.
func (c *Chain) IsDroppedBy(record *schema.RecoveryRecord) bool {
	epoch := record.Terms.Epoch
	return epoch < c.Epoch() && c.links[epoch].Boundary.Tree != record.Link.Boundary.Tree
}

// ApplyRecovery checks that the admins approved record, and that more than f members of its epoch
// endorse it. It returns the chain with the record's link.
//
// If IsDroppedBy holds, the result ends with that link. More than f of the endorsing keys must then be
// in force in the receiver's latest epoch too, so that retired keys cannot shorten a chain.
func (c *Chain) ApplyRecovery(record *schema.RecoveryRecord) (*Chain, error) {
	applied, err := c.applyRecovery(record)
	if err != nil {
		return nil, fmt.Errorf("recovery to size %d: %w", record.Tree.Size, err)
	}
	return applied, nil
}

// verifyRecord returns the chain that ends with the link of record.
func (c *Chain) verifyRecord(record *schema.RecoveryRecord) (*Chain, error) {
	if record.Terms == nil || record.Link == nil || record.Link.Boundary.Seal.Epoch != record.Terms.Epoch {
		return nil, invalid.Errorf("record lacks the link that ends its epoch")
	}
	membership, err := c.Membership(record.Terms.Epoch)
	if err != nil {
		return nil, err
	}
	if err := c.checkEndorsements(record, membership); err != nil {
		return nil, err
	}
	if err := CheckApprovals(&record.Admins, record.ApprovalMessage(c.genesisHash), record.Approvals); err != nil {
		return nil, err
	}
	return c.truncateToEpoch(record.Terms.Epoch).Extend([]schema.EpochLink{*record.Link})
}

func (c *Chain) applyRecovery(record *schema.RecoveryRecord) (*Chain, error) {
	applied, err := c.verifyRecord(record)
	switch {
	case err != nil:
		return nil, err
	case c.IsDroppedBy(record):
		return applied, c.checkEndorsements(record, c.Latest())
	case applied.Epoch() > c.Epoch():
		return applied, nil
	default:
		return c, nil
	}
}

// MayHaveDroppedLink reports whether IsDroppedBy holds, or a link after that of record is dated before the
// recovery. Both branches use the same epoch numbers and mostly the same keys, so a link of one may verify after a link of the other.
func (c *Chain) MayHaveDroppedLink(record *schema.RecoveryRecord) bool {
	if record.Terms == nil || record.Link == nil || record.Terms.Epoch >= c.Epoch() {
		return false
	}
	return c.IsDroppedBy(record) || slices.ContainsFunc(c.LinksFrom(record.Terms.Epoch+1), func(link schema.EpochLink) bool { return IsLinkSuspect(&link, record) })
}

// IsLinkSuspect reports whether link ends the epoch of a complete record or a later one, differs from record.Link, and is
// dated before the recovery. It is then a dropped link, unless the clocks were corrected.
func IsLinkSuspect(link *schema.EpochLink, record *schema.RecoveryRecord) bool {
	return link.Boundary.Seal.Epoch >= record.Terms.Epoch && link.Boundary.Tree != record.Link.Boundary.Tree && !followsRecovery(link, record)
}

// SwitchBranch is ApplyRecovery for a chain that may mix links of both branches. The argument links follows the link
// of record. It returns the receiver itself unless one of those contradicts it.
//
// The first replaced link must be dated before the recovery, and its replacement must be record.Link or dated after it.
// The result either keeps the receiver's latest link, or needs endorsing keys that are in force after that link.
// The error wraps a *MissingProofError if SwitchBranchWithProof may succeed.
func (c *Chain) SwitchBranch(record *schema.RecoveryRecord, links []schema.EpochLink) (*Chain, error) {
	return c.SwitchBranchWithProof(record, links, nil)
}

// A MissingProofError reports that the times of the links do not identify their branch, which clock skew can cause.
// A consistency proof from OldSize to NewSize identifies it.
type MissingProofError struct{ OldSize, NewSize int64 }

func (e *MissingProofError) Error() string {
	return fmt.Sprintf("a consistency proof from size %d to size %d is required", e.OldSize, e.NewSize)
}

// SwitchBranchWithProof is SwitchBranch without the conditions on times, if proof shows that the receiver's latest link
// descends from record.Link, and the result keeps that latest link. An empty proof is ignored.
func (c *Chain) SwitchBranchWithProof(record *schema.RecoveryRecord, links []schema.EpochLink, proof schema.Proof) (*Chain, error) {
	switched, err := c.switchBranch(record, links, proof)
	if err != nil {
		return nil, fmt.Errorf("links after the recovery to size %d: %w", record.Tree.Size, err)
	}
	return switched, nil
}

func (c *Chain) switchBranch(record *schema.RecoveryRecord, links []schema.EpochLink, proof schema.Proof) (*Chain, error) {
	other, err := c.verifyRecord(record)
	if err == nil {
		other, err = other.Extend(links)
	}
	if err != nil {
		return nil, err
	}
	epoch, end := record.Terms.Epoch, min(c.Epoch(), other.Epoch())
	for epoch < end && c.links[epoch].Boundary.Tree == other.links[epoch].Boundary.Tree {
		epoch++
	}
	if epoch == end {
		return c, nil
	}
	switched, err := c.switchBranchByTime(record, other, epoch, end)
	older, newer := record.Link.Boundary.Tree, c.links[c.Epoch()-1].Boundary.Tree
	if err == nil || !c.IsDroppedBy(record) || c.links[end-1].Boundary.Tree != other.links[end-1].Boundary.Tree {
		return switched, err
	}
	if len(proof) == 0 {
		return nil, fmt.Errorf("%w; %w", err, &MissingProofError{older.Size, newer.Size})
	}
	if err := CheckConsistency(older, newer, proof); err != nil {
		return nil, err
	}
	return other.Extend(c.LinksFrom(end))
}

// switchBranchByTime decides between the receiver and other, which first differ at the link index epoch. Both have at least end links.
func (c *Chain) switchBranchByTime(record *schema.RecoveryRecord, other *Chain, epoch, end uint64) (*Chain, error) {
	if followsRecovery(&c.links[epoch], record) || epoch > record.Terms.Epoch && !followsRecovery(&other.links[epoch], record) {
		return nil, invalid.Errorf("the recovery has not dropped the known link that ends epoch %d", epoch)
	}
	if last := &c.links[end-1]; last.Boundary.Tree == other.links[end-1].Boundary.Tree && followsRecovery(last, record) {
		return other.Extend(c.LinksFrom(end))
	}
	return other, c.checkEndorsements(record, c.Latest())
}

func followsRecovery(link *schema.EpochLink, record *schema.RecoveryRecord) bool {
	return link.Boundary.Seal.Time > record.Terms.Time
}

func (c *Chain) checkEndorsements(record *schema.RecoveryRecord, membership *schema.Membership) error {
	if count := len(c.ListEndorsements(record, membership)); count <= membership.MaxFaulty() {
		return invalid.Errorf("%d members of epoch %d endorse it, expected more than %d", count, membership.Epoch, membership.MaxFaulty())
	}
	return nil
}

// ListEndorsements returns the first endorsement in record by each key of membership, if it is valid.
// The record's Link must not be nil.
func (c *Chain) ListEndorsements(record *schema.RecoveryRecord, membership *schema.Membership) (valid []schema.Approval) {
	message := record.EndorsementMessage(c.genesisHash)
	for _, member := range membership.Members {
		index := slices.IndexFunc(record.Endorsements, func(e schema.Approval) bool { return e.Key == member.SigningKey })
		if index >= 0 && isValidSignature(member.SigningKey, message, record.Endorsements[index].Signature) {
			valid = append(valid, record.Endorsements[index])
		}
	}
	return valid
}
