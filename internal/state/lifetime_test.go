package state

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/crypto/pki"
	"github.com/lomafreight/septet/internal/state/nametrie"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
)

// parseLeaf returns the certificate of the first request of the last batch, without a valid signature.
func (h *harness) parseLeaf() *x509.Certificate {
	return testutil.Must(x509.ParseCertificate(pki.Assemble(h.last.Outcomes[0].TBS, schema.Signature{})))
}

func makeServiceIssue(service, instance, address string) *schema.Issue {
	return &schema.Issue{Name: schema.InstanceName{Service: service, Instance: instance}, PublicKeyInfo: testLeafKey, Address: address}
}

func TestLifetimeIsTheLeastOfTheRequestTheGrantAndTheCluster(t *testing.T) {
	t.Parallel()
	h, grant := newServingHarness(t, useSmallSkew), makeGrant("web-*")
	for index, c := range []struct{ requested, limit, expected time.Duration }{
		{0, 0, testLifetime}, {10 * time.Second, 0, 10 * time.Second}, {time.Hour, 0, testLifetime},
		{0, time.Minute, time.Minute}, {90 * time.Second, time.Minute, time.Minute}, {30 * time.Second, time.Minute, 30 * time.Second}, {0, time.Hour, testLifetime},
	} {
		grant.MaxLifetime = c.limit
		h.accept(h.signAsAdmins(&schema.SetGroup{Group: "web", Grant: grant}))
		h.accept(h.signIssueFor(fmt.Sprint("i", index), c.requested))
		leaf := h.requireValidCertificate(h.last.Outcomes[0].TBS, "web-shop.svc.example.test")
		requireEqual(t, fmt.Sprintf("lifetime for %+v", c), leaf.NotAfter.Sub(leaf.NotBefore), c.expected)
		if remaining := leaf.NotAfter.Sub(h.now.Time()); remaining < c.expected*4/5-time.Second {
			t.Errorf("%v remain of a new certificate for %+v", remaining, c)
		}
	}
	h.refuse(schema.Malformed, "at least 10s", h.signIssueFor("a", 9*time.Second))
	h.refuse(schema.Malformed, "whole seconds", h.signIssueFor("a", 10500*time.Millisecond))
	grant.MaxLifetime = time.Second
	h.refuse(schema.Malformed, "max_lifetime", h.signAsAdmins(&schema.SetGroup{Group: "web", Grant: grant}))
	h.requireModelAgrees()
}

func TestLimitedBackdatingMovesOnlyTheStartOfACertificate(t *testing.T) {
	t.Parallel()
	const clusterLifetime = 8 * time.Hour
	makeIssue := func(instance string, lifetime time.Duration) *schema.Issue {
		issue := makeServiceIssue("web-shop", instance, "")
		issue.Lifetime, issue.LimitsBackdating = lifetime, true
		return issue
	}
	for _, c := range []struct{ skew, requested, expectedBackdating, expectedLifetime time.Duration }{
		{time.Minute, time.Hour, time.Minute, time.Hour},
		{5 * time.Minute, time.Hour, 2 * time.Minute, time.Hour},
		{90 * time.Minute, time.Hour, 2 * time.Minute, time.Hour},
		{5 * time.Minute, 24 * time.Hour, 2 * time.Minute, clusterLifetime - 3*time.Minute},
		{5 * time.Minute, 0, 2 * time.Minute, clusterLifetime - 3*time.Minute},
	} {
		h := newServingHarness(t, func(parameters *schema.Parameters) {
			parameters.CertificateLifetime, parameters.MaxClockSkew = clusterLifetime, c.skew
		})
		h.accept(h.sign("h1", makeIssue("a", c.requested)))
		entry := testutil.Must(schema.ParseEntry(h.last.Entries[0])).(*schema.CertificateEntry)
		requireEqual(t, fmt.Sprintf("logged flag for %+v", c), entry.Request.Operation.(*schema.Issue).LimitsBackdating, true)
		requireEqual(t, fmt.Sprintf("start for %+v", c), entry.NotBefore, truncateToSecond(h.now-toMilliseconds(c.expectedBackdating)))
		requireEqual(t, fmt.Sprintf("lifetime for %+v", c), toDuration(entry.NotAfter-entry.NotBefore), c.expectedLifetime)
	}
	h := newServingHarness(t, useVersion4)
	h.refuse(schema.Conflict, "needs state version 5", h.sign("h1", makeIssue("a", 0)))
}

