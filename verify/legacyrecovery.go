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

// VerifyLegacyRecord checks the record of a recovery before state version 4: the admins have approved it, its link ends
// an epoch of the chain, and more than f members of that epoch endorse it.
//
// If IsDroppedBy holds, more than f of the endorsing keys must be in force in the latest epoch too, so that retired
// keys cannot discredit the chain.
func (c *Chain) VerifyLegacyRecord(record *schema.RecoveryRecord) error {
	if err := c.checkLegacyRecord(record); err != nil {
		return fmt.Errorf("recovery to size %d: %w", record.Tree.Size, err)
	}
	return nil
}

func (c *Chain) checkLegacyRecord(record *schema.RecoveryRecord) error {
	if record.Terms == nil || record.Link == nil || record.Link.Boundary.Seal.Epoch != record.Terms.Epoch {
		return invalid.Errorf("record lacks the link that ends its epoch")
	}
	membership, err := c.Membership(record.Terms.Epoch)
	if err != nil {
		return err
	}
	if err := c.checkEndorsements(record, membership); err != nil {
		return err
	}
	if err := CheckApprovals(&record.Admins, record.ApprovalMessage(c.genesisHash), record.Approvals); err != nil {
		return err
	}
	if _, err := c.truncateToEpoch(record.Terms.Epoch).Extend([]schema.EpochLink{*record.Link}); err != nil || !c.IsDroppedBy(record) {
		return err
	}
	return c.checkEndorsements(record, c.Latest())
}

// checkEndorsements counts only the first endorsement by each key of membership.
func (c *Chain) checkEndorsements(record *schema.RecoveryRecord, membership *schema.Membership) error {
	message, count := record.EndorsementMessage(c.genesisHash), 0
	for _, member := range membership.Members {
		index := slices.IndexFunc(record.Endorsements, func(e schema.Approval) bool { return e.Key == member.SigningKey })
		if index >= 0 && isValidSignature(member.SigningKey, message, record.Endorsements[index].Signature) {
			count++
		}
	}
	if count <= membership.MaxFaulty() {
		return invalid.Errorf("%d members of epoch %d endorse it, expected more than %d", count, membership.Epoch, membership.MaxFaulty())
	}
	return nil
}
