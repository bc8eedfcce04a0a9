package verify_test

import (
	"testing"

	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
	"github.com/lomafreight/septet/verify/verifytest"
)

func TestLegacyRecordVerifiesUnderTheChainsOfBothBranches(t *testing.T) {
	log := verifytest.NewLog(7)
	before, dropped := log.Chain, log.Fork()
	dropped.RotateKey(2)
	dropped.RotateKey(3)

	if err := dropped.Chain.VerifyLegacyRecord(log.Fork().Recover(2, 3, 4, 5)); err == nil {
		t.Error("two current and two retired keys discredited the chain")
	}
	record := log.Recover(4, 5, 6)
	log.RotateKey(7)
	for name, chain := range map[string]*verify.Chain{"earlier": before, "dropped": dropped.Chain, "recovered": log.Chain} {
		if err, isDropped := chain.VerifyLegacyRecord(record), chain.IsDroppedBy(record); err != nil || isDropped != (chain == dropped.Chain) {
			t.Errorf("%s chain: VerifyLegacyRecord returned %v, and IsDroppedBy %v", name, err, isDropped)
		}
	}
}

func TestAlteredLegacyRecordsAreRejected(t *testing.T) {
	log := verifytest.NewLog(7)
	droppedLink := log.Fork().RotateKey(2)
	for name, alter := range map[string]func(*schema.RecoveryRecord){
		"no approval":         func(r *schema.RecoveryRecord) { r.Approvals = nil },
		"other admins":        func(r *schema.RecoveryRecord) { r.Admins, r.Approvals = schema.Admins{}, nil },
		"other tree":          func(r *schema.RecoveryRecord) { r.Tree.Size-- },
		"other terms":         func(r *schema.RecoveryRecord) { r.Terms.LostSize++ },
		"no terms":            func(r *schema.RecoveryRecord) { r.Terms = nil },
		"no link":             func(r *schema.RecoveryRecord) { r.Link = nil },
		"dropped link":        func(r *schema.RecoveryRecord) { r.Link = &droppedLink },
		"link without quorum": func(r *schema.RecoveryRecord) { r.Link.Boundary.Cosignatures = nil },
		"repeated endorser":   func(r *schema.RecoveryRecord) { r.Endorsements[2] = r.Endorsements[1] },
	} {
		record := log.Fork().Recover(4, 5, 6)
		alter(record)
		if err := log.Chain.VerifyLegacyRecord(record); err == nil {
			t.Errorf("a record with %s was accepted", name)
		}
	}
}

// A client does not know the current admins. The endorsements cover them, and one must be a correct member's.
func TestLegacyRecordWithAdminsThatOnlyTwoMembersEndorseIsRejected(t *testing.T) {
	log, retiredKey := verifytest.NewLog(7), verifytest.DeriveKey("retired admin")
	record, genesis := log.Recover(4, 5, 6), log.Chain.GenesisHash()
	record.Admins = schema.Admins{Threshold: 1, Keys: []schema.PublicKey{schema.PublicKeyOf(retiredKey)}}
	record.Approvals = []schema.Approval{{Key: record.Admins.Keys[0], Signature: schema.Sign(retiredKey, record.ApprovalMessage(genesis))}}
	for index, id := range []schema.MemberID{4, 5} {
		record.Endorsements[index].Signature = schema.Sign(log.Keys[id], record.EndorsementMessage(genesis))
	}
	err := log.Chain.VerifyLegacyRecord(record)
	testutil.ExpectErrorText(t, err, "2 members of epoch 0 endorse it")
}
