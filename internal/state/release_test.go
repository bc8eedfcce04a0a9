package state

import (
	"fmt"
	"testing"
	"time"

	"github.com/lomafreight/septet/schema"
)

func makeRelease(instance string) *schema.Release { return &schema.Release{Name: makeName(instance)} }

func TestReleasedInstanceMovesAndFreesTheQuota(t *testing.T) {
	t.Parallel()
	h, grant := newServingHarness(t), makeGrant("web-*")
	grant.MaxInstances = 1
	h.accept(h.signAsAdmins(&schema.SetGroup{Group: "web", Grant: grant}), h.sign("h1", makeIssue("a", "10.0.0.1:80")))
	h.refuse(schema.Conflict, "belongs to host h1", h.sign("h2", makeRelease("a")))
	release, withheldRenewal := h.sign("h1", makeRelease("a")), h.sign("h1", makeIssue("a", ""))
	h.accept(release)
	h.requireAddresses("web-shop")
	h.requireRevoked()
	h.refuse(schema.Superseded, "sequence", withheldRenewal)
	h.accept(h.sign("h1", makeIssue("b", "")), h.sign("h2", makeIssue("a", "10.0.0.2:80")))
	requireEqual(t, "a retried release is a duplicate", h.execute(release)[0].Duplicate, true)
	h.requireAddresses("web-shop", "10.0.0.2:80")
}

func TestReleasedCertificatesStayRevocable(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]func(first, second int64) (schema.Operation, []int64){
		"first host": func(first, _ int64) (schema.Operation, []int64) {
			return &schema.RevokeHost{Host: "h1"}, []int64{first}
		},
		"second host": func(_, second int64) (schema.Operation, []int64) {
			return &schema.RevokeHost{Host: "h2"}, []int64{second}
		},
		"certificate": func(first, _ int64) (schema.Operation, []int64) {
			return &schema.RevokeCertificate{Name: makeName("a"), Index: first}, []int64{first}
		},
	} {
		for _, isHeld := range []bool{false, true} {
			t.Run(fmt.Sprint(name, "/isHeld=", isHeld), func(t *testing.T) {
				h := newServingHarness(t, func(p *schema.Parameters) { *p = schema.DefaultParameters(6 * time.Hour) })
				first := h.accept(h.sign("h1", makeIssue("a", "")))
				h.accept(h.sign("h1", makeRelease("a")))
				second := h.accept(h.sign("h2", makeIssue("a", "")))
				if !isHeld {
					h.accept(h.signAsAdmins(makeRelease("a")))
				}
				h.skipAge(2 * schema.MaxValidity)
				revocation, expected := test(first, second)
				h.accept(h.signAsAdmins(revocation))
				h.requireRevoked(expected...)
				h.accept(h.signAsAdmins(&schema.RevokeInstance{Name: makeName("a")}))
				h.requireRevoked(first, second)
			})
		}
	}
}

func TestReleasesDoNotLiftTheBoundOnCertificates(t *testing.T) {
	t.Parallel()
	const instanceCount = minAllowance / allowancePerInstance
	for version, allowance := range map[uint16]int{3: minAllowance / 2, 4: minAllowance} {
		h := newSmallGrantHarness(t, instanceCount, func(p *schema.Parameters) { p.StateVersion = version })
		for round := range allowance / instanceCount {
			var issues, releases []*schema.Request
			for index := range instanceCount {
				issues = append(issues, h.sign("h1", makeIssue(fmt.Sprint("i", round, "-", index), "")))
			}
			h.accept(issues...)
			for index := range instanceCount {
				releases = append(releases, h.sign("h1", makeRelease(fmt.Sprint("i", round, "-", index))))
			}
			h.accept(releases...)
		}
		h.accept(h.sign("h1", makeIssue("last", "")))
		h.refuse(schema.QuotaExceeded, fmt.Sprintf("the %d further ones", allowance), h.sign("h1", makeRelease("last")))
	}
}

func TestOperatorRemovesAnInstanceWithoutBlockingIt(t *testing.T) {
	t.Parallel()
	for _, removal := range []schema.Operation{&schema.Deregister{Name: makeName("a")}, makeRelease("a")} {
		h := newServingHarness(t)
		h.setOperator("inside", "web-*")
		h.setOperator("outside", "billing")
		h.refuse(schema.NotFound, "no host holds", h.sign("inside", removal))
		withheld := h.sign("inside", removal)
		h.accept(h.sign("h1", makeIssue("a", "10.0.0.1:80")))
		h.refuse(schema.Superseded, "sequence", withheld)
		h.refuse(schema.Unauthorized, "scope", h.sign("outside", removal))
		h.refuse(schema.Unauthorized, "1 admins have signed", h.sign("admin1", removal))
		h.accept(h.sign("inside", removal))
		h.requireAddresses("web-shop")
		h.accept(h.sign("h1", makeIssue("a", "10.0.0.1:80")))
		h.requireAddresses("web-shop", "10.0.0.1:80")
	}
}

func TestVersion1RefusesReleasesAndOperatorRemovals(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t, useVersion1)
	h.accept(h.sign("h1", makeIssue("a", "10.0.0.1:80")))
	h.refuse(schema.Conflict, "state version 2", h.sign("h1", makeRelease("a")))
	h.refuse(schema.Unauthorized, "an enrolled host", h.signAsAdmins(&schema.Deregister{Name: makeName("a")}))
}

