package verify_test

import (
	"testing"

	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify/verifytest"
)

// These tests are expected failures: each passes only while its bug shows.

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

// Member 2 has rotated twice in the lost entries. The recovered chain should refuse the second link, whose
// epoch number it uses again. See journal/truncation-at-a-recovery.md.
func TestKnownBugDroppedLinkExtendsTheRecoveredChain(t *testing.T) {
	log := verifytest.NewLog(7)
	dropped := log.Fork()
	dropped.RotateKey(2)
	droppedLink := rotateKeyWithSharedCosigners(dropped, 2)
	record := log.Recover(3, 4, 5, 6, 7)
	chain, err := log.Chain.Extend([]schema.EpochLink{droppedLink})
	if err != nil {
		t.Fatalf("the dropped link is refused with %v, so the bug is fixed: invert this test, and remove the known issue", err)
	}
	log.RotateKey(3)
	chain = testutil.Must(chain.ApplyRecovery(record))
	if chain.VerifyHead(log.Commit()) == nil {
		t.Error("the chain verifies the cluster's head, so the bug is fixed: invert this test, and remove the known issue")
	}
}

// A chain with a dropped link takes the later links of the recovered log from a party that withholds the record.
// The record should still apply afterwards, since only it makes a client discard its dropped head.
func TestKnownBugWithheldRecoveryRecordNoLongerApplies(t *testing.T) {
	log := verifytest.NewLog(7)
	dropped := log.Fork()
	dropped.RotateKey(2)
	record := log.Recover(3, 4, 5, 6, 7)
	testutil.Must(dropped.Chain.ApplyRecovery(record))
	links := []schema.EpochLink{rotateKeyWithSharedCosigners(log, 3), log.RotateKey(4), log.RotateKey(5)}
	chain, err := dropped.Chain.Extend(links)
	if err != nil {
		t.Fatalf("the links are refused with %v, so the bug is fixed: invert this test, and remove the known issue", err)
	}
	if _, err := chain.ApplyRecovery(record); err == nil || !chain.IsDroppedBy(record) {
		t.Errorf("the record has the error %v, so the bug is fixed: invert this test, and remove the known issue", err)
	}
}
