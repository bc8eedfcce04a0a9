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
	genesis, keys := l.Chain.GenesisHash(), maps.Clone(l.Keys)
	record := &schema.RecoveryRecord{Admins: l.Chain.Genesis().Admins}
	record.Recovery = schema.Recovery{Tree: l.Head.Tree, Terms: &schema.RecoveryTerms{Epoch: l.Chain.Epoch(), Time: l.Time}}
	record.Approvals = []schema.Approval{{Key: schema.PublicKeyOf(l.AdminKey), Signature: schema.Sign(l.AdminKey, record.ApprovalMessage(genesis))}}
	record.Link = new(l.RotateKey(1))
	for _, id := range endorsers {
		endorsement := schema.Approval{Key: schema.PublicKeyOf(keys[id]), Signature: schema.Sign(keys[id], record.EndorsementMessage(genesis))}
		record.Endorsements = append(record.Endorsements, endorsement)
	}
	return record
}

// PlanRecovery returns the plan that keeps the latest head, with the latest members. LostSize is 0 for a lossless one.
func (l *Log) PlanRecovery(lostSize int64) *schema.RecoveryPlan {
	genesis, latest := l.Chain.Genesis(), l.Chain.Latest()
	return &schema.RecoveryPlan{
		Generation: l.Chain.Generation() + 1, ParentGeneration: l.Chain.Generation(), Epoch: latest.Epoch, Kept: l.Head.Tree, LostSize: lostSize,
		Control: schema.ControlRecord{Members: latest.Members, Authority: latest.Authority, Admins: genesis.Admins, Parameters: genesis.Parameters},
	}
}

// SignRecovery returns the link of plan, with the approval of the admin and the signatures of signers, which ascend.
// Without signers, all of Keys sign.
func (l *Log) SignRecovery(plan *schema.RecoveryPlan, signers ...schema.MemberID) schema.EpochLink {
	genesis, recovery := l.Chain.GenesisHash(), &schema.SignedRecovery{Plan: *plan}
	recovery.Approvals = []schema.Approval{{Key: schema.PublicKeyOf(l.AdminKey), Signature: schema.Sign(l.AdminKey, plan.ApprovalMessage(genesis))}}
	if len(signers) == 0 {
		signers = slices.Sorted(maps.Keys(l.Keys))
	}
	for _, id := range signers {
		recovery.Signatures = append(recovery.Signatures, schema.Cosignature{Member: id, Signature: schema.Sign(l.Keys[id], plan.SignatureMessage(genesis))})
	}
	return schema.NewRecoveryLink(recovery)
}

// ApplyRecovery signs plan, which keeps the whole log, adds its link to the chain and pads the log. The next Commit
// returns the first head of the new generation.
func (l *Log) ApplyRecovery(plan *schema.RecoveryPlan) schema.EpochLink {
	link := l.SignRecovery(plan)
	l.Chain = must(l.Chain.Extend([]schema.EpochLink{link}))
	l.Append(&schema.RecoveryEntry{Plan: *plan})
	for l.Size() < plan.GetStartSize()-1 {
		l.Append(&schema.PaddingEntry{})
	}
	l.StateVersion, l.slot = max(l.StateVersion, 4), uint64(plan.GetStartSize())+1
	l.Append(&schema.Seal{
		Generation: plan.Generation, StateVersion: l.StateVersion, Epoch: plan.Epoch, Slot: l.slot - 1, Time: l.Time, Age: l.Age,
		MembershipDigest: link.Next.Digest(l.Chain.GenesisHash()), NameRoot: l.NameRoot,
	})
	return link
}

// DropBranch applies a recovery that loses the further entries of dropped, which is a fork of the log.
func (l *Log) DropBranch(dropped *Log) { l.ApplyRecovery(l.PlanRecovery(dropped.Size())) }
