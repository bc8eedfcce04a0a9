package state

import "testing"

// An expected failure, which passes only while its bug shows. See journal/bug-lost-certificates-stay-valid.md.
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
