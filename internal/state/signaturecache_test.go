package state

import (
	"fmt"
	"testing"

	"github.com/lomafreight/septet/schema"
)

// signIssuesTogether returns count requests of the host h1 with one signature.
func (h *harness) signIssuesTogether(count int) (requests []*schema.Request) {
	for i := range count {
		requests = append(requests, h.sign("h1", makeIssue(fmt.Sprint("i", i), "")))
	}
	schema.SignRequests(h.hash, h.keys[requests[0].Author], requests...)
	return requests
}

func TestRequestsOfOneSignatureCommitApart(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t)
	requests := h.signIssuesTogether(5)
	h.accept(requests[4])
	h.accept(requests[:3]...)
	requests[3].Path = nil
	h.refuse(schema.Unauthorized, "signature", requests[3])
	h.requireModelAgrees()
}

func TestSharedSignatureNeedsVersion2(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t, useVersion1)
	h.refuse(schema.Conflict, "state version 2", h.signIssuesTogether(2)[0])
}

func TestSignatureCacheChangesNoResult(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t)
	requests := h.signIssuesTogether(7)
	requests[2].Sequence++
	requests[3].Signature[40] ^= 1
	requests[4].Signature = requests[3].Signature
	requests[5].Path = requests[0].Path
	requests[6].Approvals = []schema.Approval{{Key: requests[6].Author, Signature: requests[6].Signature}}
	// The signer of a tree cannot include a request of another author.
	mixed := []*schema.Request{h.sign("h1", makeIssue("a", "")), h.sign("h2", makeIssue("b", ""))}
	schema.SignRequests(h.hash, h.keys[mixed[0].Author], mixed...)
	var encoded [][]byte
	for _, request := range append(requests, mixed...) {
		encoded = append(encoded, request.Marshal())
	}
	cache := new(SignatureCache)
	for pass := range 2 {
		for i, verified := range cache.VerifyRequests(h.hash, encoded) {
			requireEqual(t, fmt.Sprintf("validity of request %d in pass %d", i, pass), verified.Refusal == nil, i < 2 || i == 7)
		}
		requireEqual(t, "cached signature count", len(cache.current), 2)
	}
}

func TestSignatureCacheIsBounded(t *testing.T) {
	t.Parallel()
	cache := new(SignatureCache)
	for i := range 2*signatureGenerationSize + 1 {
		cache.addSignature(signatureDigest{byte(i), byte(i >> 8), byte(i >> 16)})
	}
	requireEqual(t, "cached signature count", len(cache.current)+len(cache.previous), signatureGenerationSize+1)
}

func TestSignatureCacheHoldsOneSignatureOfEachHost(t *testing.T) {
	t.Parallel()
	const hostCount = 250_000
	computeDigest := func(host int) signatureDigest {
		return (&sharedSignature{author: schema.PublicKey{byte(host), byte(host >> 8), byte(host >> 16)}}).computeDigest()
	}
	cache := new(SignatureCache)
	for host := range 2 * hostCount {
		requireEqual(t, "presence of a new signature", cache.hasSignature(computeDigest(host)), false)
		cache.addSignature(computeDigest(host))
		requireEqual(t, "presence of the signature of the last turn", cache.hasSignature(computeDigest(max(host-hostCount, 0))), true)
	}
}

func TestOnlyIssueMayShareASignature(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t)
	issue := makeIssue("a", "")
	requests := []*schema.Request{h.sign("h1", issue), h.sign("h1", &schema.Deregister{Name: issue.Name})}
	schema.SignRequests(h.hash, h.keys[requests[0].Author], requests...)
	h.accept(requests[0])
	h.refuse(schema.Malformed, "shared signature", requests[1])
}
