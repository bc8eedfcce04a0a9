package state

import (
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/crypto/pki"
	"github.com/lomafreight/septet/schema"
)

// signRecovery returns a recovery that has dropped the entries from keptSize to lostSize-1.
func (h *harness) signRecovery(keptSize, lostSize int64, admins ...string) *schema.RecordLoss {
	return h.signRecoveryTerms(keptSize, &schema.RecoveryTerms{Time: h.now, LostSize: lostSize}, admins...)
}

// signTruncation returns a recovery that truncates the log to its current size.
func (h *harness) signTruncation(lostSize int64) *schema.RecordLoss {
	head := &schema.Head{Tree: schema.Tree{Size: h.getView().LogSize()}, Seal: h.getView().Seal()}
	return h.signRecoveryTerms(head.Size, &schema.RecoveryTerms{Time: h.now, LostSize: lostSize, Head: head}, "admin1", "admin2")
}

func (h *harness) isRevoked(index int64) bool {
	return slices.ContainsFunc(listRevocations(newOverlay(h.getView().records)), func(r pki.Revocation) bool { return r.Index == index })
}

func (h *harness) signRecoveryTerms(keptSize int64, terms *schema.RecoveryTerms, admins ...string) *schema.RecordLoss {
	recovery := schema.Recovery{Tree: schema.Tree{Size: keptSize}, Marks: []schema.Hash{{1}}, Terms: terms}
	for _, admin := range admins {
		key := h.deriveKey(admin)
		recovery.Approvals = append(recovery.Approvals, schema.Approval{Key: key, Signature: schema.Sign(h.keys[key], recovery.ApprovalMessage(h.hash))})
	}
	return &schema.RecordLoss{Recovery: recovery}
}

func (h *harness) isLossPending(operation *schema.RecordLoss) bool {
	view := h.getView()
	_, refusal := view.cluster.checkRecovery(view, view.records, &operation.Recovery)
	return refusal == nil
}

func (h *harness) hasOpenedLoss(operation *schema.RecordLoss) bool {
	return h.getView().cluster.Loss.Time >= operation.Recovery.Terms.Time
}

// recordLoss submits operation as one member after another, and requires that f+1 of them close the loss.
func (h *harness) recordLoss(operation *schema.RecordLoss) {
	for _, member := range []string{"r1", "r2"} {
		if h.isLossPending(operation) {
			h.accept(h.sign(member, operation))
		}
	}
	requireEqual(h, "loss is pending", h.isLossPending(operation), false)
}

func TestRecordLossPadsTheLogAndVoidsTheDroppedBranch(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t, useVersion3)
	keptIndex := h.accept(h.sign("h1", makeIssue("kept", "")))
	keptSize := h.getView().LogSize()
	lostSize := keptSize + 2*MaxBatchRequests
	carriedIndex := h.accept(h.sign("h1", makeIssue("carried", "")))
	h.sequence = schema.NextSequence(0, lostSize)
	droppedRequest := h.sign("h1", makeIssue("dropped", ""))
	h.sequence = 0
	listIndex, operation := h.getView().Publication().Index, h.signRecovery(keptSize, lostSize, "admin1", "admin2")

	h.accept(h.sign("r3", operation))
	outcomes := h.execute(h.sign("r1", operation), h.sign("h1", makeIssue("early", "")))
	if outcomes[0].Refusal != nil || outcomes[1].Refusal == nil || outcomes[1].Refusal.Code != schema.Unavailable {
		t.Fatalf("the outcomes are %+v, expected an entry and a temporary refusal", outcomes)
	}
	requireEqual(t, "CRL number during the padding", h.getView().Publication().Index, listIndex)
	h.accept(h.sign("r2", operation))
	requireEqual(t, "CRL number", h.getView().Publication().Index, lostSize)
	revocations := listRevocations(newOverlay(h.getView().records))
	requireEqual(t, "revoked serial numbers", int64(len(revocations)), lostSize-keptSize)
	requireEqual(t, "first revoked serial number", revocations[0].Index, carriedIndex) // a lost certificate may have it too
	requireEqual(t, "revocation of the last kept certificate", h.isRevoked(keptIndex), false)

	h.refuse(schema.Superseded, "admin recovery has since dropped", droppedRequest)
	h.refuse(schema.Superseded, "already recorded", h.sign("r1", operation))
	requireEqual(t, "revocation of the next certificate", h.isRevoked(h.accept(h.sign("h1", makeIssue("later", "")))), false)
}

