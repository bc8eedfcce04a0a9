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

func (c *Chain) checkEndorsements(record *schema.RecoveryRecord, membership *schema.Membership) error {
	if count := len(c.listEndorsements(record, membership)); count <= membership.MaxFaulty() {
		return invalid.Errorf("%d members of epoch %d endorse it, expected more than %d", count, membership.Epoch, membership.MaxFaulty())
	}
	return nil
}

// listEndorsements returns the first endorsement in record by each key of membership, if it is valid.
// The record's Link must not be nil.
func (c *Chain) listEndorsements(record *schema.RecoveryRecord, membership *schema.Membership) (valid []schema.Approval) {
	message := record.EndorsementMessage(c.genesisHash)
	for _, member := range membership.Members {
		index := slices.IndexFunc(record.Endorsements, func(e schema.Approval) bool { return e.Key == member.SigningKey })
		if index >= 0 && isValidSignature(member.SigningKey, message, record.Endorsements[index].Signature) {
			valid = append(valid, record.Endorsements[index])
		}
	}
	return valid
}