// useSmallSkew allows the shortest lifetime.
func useSmallSkew(parameters *schema.Parameters) {
	parameters.MaxClockSkew = schema.MinCertificateLifetime / 5
}

func TestShortCertificateAndJWTAreValidOnEveryClockThatAcceptsTheirBatch(t *testing.T) {
	t.Parallel()
	h := newJWTHarness(t)
	key := h.addJWTKey(1)
	for _, skew := range []time.Duration{time.Second, 2500 * time.Millisecond, 12300 * time.Millisecond, 24 * time.Second} {
		h.accept(h.signParameters(func(parameters *schema.Parameters) { parameters.MaxClockSkew = skew }))
		for _, request := range []*schema.Request{h.sign("h1", makeIssueJWT(key, "a", "reports")), h.signIssueFor("b", 10*time.Second)} {
			h.accept(request)
			entry := testutil.Must(schema.ParseEntry(h.last.Entries[0])).(*schema.CertificateEntry)
			if entry.NotBefore > h.now-toMilliseconds(skew) || entry.NotAfter < h.now+toMilliseconds(3*skew) {
				t.Errorf("%T with a skew of %v is valid from %d to %d ms after its batch", request.Operation, skew, entry.NotBefore-h.now, entry.NotAfter-h.now)
			}
		}
	}
}

func TestNoCertificateExceedsAGrantBelowTheMinimumLifetime(t *testing.T) {
	t.Parallel()
	h, grant := newServingHarness(t, useVersion4), makeGrant("web-*")
	grant.MaxLifetime, grant.Issuers = time.Minute, []string{"frost", "jwt"}
	h.accept(h.signAsAdmins(&schema.SetGroup{Group: "web", Grant: grant}), h.sign("h1", makeIssue("a", "")))
	key := h.addJWTKey(1)
	const reason = "max_lifetime of group web is 1m0s, expected at least 1m40s"
	h.refuse(schema.Conflict, reason, h.signParameters(useLatestVersion))
	h.accept(h.signParameters(useSmallSkew))
	h.accept(h.signParameters(useLatestVersion))
	h.accept(h.sign("h1", makeIssue("a", "")))

	h.accept(h.signParameters(func(parameters *schema.Parameters) { parameters.MaxClockSkew = testLifetime / 5 }))
	h.refuse(schema.Conflict, reason, h.sign("h1", makeIssue("a", "")))
	h.refuse(schema.Conflict, reason, h.sign("h1", makeIssueJWT(key, "a", "reports")))
	h.refuse(schema.Conflict, reason, h.signAsAdmins(&schema.SetGroup{Group: "web", Grant: grant}))

	h.accept(h.signParameters(func(parameters *schema.Parameters) {
		parameters.CertificateLifetime, parameters.MaxClockSkew = 6*time.Hour, 13*time.Minute
	}))
	h.refuse(schema.Conflict, "a JWT lasts at most", h.sign("h1", makeIssueJWT(key, "a", "reports")))
}

func TestGrantWithoutANamespaceCoversNoneWithOne(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t)
	h.refuse(schema.Unauthorized, "not granted service web-shop.prod", h.sign("h1", makeServiceIssue("web-shop.prod", "a", "")))
	h.accept(h.signAsAdmins(&schema.SetGroup{Group: "web", Grant: makeGrant("*.prod", "b-c.*", "c.*")}))
	h.refuse(schema.Unauthorized, "not granted", h.sign("h1", makeServiceIssue("prod", "a", "")))
	h.refuse(schema.Unauthorized, "not granted", h.sign("h1", makeServiceIssue("web.test", "a", "")))
	h.refuse(schema.Malformed, "reserved", h.sign("h1", makeServiceIssue("c.replica", "c", "10.0.0.1:1")))
	for service, spiffeID := range map[string]string{"web.prod": "/ns/prod/sa/web", "b-c.a": "/ns/a/sa/b-c", "c.a-b": "/ns/a-b/sa/c"} {
		h.accept(h.sign("h1", makeServiceIssue(service, "i", "10.0.0.1:1")))
		leaf := h.requireValidCertificate(h.last.Outcomes[0].TBS, "i."+service+".ns.example.test")
		requireEqual(t, "names", fmt.Sprint(leaf.DNSNames, leaf.URIs), fmt.Sprintf("[%[1]s.ns.example.test i.%[1]s.ns.example.test] [spiffe://example.test%s]", service, spiffeID))
		h.requireAddresses(service, "10.0.0.1:1")
	}
	h.requireAddresses("web")
	h.requireModelAgrees()
}