// A client takes Superseded as proof that its request has not committed, and signs another.
func TestCommittedRequestIsNeverSupersededByALoss(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t, useVersion3)
	requests := []*schema.Request{h.sign("h1", makeIssue("a", "")), h.signAsAdmins(&schema.SetGroup{Group: "kept", Grant: makeGrant("kept")})}
	h.accept(requests...)
	h.accept(h.sign("h1", makeIssue("a", "")))
	h.accept(h.sign("r1", h.signTruncation(h.getView().LogSize()+10)))
	for _, outcome := range h.execute(requests...) {
		requireEqual(t, "Duplicate before the expiry", outcome.Duplicate, true)
	}
	h.advanceAge(schema.MaxValidity + time.Second)
	for _, request := range requests {
		h.refuse(schema.Expired, "request expired", request)
	}
}

func TestRecordLossNeedsTheAdminsAMemberAndVersion3(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t, useVersion3)
	size := h.getView().LogSize()
	h.refuse(schema.Unauthorized, "1 admins have signed", h.sign("r1", h.signRecovery(size, size+99, "admin1")))
	h.refuse(schema.Unauthorized, "not the key of an admin", h.sign("r1", h.signRecovery(size, size+99, "admin1", "r1")))
	h.refuse(schema.Unauthorized, "a member", h.sign("h1", h.signRecovery(size, size+99, "admin1", "admin2")))
	h.refuse(schema.Conflict, "lost no entry", h.sign("r1", h.signRecovery(size, 0, "admin1", "admin2")))
	altered := h.signRecovery(size, size+99, "admin1", "admin2")
	altered.Recovery.Terms.LostSize++
	h.refuse(schema.Unauthorized, "signature", h.sign("r1", altered))

	h = newServingHarness(t, useVersion2)
	h.refuse(schema.Conflict, "state version 3", h.sign("r1", h.signRecovery(size, size+99, "admin1", "admin2")))
}

func (h *harness) raiseStateVersion() {
	parameters := *h.getView().Parameters()
	parameters.StateVersion = 3
	h.accept(h.signAsAdmins(&schema.SetParameters{Parameters: parameters}))
}

func TestUpgradeAfterALossRevokesNothingThatTheLogHasIssuedSince(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t, useVersion2)
	operation := h.signTruncation(h.getView().LogSize() + 1000)
	h.publishNextRoot(0)
	kept := map[string]int64{"active root": h.getView().cluster.Root.Index}
	h.accept(h.signAsAdmins(&schema.ActivateRoot{Root: 1}))
	h.accept(h.signAsAdmins(&schema.RetireRoot{Root: 0}))
	h.runCeremony()
	h.publishNextRoot(0)
	h.renewMembers()
	issue := makeIssue("later", "")
	issue.AcceptsTerms = true
	kept["pending root"], kept["instance"], kept["member"] = h.getView().cluster.Root.Index, h.accept(h.sign("h1", issue)), h.getView().TransportCertificates(1)[0].Index
	h.raiseStateVersion()
	h.accept(h.sign("r1", operation))
	for name, index := range kept {
		requireEqual(t, "revocation of the "+name, h.isRevoked(index), false)
	}
	requireEqual(t, "revocation of the first dropped index", h.isRevoked(operation.Recovery.Tree.Size), true)
}

