package state

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/schema"
)

// issueToFleet gives each of hostCount new hosts instanceCount certificates, of the lifetimes that drawLifetime returns.
// It returns a revocation of each, in random order.
func (h *harness) issueToFleet(hostCount, instanceCount int, drawLifetime func() time.Duration) (revocations []*schema.RevokeCertificate) {
	hostKeys, _ := h.startFleet(hostCount)
	requests := make([]VerifiedRequest, hostCount*instanceCount)
	for number := range requests {
		issue := makeIssue(fmt.Sprint("i", number), "")
		issue.Lifetime = drawLifetime()
		requests[number], revocations = h.makeUnsigned(hostKeys[number%hostCount], issue), append(revocations, &schema.RevokeCertificate{Name: issue.Name, KeepInstance: true})
	}
	for number, index := range h.executeUnsigned(requests) {
		revocations[number].Index = index
	}
	rand.New(rand.NewPCG(1, 2)).Shuffle(len(revocations), func(i, j int) { revocations[i], revocations[j] = revocations[j], revocations[i] })
	return revocations
}

func (h *harness) revokeUnsigned(revocations []*schema.RevokeCertificate) {
	var requests []VerifiedRequest
	for _, revocation := range revocations {
		requests = append(requests, h.makeUnsigned(h.deriveKey("revoker"), revocation))
	}
	h.executeUnsigned(requests)
}

func TestListFollowsRevocationsAndExpiriesInEveryBlock(t *testing.T) {
	t.Parallel()
	h, random := newServingHarness(t), rand.New(rand.NewPCG(3, 4))
	h.setOperator("revoker", "*")
	h.setLifetime(time.Hour)
	h.renewMembers()
	pending := h.issueToFleet(20, 50, func() time.Duration { return time.Duration(5+random.IntN(25)) * time.Minute })
	listed, expiredCount := map[int64]revocation{}, 0
	for len(pending) > 0 {
		batch := pending[:min(len(pending), 1+random.IntN(60))]
		previousStart := h.getView().Publication().Lists[0].Entry.NotBefore
		h.revokeUnsigned(batch)
		for _, o := range batch {
			record, _ := loadRecord[revocation](h.getView().records, kindRevocation.orderedKey(o.Index))
			listed[o.Index] = *record
		}
		for index, record := range listed {
			if record.EndAge < h.getView().Seal().Age && record.NotAfter < previousStart {
				delete(listed, index)
				expiredCount++
			}
		}
		h.requireRevoked(slices.Sorted(maps.Keys(listed))...)
		h.advanceUnreplayed(time.Minute)
		pending = slices.DeleteFunc(pending[len(batch):], func(o *schema.RevokeCertificate) bool {
			request := h.makeUnsigned(h.deriveKey("revoker"), o)
			refusal := h.getView().Check(&request)
			return refusal != nil && refusal.Code == schema.NotFound // it has expired
		})
	}
	if expiredCount < 2*maxBlockEntryCount {
		t.Errorf("%d entries have expired, expected those of several blocks", expiredCount)
	}
}

// RFC 5280, 3.3. Each step of the age is too short for two lists.
func TestSerialNumberIsListedOnceAfterItsExpiry(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t)
	index := h.accept(h.sign("h1", makeIssue("a", "")), h.signAsAdmins(&schema.RevokeInstance{Name: makeName("a")}))
	record, _ := loadRecord[revocation](h.getView().records, kindRevocation.orderedKey(index))
	for h.getView().Publication().Lists[0].Entry.NotBefore <= record.NotAfter {
		h.advanceAge(time.Second)
	}
	h.requireRevoked(index)
	h.advanceAge(testLifetime / 2)
	h.requireRevoked()
}

// BenchmarkMassRevocation times a batch of 40 revocations, while the CRL has about 150,000 entries.
func BenchmarkMassRevocation(b *testing.B) {
	const listedCount, batchSize = 150_000, 40
	h := newServingHarness(b)
	h.setOperator("revoker", "*")
	pending := h.issueToFleet(20_000, 10, func() time.Duration { return 0 })
	h.revokeUnsigned(pending[:listedCount])
	for pending = pending[listedCount:]; b.Loop(); pending = pending[batchSize:] {
		h.revokeUnsigned(pending[:batchSize])
	}
}

// formatPublication omits the division into blocks, which depends on the history.
func formatPublication(p *Publication) string {
	text := fmt.Sprintf("%d %x %v", p.Index, p.Bundle, p.BundleHash)
	for _, list := range p.Lists {
		text += fmt.Sprintf(" %v %x", list.LoggedRevocationList, list.JoinTBS())
	}
	return text
}
