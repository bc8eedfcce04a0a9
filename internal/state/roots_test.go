package state

import (
	"crypto/x509"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/crypto/pki"
	"github.com/lomafreight/septet/schema"
)

func makeIssueWithTerms(instance string) *schema.Issue {
	issue := makeIssue(instance, "")
	issue.AcceptsTerms = true
	return issue
}

// issueUnsignedLeaf returns the certificate that host h1 gets for issue, with a zero signature.
func (h *harness) issueUnsignedLeaf(issue *schema.Issue) *x509.Certificate {
	h.Helper()
	h.accept(h.sign("h1", issue))
	leaf, err := x509.ParseCertificate(pki.Assemble(h.last.Outcomes[0].TBS, schema.Signature{}))
	h.requireNoError(err)
	return leaf
}

func (h *harness) publishNextRoot(delay time.Duration) {
	h.Helper()
	h.accept(h.signAsAdmins(&schema.RotateRoot{Delay: delay}))
	h.runCeremony()
	h.accept(h.sign("r1", h.makePublication()))
}

// advanceWithRenewals keeps the members certified while the age advances.
func (h *harness) advanceWithRenewals(duration time.Duration) {
	h.advanceAge(duration)
	h.renewMembers()
}

// requireRoots checks the statuses, and that a restored state has the same publication.
func (h *harness) requireRoots(expected string) {
	h.Helper()
	var statuses []string
	for _, root := range h.getView().cluster.getRoots().Bundle.Roots {
		statuses = append(statuses, fmt.Sprint(root.ID, " ", root.Status))
	}
	requireEqual(h, "roots", strings.Join(statuses, ", "), expected)
	requireEqual(h, "CRL count", len(h.getView().Publication().Lists), max(1, len(statuses)-strings.Count(expected, "retired")))
	requireEqual(h, "publication after a restore", formatPublication(h.restoreMachine().View().Publication()), formatPublication(h.getView().Publication()))
	h.requireModelAgrees()
}

func TestRootRotationFollowsTheCertificates(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t)
	epoch, firstIssuer := h.getView().Membership().Epoch, h.issueUnsignedLeaf(makeIssueWithTerms("a")).Issuer.String()
	h.publishNextRoot(0)
	h.refuse(schema.Superseded, "already published", h.sign("r2", &schema.PublishAuthority{}))
	h.refuse(schema.Conflict, "has not finished", h.signAsAdmins(&schema.RotateRoot{}))
	h.advanceWithRenewals(testLifetime * 9 / 10)
	requireEqual(t, "issuer", h.issueUnsignedLeaf(makeIssueWithTerms("a")).Issuer.String(), firstIssuer)
	h.requireRoots("0 active, 1 pending")

	h.advanceWithRenewals(testLifetime / 5)
	h.requireRoots("0 retiring, 1 active")
	root, err := x509.ParseCertificate(h.getView().ListBundledRoots()[1])
	h.requireNoError(err)
	requireEqual(t, "issuer", h.issueUnsignedLeaf(makeIssueWithTerms("a")).Issuer.String(), root.Subject.String())
	h.advanceWithRenewals(testLifetime * 7 / 10)
	h.requireRoots("0 retiring, 1 active")

	h.advanceWithRenewals(testLifetime / 2)
	h.requireRoots("0 retired, 1 active")
	h.runCeremony()
	requireEqual(t, "roots with shares", fmt.Sprint(h.getView().Sharing().Roots), "[1]")
	requireEqual(t, "epoch", h.getView().Membership().Epoch, epoch)
}

func TestHostDoesNotPostponeTheActivationUnderALaterGenesis(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t)
	h.publishNextRoot(0)
	for range 2 {
		h.accept(h.sign("h2", makeIssue("b", "")))
		h.advanceWithRenewals(testLifetime * 3 / 5)
	}
	h.requireRoots("0 retiring, 1 active")
}

func TestHostDoesNotPostponeTheActivationUnderVersion4(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t, useVersion1)
	parameters := *h.getView().Parameters()
	parameters.StateVersion = 4
	h.accept(h.signAsAdmins(&schema.SetParameters{Parameters: parameters}))
	h.publishNextRoot(0)
	for range 2 {
		h.accept(h.sign("h2", makeIssue("b", "")))
		h.advanceWithRenewals(testLifetime * 3 / 5)
	}
	h.requireRoots("0 retiring, 1 active")
}

func TestOutdatedProgramPostponesTheActivation(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t, useVersion1)
	parameters := *h.getView().Parameters()
	parameters.StateVersion = 3
	h.accept(h.signAsAdmins(&schema.SetParameters{Parameters: parameters}))
	h.publishNextRoot(0)
	for range 4 {
		h.accept(h.sign("h2", makeIssue("b", "")))
		entry, err := schema.ParseEntry(h.last.Entries[0])
		h.requireNoError(err)
		requireEqual(t, "terms", entry.(*schema.CertificateEntry).Terms, schema.CertificateTerms{})
		h.accept(h.sign("h1", makeIssueWithTerms("a")))
		h.advanceWithRenewals(testLifetime / 2)
	}
	h.requireRoots("0 active, 1 pending")
	requireEqual(t, "outdated hosts", fmt.Sprint(h.getView().RootRotation().OutdatedHosts), "[h2]")
	h.refuse(schema.Conflict, "is not pending", h.signAsAdmins(&schema.ActivateRoot{Root: 2}))
	h.accept(h.signAsAdmins(&schema.ActivateRoot{Root: 1}))
	h.refuse(schema.Conflict, "upgrade it on host h2", h.sign("h2", makeIssue("b", "")))
}