func TestUpgradeRevokesNothingOnceTheLostCertificatesHaveExpired(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t, useVersion2)
	operation := h.signTruncation(h.getView().LogSize() + 2)
	h.advanceWithRenewals(h.getView().Parameters().CertificateLifetime + time.Hour)
	h.raiseStateVersion()
	h.recordLoss(operation)
	requireEqual(t, "revoked serial numbers", len(listRevocations(newOverlay(h.getView().records))), 0)
}

// A view change can carry a batch over a truncation, to other indexes than it had on the dropped branch.
func TestTruncationRevokesACertificateAtADroppedIndex(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t, useVersion3)
	operation := h.signTruncation(h.getView().LogSize() + 100)
	index := h.accept(h.sign("h1", makeIssue("carried", "")))
	h.recordLoss(operation)
	requireEqual(t, "revocation", h.isRevoked(index), true)
}

func TestTruncationThatWasNeverAppliedRevokesNoCertificate(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t, useVersion3)
	operation := h.signTruncation(h.getView().LogSize() + 2)
	index := h.accept(h.sign("h1", makeIssue("kept", "")))
	h.accept(h.sign("r1", operation))
	requireEqual(t, "revocation", h.isRevoked(index), false)
}

// A faulty leader can date a batch of its own before a recovery, and a view change can move a batch to other indexes.
func TestCertificateBeforeRecordLossKeepsNoLostSerialValid(t *testing.T) {
	t.Parallel()
	for _, isTruncating := range []bool{false, true} {
		for _, lostCount := range []int64{100, 2} { // the leader's batch has 2 entries
			dropped, h := newServingHarness(t, useVersion3), newServingHarness(t, useVersion3)
			lostIndex := dropped.accept(dropped.sign("h1", makeIssue("lost", "")))
			operation := h.signRecovery(h.getView().LogSize(), lostIndex+lostCount, "admin1", "admin2")
			if isTruncating {
				operation = h.signTruncation(lostIndex + lostCount)
			}
			requireEqual(t, "index of the leader's certificate", h.accept(h.sign("h1", makeIssue("other", ""))), lostIndex)
			h.recordLoss(operation)
			if !h.isRevoked(lostIndex) {
				t.Errorf("serial number %d is valid after a loss of %d entries with isTruncating = %t", lostIndex, lostCount, isTruncating)
			}
		}
	}
}

func TestLossRightAfterTheUpgradeRevokesEveryDroppedIndex(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t, useVersion2)
	h.raiseStateVersion()
	operation := h.signRecovery(h.getView().LogSize(), h.getView().LogSize()+100, "admin1", "admin2")
	index := h.accept(h.sign("h1", makeIssue("other", "")))
	h.recordLoss(operation)
	requireEqual(t, "revocation", h.isRevoked(index), true)
}

func TestOneMemberRevokesNoCertificateWithALossThatWasNeverApplied(t *testing.T) {
	t.Parallel()
	for _, isTruncating := range []bool{false, true} {
		for _, isSameBatch := range []bool{false, true} {
			h := newServingHarness(t, useVersion3)
			index := h.getView().LogSize()
			operation := h.signRecovery(index, index+100, "admin1", "admin2")
			if isTruncating {
				operation = h.signTruncation(index + 100)
			}
			if issue := h.sign("h1", makeIssue("kept", "")); isSameBatch {
				h.accept(issue, h.sign("r1", operation))
			} else {
				h.accept(issue)
				h.accept(h.sign("r1", operation))
			}
			h.execute(h.sign("r1", operation))
			if h.isRevoked(index) {
				t.Errorf("serial number %d is revoked with isTruncating = %t and isSameBatch = %t", index, isTruncating, isSameBatch)
			}
			h.refuse(schema.Superseded, "already voted", h.sign("r1", operation))
		}
	}
}