func TestLongestNamespacedServiceWorks(t *testing.T) {
	t.Parallel()
	label := strings.Repeat("x", schema.MaxLabelLength)
	checkLongestService(newServingHarness(t, useVersion4), label, fmt.Sprintf("[{2.5.4.11 %s} {2.5.4.11 %[1]s.}]", label))
	checkLongestService(newServingHarness(t), label, fmt.Sprintf("[{2.5.4.46 %s.%[1]s}]", label))
}

func checkLongestService(h *harness, label, expectedSubject string) {
	service := label + "." + label
	grant := makeGrant(service)
	grant.Networks = append(grant.Networks, "fd00::/8")
	h.accept(h.signAsAdmins(&schema.SetGroup{Group: "web", Grant: grant}))
	signIssue := func(instance, address string) *schema.Request {
		issue := makeServiceIssue(service, instance, address)
		issue.AcceptsTerms = true
		return h.sign("h1", issue)
	}
	requests := []*schema.Request{signIssue(label, "[fd00::1]:1")}
	for index := range nametrie.SampleSize {
		requests = append(requests, signIssue(fmt.Sprint("i", index), "10.0.0.1:1"))
	}
	h.accept(requests...)
	requireEqual(h, "subject attributes", fmt.Sprint(h.parseLeaf().Subject.Names), expectedSubject)
	requireEqual(h, "dual-stack services", len(nametrie.ListEndpoints(h.getView().Names(), nametrie.DualStackService)), 1)
	h.accept(h.sign("h1", &schema.Release{Name: schema.InstanceName{Service: service, Instance: label}}))
	h.follower = h.restoreMachine()
	h.requireModelAgrees()
}

func TestInstanceWithoutAValidDNSNameIsRefused(t *testing.T) {
	label := strings.Repeat("x", schema.MaxLabelLength)
	name := schema.InstanceName{Service: label + "." + label, Instance: label}
	for domainLength, isRefused := range map[int]bool{58: false, 59: true} {
		tx := &transaction{base: &View{origin: &origin{genesis: &schema.Genesis{Domain: label[:domainLength]}}}}
		requireEqual(t, fmt.Sprint("refusal with a domain of length ", domainLength), tx.checkNameLength(name) != nil, isRefused)
	}
}

func TestNamespacesLifetimesAndP521NeedStateVersion4(t *testing.T) {
	t.Parallel()
	version3, h := newServingHarness(t, useVersion3), newServingHarness(t, useSmallSkew)
	capped, p521, short := makeGrant("web-*"), makeIssue("a", ""), makeIssue("b", "")
	capped.MaxLifetime, short.Lifetime = time.Minute, time.Minute
	p521.PublicKeyInfo = testutil.Must(x509.MarshalPKIXPublicKey(testutil.Must(ecdsa.GenerateKey(elliptic.P521(), rand.Reader)).Public()))
	for _, operation := range []schema.Operation{
		&schema.SetGroup{Group: "capped", Grant: capped}, &schema.SetGroup{Group: "web", Grant: makeGrant("web-*", "*.prod")},
		&schema.SetOperator{Operator: "o", Key: h.deriveKey("o"), Services: []string{"*.*"}},
	} {
		version3.refuse(schema.Conflict, "state version 4", version3.signAsAdmins(operation))
		h.accept(h.signAsAdmins(operation))
	}
	version3.accept(version3.signAsAdmins(&schema.SetGroup{Group: "web", Grant: makeGrant("*")}))
	for _, operation := range []schema.Operation{p521, short, &schema.Register{Name: makeName("c"), Address: "10.0.0.1:1", Options: &schema.EndpointOptions{Labels: schema.Labels{Tags: []string{"a"}}}},
		makeServiceIssue("web.prod", "a", ""), &schema.Deregister{Name: schema.InstanceName{Service: "web.prod", Instance: "a"}}} {
		version3.refuse(schema.Conflict, "state version 4", version3.sign("h1", operation))
		h.accept(h.sign("h1", operation))
	}
}
