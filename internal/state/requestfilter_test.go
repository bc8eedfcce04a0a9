package state

import (
	"crypto/sha256"
	"fmt"
	"testing"

	"github.com/lomafreight/septet/schema"
)

func makeFilteredRequest(label string, seenSize int64) VerifiedRequest {
	return VerifiedRequest{Request: &schema.Request{Sequence: schema.NextSequence(0, seenSize)}, ID: sha256.Sum256([]byte(label))}
}

func TestRecentRequestsPassEveryLoggedRequest(t *testing.T) {
	t.Parallel()
	const firstIndex, batchLength, batchCount = 1000, 100, 50
	var recent recentRequests
	var logged []VerifiedRequest
	for batch := range batchCount {
		start := len(logged)
		for position := range batchLength { // Their authors have seen logs of every size, also before the first filter.
			index := firstIndex + len(logged)
			logged = append(logged, makeFilteredRequest(fmt.Sprint(batch, " ", position), int64(index*position/(batchLength-1))))
		}
		recent.addRequests(int64(firstIndex+start), logged[start:], 0)
		for i := range logged {
			requireEqual(t, "result for a logged request", recent.mayBeLogged(&logged[i]), true)
		}
	}
	passedCount := 0
	for i := range 1000 {
		if recent.mayBeLogged(new(makeFilteredRequest(fmt.Sprint("unlogged ", i), int64(firstIndex+len(logged)-minFilterRequests)))) {
			passedCount++
		}
	}
	if passedCount > 30 {
		t.Errorf("%d of 1000 recent unlogged requests pass, expected at most 30", passedCount)
	}
}

func TestFindRequestSkipsTheTrieForARecentUnloggedRequest(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t)
	request := h.sign("h1", makeIssue("a", ""))
	verified, before := &h.verify(request)[0], h.getView()
	requireEqual(t, "result of the filter", before.recentRequests.mayBeLogged(verified), false)
	h.accept(request)
	_, isFoundBefore := before.FindRequest(verified)
	_, isFoundAfter := h.getView().FindRequest(verified)
	requireEqual(t, "presence before the batch and after it", [2]bool{isFoundBefore, isFoundAfter}, [2]bool{false, true})
}

// A host's head may be that of its previous certificate.
func TestRecentRequestsCoverTheLastIssuanceOfEveryInstance(t *testing.T) {
	t.Parallel()
	const instanceCount, batchLength = 100_000, 1000
	var recent recentRequests
	batch, passedCount := make([]VerifiedRequest, batchLength), 0
	for index := 0; index < 2*instanceCount; index += batchLength {
		for i := range batch {
			batch[i] = makeFilteredRequest(fmt.Sprint(index+i), int64(max(index-instanceCount, 0)))
			if index >= instanceCount && recent.mayBeLogged(&batch[i]) {
				passedCount++
			}
		}
		recent.addRequests(int64(index), batch, min(index, instanceCount))
	}
	if passedCount > instanceCount/20 {
		t.Errorf("%d of %d renewals pass before they are logged, expected at most a twentieth", passedCount, instanceCount)
	}
}