func TestActivationWaitsForTheDelayAndForLongerLifetimes(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{0, 2 * testLifetime} {
		h := newServingHarness(t)
		h.accept(h.signAsAdmins(&schema.SetParameters{Parameters: schema.DefaultParameters(testLifetime / 4)}))
		h.publishNextRoot(delay)
		h.advanceAge(max(delay, testLifetime) - testLifetime/10)
		h.requireRoots("0 active, 1 pending")
		h.advanceAge(testLifetime / 5)
		h.requireRoots("0 retiring, 1 active")
	}
}

func TestRetireRootEndsARotationAtEachStep(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t)
	h.refuse(schema.Conflict, "is active", h.signAsAdmins(&schema.RetireRoot{}))
	h.refuse(schema.NotFound, "does not exist", h.signAsAdmins(&schema.RetireRoot{Root: 1}))
	h.accept(h.signAsAdmins(&schema.RotateRoot{}))
	h.accept(h.signAsAdmins(&schema.RetireRoot{Root: 1}))
	h.accept(h.signAsAdmins(&schema.RotateRoot{}))
	h.runCeremony()
	publication := h.makePublication()
	h.accept(h.signAsAdmins(&schema.RetireRoot{Root: 2}))
	h.refuse(schema.Superseded, "already published", h.sign("r1", publication))
	h.requireRoots("")

	h.publishNextRoot(0)
	h.accept(h.signAsAdmins(&schema.RetireRoot{Root: 3}))
	h.requireRoots("0 active, 3 retired")
	for id := schema.RootID(4); id <= 11; id++ {
		h.publishNextRoot(0)
		h.accept(h.signAsAdmins(&schema.ActivateRoot{Root: id}))
		h.accept(h.signAsAdmins(&schema.RetireRoot{Root: h.getView().Sharing().Roots[0]}))
	}
	h.requireRoots("4 retired, 5 retired, 6 retired, 7 retired, 8 retired, 9 retired, 10 retired, 11 active")
}

func TestRootOperationsNeedTheAdminsAndStateVersion2(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t, useVersion1)
	for _, operation := range []schema.Operation{
		&schema.RotateRoot{}, &schema.ActivateRoot{}, &schema.RetireRoot{}, &schema.SetExtraRoot{ExtraRoot: schema.ExtraRoot{Name: "a"}}, &schema.SetDistributionPoint{},
	} {
		h.refuse(schema.Unauthorized, "1 admins have signed", h.sign("admin1", operation))
		h.refuse(schema.Conflict, "needs state version 2", h.signAsAdmins(operation))
	}
	h.refuse(schema.Unavailable, "need state version 2", h.sign("h1", makeIssueWithTerms("a")))
}

func TestExtraRootsAreBounded(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t)
	signChange := func(name string, certificate ...byte) *schema.Request {
		return h.signAsAdmins(&schema.SetExtraRoot{ExtraRoot: schema.ExtraRoot{Name: name, Certificate: certificate}})
	}
	h.refuse(schema.NotFound, "does not exist", signChange("ca0"))
	h.refuse(schema.Malformed, "name of the extra root", signChange("a b", 1))
	for i := range schema.MaxExtraRoots {
		h.accept(signChange(fmt.Sprint("ca", i), 1))
	}
	h.refuse(schema.Conflict, "maximum of 8", signChange("other", 1))
	h.accept(signChange("ca0", 2))
	h.accept(signChange("ca1"))
	h.accept(signChange("other", 1))
	h.requireRoots("0 active")
}

func TestCertificateHasTheGrantedSubjectAndTheDistributionPoint(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t)
	h.accept(h.signAsAdmins(&schema.SetOperator{Operator: "ops", Key: h.deriveKey("ops"), Services: []string{"web-*"}}))
	change := &schema.SetGroup{Group: "web", Grant: makeGrant("web-*")}
	change.Grant.Subject.Organization = "a\nb"
	h.refuse(schema.Malformed, "control characters", h.signAsAdmins(change))
	change.Grant.Subject = schema.Subject{Organization: "Loma Freight", OrganizationalUnit: "orders"}
	h.refuse(schema.Unauthorized, "only the admins", h.sign("ops", change))
	h.accept(h.signAsAdmins(change))
	h.accept(h.sign("ops", change))
	for _, url := range []string{"https://a.test", "http://", "http://a.test/", "http://a.test/a b", "http://a.test\n"} {
		h.refuse(schema.Malformed, "distribution point", h.signAsAdmins(&schema.SetDistributionPoint{URL: url}))
	}
	h.accept(h.signAsAdmins(&schema.SetDistributionPoint{URL: "http://a.test:80/crl"}))
	leaf := h.issueUnsignedLeaf(makeIssueWithTerms("a"))
	requireEqual(t, "subject", leaf.Subject.String(), "CN="+leaf.DNSNames[0]+",OU=orders,O=Loma Freight")
	requireEqual(t, "distribution points", fmt.Sprint(leaf.CRLDistributionPoints), "[http://a.test:80/crl/0.crl]")

	h.accept(h.signAsAdmins(&schema.DeleteGroup{Group: "web"}))
	h.refuse(schema.Unauthorized, "only the admins", h.sign("ops", change))
}
