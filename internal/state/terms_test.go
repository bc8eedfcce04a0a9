package state

import (
	"fmt"
	"strings"
	"testing"

	"github.com/lomafreight/septet/schema"
)

func TestSubjectHasOnlyTheGrantedOrganizationalUnit(t *testing.T) {
	t.Parallel()
	h, label := newServingHarness(t), strings.Repeat("x", schema.MaxLabelLength)
	grant := makeGrant("*", schema.AliasPrefix+label)
	grant.Subject.OrganizationalUnit = "granted"
	h.accept(h.signAsAdmins(&schema.SetGroup{Group: "web", Grant: grant}))
	requireSubject := func(issue *schema.Issue, hasCommonName bool) {
		t.Helper()
		issue.AcceptsTerms = true
		subject := h.issueUnsignedLeaf(issue).Subject
		requireEqual(t, "the units of "+issue.Name.Service, fmt.Sprint(subject.OrganizationalUnit), "[granted]")
		requireEqual(t, "the presence of a common name for "+issue.Name.Service, subject.CommonName != "", hasCommonName)
		if last := subject.Names[len(subject.Names)-1]; !hasCommonName {
			requireEqual(t, "the last attribute", fmt.Sprint(last.Type, " ", last.Value), "2.5.4.46 "+issue.Name.Service)
		}
	}
	for length := 40; length <= len(label); length++ {
		for _, service := range []string{label[:length], label[:length] + ".dba"} {
			requireSubject(makeServiceIssue(service, "a", ""), len(schema.ServiceDNSName(h.genesis.Domain, service)) <= 64)
		}
	}
	aliased := makeServiceIssue("dba", "a", "")
	aliased.Options = &schema.EndpointOptions{Aliases: []string{label}, IsAliasSubject: true}
	requireSubject(aliased, false)
	h.requireModelAgrees()
}

func TestRequestCannotOmitTheTermsOfItsCertificate(t *testing.T) {
	t.Parallel()
	grant := makeGrant("web-*")
	grant.Subject.OrganizationalUnit = "contractors"
	for _, change := range []schema.Operation{&schema.SetGroup{Group: "web", Grant: grant}, &schema.SetDistributionPoint{URL: "http://a.test"}} {
		h := newServingHarness(t, useVersion4)
		h.accept(h.signAsAdmins(change))
		request := h.sign("h1", makeIssue("a", ""))
		requireEqual(t, "the refusal of the dry run in version 4", h.getView().Check(&h.verify(request)[0]) != nil, true)
		h.accept(request) // A logged one must replay.
		h.accept(h.signParameters(useLatestVersion))
		h.refuse(schema.Conflict, "does not accept terms", h.sign("h1", makeIssue("a", "")))
		h.accept(h.sign("h1", makeIssueWithTerms("a")))
	}
	h := newServingHarness(t)
	h.refuse(schema.Conflict, "does not accept terms", h.sign("h1", makeServiceIssue("web-"+strings.Repeat("x", 50), "a", "")))
}
