package verify_test

import (
	"testing"

	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify/verifytest"
)

func TestApplyRecoveryReplacesDroppedEpochs(t *testing.T) {
	log := verifytest.NewLog(7)
	before, dropped := log.Chain, log.Fork()
	dropped.RotateKey(2)
	dropped.RotateKey(3)

	if _, err := dropped.Chain.ApplyRecovery(log.Fork().Recover(2, 3, 4, 5)); err == nil {
		t.Error("two current and two retired keys shortened the chain")
	}
	record := log.Recover(4, 5, 6)
	replaced, err := dropped.Chain.ApplyRecovery(record)
	if err != nil || replaced.VerifyHead(log.Commit()) != nil || replaced.VerifyHead(dropped.Head) == nil {
		t.Errorf("ApplyRecovery returned %v, expected a chain that verifies only the recovered branch", err)
	}
	if extended, err := before.ApplyRecovery(record); err != nil || extended.Epoch() != 1 {
		t.Errorf("ApplyRecovery returned %v, expected a chain of epoch 1", err)
	}
	log.RotateKey(7)
	if same, err := log.Chain.ApplyRecovery(record); same != log.Chain {
		t.Errorf("ApplyRecovery returned %v, expected the unchanged chain", err)
	}
}

func TestApplyRecoveryRejectsAlteredRecords(t *testing.T) {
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
		if _, err := log.Chain.ApplyRecovery(record); err == nil {
			t.Errorf("a record with %s was accepted", name)
		}
	}
}

// A client does not know the current admins. The endorsements cover them, and one must be a correct member's.
func TestApplyRecoveryRejectsAdminsThatOnlyTwoMembersEndorse(t *testing.T) {
	log, retiredKey := verifytest.NewLog(7), verifytest.DeriveKey("retired admin")
	record, genesis := log.Recover(4, 5, 6), log.Chain.GenesisHash()
	record.Admins = schema.Admins{Threshold: 1, Keys: []schema.PublicKey{schema.PublicKeyOf(retiredKey)}}
	record.Approvals = []schema.Approval{{Key: record.Admins.Keys[0], Signature: schema.Sign(retiredKey, record.ApprovalMessage(genesis))}}
	for index, id := range []schema.MemberID{4, 5} {
		record.Endorsements[index].Signature = schema.Sign(log.Keys[id], record.EndorsementMessage(genesis))
	}
	_, err := log.Chain.ApplyRecovery(record)
	testutil.ExpectErrorText(t, err, "2 members of epoch 0 endorse it")
}

// rotateKeyWithSharedCosigners returns the link of a rotation, cosigned by the members 3 to 7. Their keys are the same on both branches.
func rotateKeyWithSharedCosigners(log *verifytest.Log, id schema.MemberID) schema.EpochLink {
	before := log.Fork()
	link := log.RotateKey(id)
	link.Boundary.Cosignatures = nil
	for cosigner := schema.MemberID(3); cosigner <= 7; cosigner++ {
		link.Boundary.Cosignatures = append(link.Boundary.Cosignatures, before.Cosign(&link.Boundary, cosigner))
	}
	return link
}

// Member 2 has rotated twice in the lost entries. Its second link verifies after the link of the recovery.
func TestSwitchBranchReplacesADroppedLinkOfALaterEpoch(t *testing.T) {
	log := verifytest.NewLog(7)
	dropped := log.Fork()
	dropped.RotateKey(2)
	droppedLinks := []schema.EpochLink{rotateKeyWithSharedCosigners(dropped, 2)}
	record, unendorsed := log.Fork().Recover(3, 4, 5, 6, 7), log.Recover(1, 2, 3)
	mixed := testutil.Must(log.Chain.Extend(droppedLinks))
	log.Time++
	links := []schema.EpochLink{log.RotateKey(3)}
	if !mixed.MayHaveDroppedLink(record) || log.Chain.MayHaveDroppedLink(record) {
		t.Error("expected MayHaveDroppedLink for the mixed chain only")
	}
	testutil.RequireNoError(t, testutil.Must(mixed.SwitchBranch(record, links)).VerifyHead(log.Commit()))
	if same, err := mixed.SwitchBranch(record, nil); same != mixed {
		t.Errorf("SwitchBranch without links returned %v, expected the unchanged chain", err)
	}
	if _, err := log.Chain.SwitchBranch(record, droppedLinks); err == nil {
		t.Error("a dropped link replaced that of the recovered log")
	}
	if _, err := mixed.SwitchBranch(unendorsed, links); err == nil {
		t.Error("a record with two endorsing keys in force replaced the latest link")
	}
}

