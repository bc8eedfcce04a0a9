package state

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"
	"time"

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

func TestVersion3CertificatesAreBoundedAndBlockNoRenewal(t *testing.T) {
	t.Parallel()
	const bucketSize = minAllowance / 2
	const requestCount = bucketSize + 100
	grant := makeGrant("web-*")
	grant.MaxInstances = 2
	version1, h := newServingHarness(t, useVersion1), newServingHarness(t, useVersion3)
	for _, each := range []*harness{version1, h} {
		each.accept(each.signAsAdmins(&schema.SetGroup{Group: "web", Grant: grant}))
	}
	requireEqual(t, "certificates under version 1", version1.countIssued("a", requestCount), requestCount)
	requireEqual(t, "certificates at once", h.countIssued("a", requestCount), unchargedCertificates+bucketSize)
	h.refuse(schema.QuotaExceeded, "unexpired certificates", h.sign("h1", makeIssue("a", "")))
	for range 2 * unchargedCertificates {
		h.accept(h.sign("h1", makeIssue("b", "")))
		h.advanceAge(testLifetime / 2)
		requireEqual(t, "certificates in half a lifetime", h.countIssued("a", bucketSize/2+10), bucketSize/2)
	}
}

func (h *harness) signIssueFor(instance string, lifetime time.Duration) *schema.Request {
	issue := makeIssue(instance, "")
	issue.Lifetime = lifetime
	return h.sign("h1", issue)
}

// countRevocable returns the number of unexpired certificates that a revocation of h1 lists.
func (h *harness) countRevocable() int {
	machine := h.restoreMachine()
	machine.Execute(1, h.now, h.verify(h.signAsAdmins(&schema.RevokeHost{Host: "h1"})))
	return machine.View().records.Subtree(kindRevocation.prefix()).Len()
}

func TestAllowanceCountsCertificatesUntilTheyExpire(t *testing.T) {
	t.Parallel()
	h := newSmallGrantHarness(t, 2)
	requireEqual(t, "certificates at once", h.countIssued("a", minAllowance+100), unchargedCertificates+minAllowance)
	retryAfter := h.refuse(schema.QuotaExceeded, "has the 2048 further ones", h.sign("h1", makeIssue("a", "")))
	h.accept(h.sign("h1", makeIssue("b", "")))
	h.advanceAge(retryAfter - time.Second)
	requireEqual(t, "certificates before RetryAfter", h.countIssued("a", 10), unchargedCertificates)
	h.advanceAge(time.Second)
	requireEqual(t, "certificates after RetryAfter", h.countIssued("a", 10), 10)
}

// Short certificates must not push long ones, which were not charged, out of the instance's record.
func TestMixedLifetimesDoNotLiftTheBoundOnCertificates(t *testing.T) {
	t.Parallel()
	h := newSmallGrantHarness(t, 1, useSmallSkew, func(p *schema.Parameters) { p.CertificateLifetime = time.Hour })
	const roundCount = 3
	for range roundCount {
		for count := range 2 * certificatesPerPage {
			lifetime := schema.MinCertificateLifetime
			if count < unchargedCertificates {
				lifetime = time.Hour
			}
			h.accept(h.signIssueFor("a", lifetime))
		}
		h.advanceAge(2 * schema.MinCertificateLifetime)
	}
	record, _ := loadHost(h.getView().records, "h1")
	requireEqual(t, "charged certificates", record.countChargedCertificates(h.getView().Seal().Age), (roundCount-1)*unchargedCertificates)
}

// With a fixed lifetime, this host could start a third of these jobs.
func TestShortJobsGetShorterCertificatesInPlaceOfRefusals(t *testing.T) {
	t.Parallel()
	const lifetime, jobsPerRound, roundCount = 20 * time.Minute, 100, 60
	h := newSmallGrantHarness(t, jobsPerRound+1, func(p *schema.Parameters) { p.CertificateLifetime, p.MaxClockSkew = lifetime, time.Second })
	issueOne := func(request *schema.Request) time.Duration {
		h.accept(request)
		certificate := h.parseLeaf()
		return certificate.NotAfter.Sub(certificate.NotBefore)
	}
	requireEqual(t, "first lifetime", issueOne(h.signIssueFor("server", 0)), lifetime)
	for round := range roundCount {
		var issues, releases []*schema.Request
		for index := range jobsPerRound {
			issues = append(issues, h.signIssueFor(fmt.Sprint("i", round, "-", index), 0))
		}
		h.accept(issues...)
		for index := range jobsPerRound {
			releases = append(releases, h.sign("h1", makeRelease(fmt.Sprint("i", round, "-", index))))
		}
		h.accept(releases...)
		h.advanceAge(lifetime / 2 / roundCount)
	}
	if count := h.countRevocable(); count > minAllowance+unchargedCertificates {
		t.Errorf("revoking the host lists %d certificates, expected at most the allowance of %d and the server's", count, minAllowance)
	}
	requireEqual(t, "renewed lifetime of the server", issueOne(h.signIssueFor("server", 0)), lifetime)
	requireEqual(t, "requested lifetime", issueOne(h.signIssueFor("explicit", lifetime)), lifetime)
	first := issueOne(h.signIssueFor("job", 0))
	h.advanceAge(first / 2)
	if second := issueOne(h.signIssueFor("job", 0)); first > lifetime/8 || second < 2*first-2*time.Second {
		t.Errorf("a job has lifetimes %v and %v, expected a short one and twice that", first, second)
	}
}

func TestExpiriesAreRoundedUpToFewAges(t *testing.T) {
	random, age, ends := rand.New(rand.NewPCG(1, 2)), time.Duration(0), map[time.Duration]bool{}
	for range 100_000 {
		age += time.Duration(random.Int64N(1000)) * time.Millisecond
		remaining := time.Duration(random.Int64N(schema.MaxCertificateLifetime.Milliseconds())>>random.IntN(36)) * time.Millisecond
		end := roundUpExpiry(age, age+remaining)
		if excess := end - age - remaining; excess < 0 || excess > max(time.Second, remaining/4) {
			t.Fatalf("%v after age %v is rounded up by %v", remaining, age, excess)
		}
		maps.DeleteFunc(ends, func(end time.Duration, _ bool) bool { return end < age })
		if ends[end] = true; len(ends) > maxExpiryCounts/2 {
			t.Fatalf("there are %d ages, expected at most half of %d", len(ends), maxExpiryCounts)
		}
	}
}

func newSmallGrantHarness(t testing.TB, maxInstances uint32, edits ...func(*schema.Parameters)) *harness {
	h, grant := newServingHarness(t, edits...), makeGrant("web-*")
	grant.MaxInstances = maxInstances
	h.accept(h.signAsAdmins(&schema.SetGroup{Group: "web", Grant: grant}))
	return h
}
