package state

import (
	"testing"

	"github.com/lomafreight/septet/schema"
)

// countIssued requests count certificates for one instance in one batch, and returns how many are issued.
func (h *harness) countIssued(instanceID string, count int) (issuedCount int) {
	var encoded [][]byte
	for range count {
		encoded = append(encoded, h.sign("h1", makeIssue(instanceID, "")).Marshal())
	}
	for _, outcome := range h.machine.Execute(1, h.now, VerifyRequests(h.hash, encoded)).Outcomes {
		if outcome.Refusal == nil {
			issuedCount++
		}
	}
	h.follower = h.restoreMachine()
	return issuedCount
}

func TestSurplusCertificatesAreBoundedAndBlockNoRenewal(t *testing.T) {
	t.Parallel()
	const requestCount = minSurplus + 100
	grant := makeGrant("web-*")
	grant.MaxInstances = 2
	version1, h := newServingHarness(t, useVersion1), newServingHarness(t)
	for _, each := range []*harness{version1, h} {
		each.accept(each.signAsAdmins(&schema.SetGroup{Group: "web", Grant: grant}))
	}
	requireEqual(t, "certificates under version 1", version1.countIssued("a", requestCount), requestCount)
	requireEqual(t, "certificates at once", h.countIssued("a", requestCount), unchargedCertificates+minSurplus)
	h.refuse(schema.QuotaExceeded, "unexpired certificates", h.sign("h1", makeIssue("a", "")))
	for range 2 * unchargedCertificates {
		h.accept(h.sign("h1", makeIssue("b", "")))
		h.advanceAge(testLifetime / 2)
		requireEqual(t, "certificates in half a lifetime", h.countIssued("a", minSurplus/2+10), minSurplus/2)
	}
}
