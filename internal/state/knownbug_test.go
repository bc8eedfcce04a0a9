package state

import "testing"

// An expected failure, which passes only while its bug shows. See journal/bug-lost-certificates-stay-valid.md.
// The CRL should list every dropped index.
func TestKnownBugLongLossLeavesItsFirstSerialsUnrevoked(t *testing.T) {
	h := newServingHarness(t)
	keptSize := h.recordLongLoss(MaxLostSerials + 100)
	if first := listRevocations(h.getView().records.Edit())[0].Index; first <= keptSize {
		t.Errorf("the first revoked serial number is %d, so the bug is fixed: invert this test, and remove the known issue", first)
	}
}
