package verifytest

import (
	"maps"
	"slices"

	"github.com/lomafreight/septet/schema"
)

// Fork returns a copy of the log that continues independently.
func (l *Log) Fork() *Log {
	forked := *l
	forked.Keys, forked.entries, forked.hashes = maps.Clone(l.Keys), slices.Clone(l.entries), slices.Clone(l.hashes)
	return &forked
}

// Recover has the admin approve a recovery to the latest head, rotates the key of member 1, and returns
// the record with the endorsements of endorsers.
func (l *Log) Recover(endorsers ...schema.MemberID) *schema.RecoveryRecord {
	return l.RecoverWithPadding(0, endorsers...)
}

// RecoverWithPadding is Recover, and pads the log to paddedSize before the rotation.
func (l *Log) RecoverWithPadding(paddedSize int64, endorsers ...schema.MemberID) *schema.RecoveryRecord {
	return l.RecoverAtTime(l.Time, paddedSize, endorsers...)
}

// RecoverAtTime is RecoverWithPadding with recoveryTime as Terms.Time. The link is dated l.Time.
func (l *Log) RecoverAtTime(recoveryTime schema.Timestamp, paddedSize int64, endorsers ...schema.MemberID) *schema.RecoveryRecord {
	genesis, keys := l.Chain.GenesisHash(), maps.Clone(l.Keys)
	record := &schema.RecoveryRecord{Admins: l.Chain.Genesis().Admins}
	record.Recovery = schema.Recovery{Tree: l.Head.Tree, Terms: &schema.RecoveryTerms{Epoch: l.Chain.Epoch(), Time: recoveryTime}}
	record.Approvals = []schema.Approval{{Key: schema.PublicKeyOf(l.AdminKey), Signature: schema.Sign(l.AdminKey, record.ApprovalMessage(genesis))}}
	for l.Size() < paddedSize {
		l.Append(&schema.PaddingEntry{})
	}
	record.Link = new(l.RotateKey(1))
	for _, id := range endorsers {
		endorsement := schema.Approval{Key: schema.PublicKeyOf(keys[id]), Signature: schema.Sign(keys[id], record.EndorsementMessage(genesis))}
		record.Endorsements = append(record.Endorsements, endorsement)
	}
	return record
}