func TestOneVoteOpensANonTruncatingLossThatRevokesNoLoggedCertificate(t *testing.T) {
	t.Parallel()
	for _, hasEntryInLostRange := range []bool{false, true} {
		h := newServingHarness(t, useVersion3)
		keptIndex := h.accept(h.sign("h1", makeIssue("kept", "")))
		keptSize := h.getView().LogSize()
		operation := h.signRecovery(keptSize, keptSize+100, "admin1", "admin2")
		if hasEntryInLostRange {
			h.accept(h.signAsAdmins(&schema.SetGroup{Group: "carried", Grant: makeGrant("carried")}))
		}
		h.accept(h.sign("r1", operation))
		if !h.hasOpenedLoss(operation) {
			t.Fatalf("the loss is not opened after one vote with hasEntryInLostRange = %t", hasEntryInLostRange)
		}
		requireEqual(t, "revoked serial numbers", len(listRevocations(newOverlay(h.getView().records))), 100)
		requireEqual(t, "revocation of the last kept certificate", h.isRevoked(keptIndex), false)
	}
}

func TestLossVoteUsesNoDroppedCRLNumber(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t, useVersion3)
	operation := h.signTruncation(h.getView().LogSize() + 100)
	h.accept(h.sign("h1", makeIssue("carried", "")))
	listIndex := h.getView().Publication().Index
	h.now += toMilliseconds(h.getView().Parameters().CertificateLifetime / 2)
	h.accept(h.sign("r1", operation))
	requireEqual(t, "CRL number after the first vote", h.getView().Publication().Index, listIndex)
	h.accept(h.sign("r2", operation))
	requireEqual(t, "CRL number", h.getView().Publication().Index, operation.Recovery.Terms.LostSize)
}

func TestVoteFromBeforeTheReturnedEntriesCountsOnlyOnceRepeated(t *testing.T) {
	t.Parallel()
	for _, lostCount := range []int64{100, 2} { // the returned batch has 2 entries
		h := newServingHarness(t, useVersion3)
		operation := h.signRecovery(h.getView().LogSize(), h.getView().LogSize()+lostCount, "admin1", "admin2")
		queued := []*schema.Request{h.sign("r1", operation), h.sign("r2", operation), h.sign("r3", operation)}
		index := h.accept(h.sign("h1", makeIssue("returned", "")))
		h.accept(queued...)
		h.accept(h.sign("r1", operation))
		h.refuse(schema.Superseded, "already voted", h.sign("r1", operation))
		requireEqual(t, "revocation after one repeated vote", h.isRevoked(index), false)
		h.accept(h.sign("r2", operation))
		requireEqual(t, "revocation after two repeated votes", h.isRevoked(index), true)
	}
}

// recordLongLoss drops lostCount entries after the current log, and returns the first of their indexes.
func (h *harness) recordLongLoss(lostCount int64) int64 {
	h.advanceAge(time.Second)
	operation := h.signTruncation(h.getView().LogSize() + lostCount)
	for h.isLossPending(operation) {
		h.accept(h.sign("r1", operation))
	}
	return operation.Recovery.Tree.Size
}

// 160,000 certificates are one renewal of the largest supported fleet. Their batches add seals.
func TestLossOfARenewalStormRevokesEverySerial(t *testing.T) {
	t.Parallel()
	const lostCount = 162_000
	h := newServingHarness(t, useVersion3)
	firstIndex := h.recordLongLoss(lostCount)
	revocations := listRevocations(newOverlay(h.getView().records))
	requireEqual(t, "revoked serial numbers", len(revocations), lostCount)
	requireEqual(t, "first revoked serial number", revocations[0].Index, firstIndex)
}

func TestLongLossCountsEarlierRevocationsTowardsItsLimit(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t, useVersion3)
	h.recordLongLoss(30_000)
	h.recordLongLoss(140_000)
	requireEqual(t, "revoked serial numbers", len(listRevocations(newOverlay(h.getView().records))), maxLostSerials)
}
