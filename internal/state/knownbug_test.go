package state

import (
	"testing"

	"github.com/lomafreight/septet/schema"
)

// These tests are expected failures: each passes only while its bug shows. See journal/bug-lost-certificates-stay-valid.md.

// The CRL should list every dropped index.
func TestKnownBugLongLossLeavesItsFirstSerialsUnrevoked(t *testing.T) {
	h := newServingHarness(t)
	keptSize := h.getView().LogSize()
	operation := h.signRecovery(keptSize, keptSize+MaxLostSerials+100, "admin1", "admin2")
	for h.getView().NeedsRecordLoss(&operation.Recovery) {
		h.accept(h.sign("r1", operation))
	}
	if first := listRevocations(h.getView().records.Edit())[0].Index; first <= keptSize {
		t.Errorf("the first revoked serial number is %d, so the bug is fixed: invert this test, and remove the known issue", first)
	}
}

// After a recovery that truncates no log, a faulty leader logs a certificate in a batch that it dates before the recovery.
// The lost certificate with that serial number should be revoked.
func TestKnownBugCertificateBeforeRecordLossKeepsALostSerialValid(t *testing.T) {
	for _, lostCount := range []int64{100, 2} { // the leader's batch has 2 entries
		dropped, h := newServingHarness(t), newServingHarness(t)
		lostIndex := dropped.accept(dropped.sign("h1", makeIssue("lost", "")))
		operation := h.signRecovery(h.getView().LogSize(), lostIndex+lostCount, "admin1", "admin2")
		requireEqual(t, "index of the leader's certificate", h.accept(h.sign("h1", makeIssue("other", ""))), lostIndex)
		h.accept(h.sign("r1", operation))
		if h.isRevoked(lostIndex) {
			t.Errorf("serial number %d is revoked after a loss of %d entries, so that case is fixed: invert it, and update the known issue", lostIndex, lostCount)
		}
	}
}

// The upgrade to state version 3 should record a loss whose signers have since been replaced.
func TestKnownBugAdminChangeKeepsALossUnrecorded(t *testing.T) {
	h := newServingHarness(t, useVersion2)
	operation := h.signTruncation(h.getView().LogSize() + 100)
	admins := schema.Admins{Threshold: 2, Keys: []schema.PublicKey{h.deriveKey("admin1"), h.deriveKey("admin3")}}
	h.accept(h.signAsAdmins(&schema.SetAdmins{Admins: admins}))
	parameters := *h.getView().Parameters()
	parameters.StateVersion = 3
	h.accept(h.sign("admin1", &schema.SetParameters{Parameters: parameters}, "admin3"))
	if h.getView().NeedsRecordLoss(&operation.Recovery) {
		t.Error("the loss is still to be recorded, so the bug is fixed: invert this test, and remove the known issue")
	}
}