func TestMayHaveDroppedLinkFindsOneAfterLinksOfTheRecoveredLog(t *testing.T) {
	log := verifytest.NewLog(7)
	dropped := log.Fork()
	dropped.RotateKey(2)
	dropped.RotateKey(2)
	droppedLink := rotateKeyWithSharedCosigners(dropped, 2)
	record := log.Recover(3, 4, 5, 6, 7)
	log.Time++
	log.RotateKey(1)
	mixed := testutil.Must(log.Chain.Extend([]schema.EpochLink{droppedLink}))
	log.RotateKey(3)
	if !mixed.MayHaveDroppedLink(record) || log.Chain.MayHaveDroppedLink(record) {
		t.Error("expected MayHaveDroppedLink for the mixed chain only")
	}
	switched := testutil.Must(mixed.SwitchBranch(record, log.Chain.LinksFrom(record.Terms.Epoch+1)))
	testutil.RequireNoError(t, switched.VerifyHead(log.Commit()))
}

// A chain with a dropped link takes the later links of the recovered log from a party that withholds the record.
func TestSwitchBranchAppliesAWithheldRecord(t *testing.T) {
	log := verifytest.NewLog(7)
	dropped := log.Fork()
	dropped.RotateKey(2)
	record := log.Recover(3, 4, 5, 6, 7)
	log.Time++
	links := []schema.EpochLink{rotateKeyWithSharedCosigners(log, 3), log.RotateKey(4), log.RotateKey(5)}
	mixed := testutil.Must(dropped.Chain.Extend(links))
	for count := 1; count <= len(links); count++ {
		switched := testutil.Must(mixed.SwitchBranch(record, links[:count]))
		if switched.IsDroppedBy(record) || switched.Epoch() != log.Chain.Epoch() || switched.VerifyHead(dropped.Head) == nil {
			t.Errorf("with %d links the chain has epoch %d, expected that of the recovered log and no dropped link", count, switched.Epoch())
		}
	}
	if _, err := mixed.SwitchBranch(record, nil); err == nil {
		t.Error("retired keys shortened the chain")
	}
}

// A second recovery has dropped the link of the first, after which the later links verify too.
func TestSwitchBranchRefusesASupersededRecord(t *testing.T) {
	log := verifytest.NewLog(7)
	dropped := log.Fork()
	dropped.Commit()
	superseded := dropped.Recover(3, 4, 5, 6, 7)
	log.Time++
	log.Recover(3, 4, 5, 6, 7)
	log.Commit()
	links := []schema.EpochLink{rotateKeyWithSharedCosigners(log, 3), log.RotateKey(4), log.RotateKey(5)}
	testutil.Must(dropped.Chain.Extend(links))
	if _, err := log.Chain.SwitchBranch(superseded, links); err == nil {
		t.Error("the superseded record replaced the link of the later recovery")
	}
	proof := log.ProveConsistency(superseded.Link.Boundary.Size, links[len(links)-1].Boundary.Size)
	_, err := log.Chain.SwitchBranchWithProof(superseded, links, proof)
	testutil.ExpectErrorText(t, err, "proof does not show")
}

// This test is an expected failure. `septet recover` dates a recovery so early only after the clocks were set back.
// See journal/bugs/recovery/clock-skew-blocks-chain-repair.md.
func TestKnownBugDroppedLinkDatedAfterTheRecoveryIsNotReplaced(t *testing.T) {
	log := verifytest.NewLog(7)
	dropped := log.Fork()
	dropped.Time++
	dropped.RotateKey(2)
	droppedLinks := []schema.EpochLink{rotateKeyWithSharedCosigners(dropped, 2)}
	record := log.Recover(3, 4, 5, 6, 7)
	mixed := testutil.Must(log.Chain.Extend(droppedLinks))
	log.Time += 2
	if _, err := mixed.SwitchBranch(record, []schema.EpochLink{log.RotateKey(3)}); err == nil || mixed.MayHaveDroppedLink(record) {
		t.Error("the dropped link is detected, so the bug is fixed: invert this test, and remove the known issue")
	}
}