func TestHolderReleasesARevokedInstance(t *testing.T) {
	t.Parallel()
	revokeFirstCertificate := func(h *harness) (first, second int64) {
		grant := makeGrant("web-*")
		grant.MaxInstances = 1
		h.accept(h.signAsAdmins(&schema.SetGroup{Group: "web", Grant: grant}))
		first = h.accept(h.sign("h1", makeIssue("a", "10.0.0.1:80")))
		second = h.accept(h.sign("h1", makeIssue("a", "10.0.0.1:80")))
		h.accept(h.signAsAdmins(&schema.RevokeCertificate{Name: makeName("a"), Index: first}))
		return first, second
	}
	h := newServingHarness(t, useVersion2)
	revokeFirstCertificate(h)
	h.refuse(schema.Unauthorized, "is revoked", h.sign("h1", makeRelease("a")))

	h = newServingHarness(t)
	first, second := revokeFirstCertificate(h)
	h.refuse(schema.Unauthorized, "is revoked", h.sign("h2", makeRelease("a")))
	h.accept(h.sign("h1", &schema.Deregister{Name: makeName("a")}))
	h.accept(h.sign("h1", makeRelease("a")))
	h.refuse(schema.Unauthorized, "is revoked", h.sign("h1", makeIssue("a", "")))
	h.accept(h.sign("h1", makeIssue("b", "")))
	h.accept(h.signAsAdmins(&schema.RevokeInstance{Name: makeName("a")}))
	h.requireRevoked(first, second)
}

func TestReleasedCertificatesSharePagesAndStayRevocable(t *testing.T) {
	t.Parallel()
	const jobCount = 2*certificatesPerPage + 3
	h := newServingHarness(t)
	var indexes []int64
	for number := range jobCount {
		instance := fmt.Sprint("job-", number)
		indexes = append(indexes, h.accept(h.sign("h1", makeIssue(instance, ""))))
		h.accept(h.sign("h1", makeRelease(instance)))
	}
	requireEqual(t, "number of pages", h.getView().records.Count(kindCertificatePage.prefix()), 3)
	h.machine = h.restoreMachine()
	h.accept(h.signAsAdmins(&schema.RevokeHost{Host: "h1"}))
	h.requireRevoked(indexes...)
	h.advanceAge(testLifetime + time.Second)
	requireEqual(t, "number of pages after the lifetime", h.getView().records.Count(kindCertificatePage.prefix()), 0)
}

func TestSharedPageOutlivesItsFirstCertificate(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t)
	h.advanceAge(time.Second)
	h.accept(h.sign("h1", makeIssue("a", "")))
	h.accept(h.sign("h1", makeRelease("a")))
	h.advanceAge(2 * time.Second)
	second := h.accept(h.sign("h1", makeIssue("b", "")))
	h.accept(h.sign("h1", makeRelease("b")))
	requireEqual(t, "number of pages", h.getView().records.Count(kindCertificatePage.prefix()), 1)
	h.advanceAge(testLifetime - time.Second)
	h.accept(h.signAsAdmins(&schema.RevokeHost{Host: "h1"}))
	h.requireRevoked(second)
}

// The pages of an instance outlast its tombstone if the lifetime has been lowered, so a host can release their certificates twice.
func TestSecondReleaseOfACertificateOverwritesNoSharedPage(t *testing.T) {
	t.Parallel()
	const pagedCount = certificatesPerPage - unchargedCertificates
	h := newServingHarness(t, func(p *schema.Parameters) { *p = schema.DefaultParameters(24 * time.Hour) })
	var indexes []int64
	for range certificatesPerPage + 1 {
		indexes = append(indexes, h.accept(h.sign("h1", makeIssue("a", ""))))
	}
	for number := range 2 * unchargedCertificates {
		indexes = append(indexes, h.accept(h.sign("h2", makeIssue(fmt.Sprint("job-", number), ""))))
	}
	h.accept(h.signAsAdmins(&schema.RevokeHost{Host: "h1"}))
	parameters := *h.getView().Parameters()
	parameters.CertificateLifetime = time.Hour
	h.accept(h.signAsAdmins(&schema.SetParameters{Parameters: parameters}))
	for round := range 2 {
		h.accept(h.sign("h2", &schema.Register{Name: makeName("a"), Address: "10.0.0.2:80"}))
		h.accept(h.sign("h2", makeRelease("a")))
		for number := range certificatesPerPage - pagedCount {
			h.accept(h.sign("h2", makeRelease(fmt.Sprint("job-", round*unchargedCertificates+number))))
		}
		h.skipAge(parameters.CertificateLifetime + schema.MaxValidity)
	}
	h.accept(h.signAsAdmins(&schema.RevokeHost{Host: "h2"}))
	h.requireRevoked(indexes...)
}

func TestReleasedCertificateStaysRevocableAfterAShorterLease(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t, func(parameters *schema.Parameters) { *parameters = schema.DefaultParameters(3 * time.Hour) })
	index := h.accept(h.sign("h1", makeIssue("a", "")))
	h.accept(h.sign("h1", makeRelease("a")))
	h.setLifetime(10 * time.Minute)
	h.accept(h.sign("h2", &schema.Register{Name: makeName("a"), Address: otherAddress}))
	h.advanceWithRenewals(11 * time.Minute)
	h.requireAddresses("web-shop")
	h.advanceWithRenewals(90 * time.Minute)
	h.accept(h.sign("h2", makeIssue("a", "")))
	h.accept(h.signAsAdmins(&schema.RevokeHost{Host: "h2"}))
	requireEqual(t, "revocations by that of the later holder", h.countRecordsOfKinds(kindRevocation), 1)
	h.accept(h.signAsAdmins(&schema.RevokeCertificate{Name: makeName("a"), Index: index}))
	h.requireModelAgrees()
}
