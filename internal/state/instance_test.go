package state

import (
	"crypto/x509"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/crypto/pki"
	"github.com/lomafreight/septet/schema"
)

func (h *harness) parseRoot() *x509.Certificate {
	root, err := x509.ParseCertificate(h.getView().Membership().Authority.RootCertificate)
	h.requireNoError(err)
	return root
}

func (h *harness) requireValidCertificate(tbs []byte, dnsName string) *x509.Certificate {
	h.Helper()
	certificate, err := x509.ParseCertificate(pki.Assemble(tbs, h.signWithCAKey(0, tbs)))
	h.requireNoError(err)
	roots := x509.NewCertPool()
	roots.AddCert(h.parseRoot())
	_, err = certificate.Verify(x509.VerifyOptions{Roots: roots, DNSName: dnsName, CurrentTime: h.now.Time()})
	h.requireNoError(err)
	return certificate
}

func TestIssueLogsCertificateAndRegisters(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t)
	index := h.accept(h.sign("h1", makeIssue("a", "10.0.0.1:80")))
	certificate := h.requireValidCertificate(h.last.Outcomes[0].TBS, "a.web-shop.svc.example.test")
	requireEqual(t, "serial number", certificate.SerialNumber.Int64(), index)
	requireEqual(t, "lifetime", certificate.NotAfter.Sub(certificate.NotBefore), testLifetime)
	h.requireAddresses("web-shop", "10.0.0.1:80")
	status, _ := h.getView().FindInstance(makeName("a"))
	requireEqual(t, "status", status, InstanceStatus{"h1", schema.TimestampOf(certificate.NotAfter), testLifetime, certificate.SerialNumber.Int64()})
}

func TestRenewalExtendsLeaseWithoutTouchingNames(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t)
	h.accept(h.sign("h1", makeIssue("a", "10.0.0.1:80")))
	for _, address := range []string{"10.0.0.1:80", "", "10.0.0.1:80"} {
		h.advanceAge(testLifetime / 2)
		names := h.getView().Names()
		h.accept(h.sign("h1", makeIssue("a", address)))
		requireEqual(t, "root node of the name trie", h.getView().Names(), names)
	}
}

func TestInstanceBelongsToOneHostUntilLeaseLapses(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t)
	h.accept(h.sign("h1", makeIssue("a", "10.0.0.1:80")))
	h.advanceAge(testLifetime)
	h.refuse(schema.Conflict, "belongs to host h1", h.sign("h2", makeIssue("a", "")))
	h.refuse(schema.Conflict, "belongs to host h1", h.sign("h2", &schema.Deregister{Name: makeName("a")}))
	h.requireAddresses("web-shop", "10.0.0.1:80")
	h.advanceAge(time.Millisecond)
	h.requireAddresses("web-shop")
	h.accept(h.sign("h2", makeIssue("a", "10.0.0.2:80")))
}

func TestRetryReturnsOriginalIndexUntilExpiry(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t)
	requests := []*schema.Request{h.sign("h1", makeIssue("a", "")), h.sign("h1", makeIssue("a", "")), h.signAsAdmins(h.makeToken("other", "web", 1))}
	first := h.accept(requests...)
	h.advanceAge(schema.MaxValidity)
	for i, outcome := range h.execute(requests...) {
		index, found := h.getView().FindRequest(&h.verify(requests[i])[0])
		if !outcome.Duplicate || outcome.Index != first+int64(i) || !found || index != outcome.Index {
			t.Errorf("retry %d has outcome %+v and lookup %d, expected a duplicate of %d", i, outcome, index, first+int64(i))
		}
	}
	h.advanceAge(time.Millisecond)
	for _, request := range requests {
		h.refuse(schema.Expired, "expired", request)
	}
}

func TestDelayedRegisterNeverUndoesDeregister(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t)
	delayed := h.sign("h1", &schema.Register{Name: makeName("a"), Address: "10.0.0.1:80"})
	h.accept(h.sign("h1", &schema.Deregister{Name: makeName("a")}))
	h.advanceAge(schema.MaxValidity)
	h.refuse(schema.Superseded, "instance web-shop/a", delayed)
	h.advanceAge(time.Millisecond)
	requireEqual(t, "tombstone count", h.getView().records.Subtree(kindInstance.prefix()).Len(), 0)
	h.refuse(schema.Expired, "expired", delayed)
}

func TestHostRequestsAreBoundedByGrant(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t)
	grant := makeGrant("web-*")
	grant.MaxInstances, grant.OperationsPerMinute = 1, 3
	h.accept(h.signAsAdmins(&schema.SetGroup{Group: "web", Grant: grant}))
	h.refuse(schema.Unauthorized, "not the key of an enrolled host", h.sign("token", makeIssue("a", "")))
	h.refuse(schema.Unauthorized, "not granted service db", h.sign("h1", &schema.Deregister{Name: schema.InstanceName{Service: "db", Instance: "a"}}))
	h.refuse(schema.Unauthorized, "not granted address", h.sign("h1", makeIssue("a", "192.168.0.1:80")))
	h.refuse(schema.Unauthorized, "approvals", h.sign("h1", makeIssue("a", ""), "h2"))
	h.accept(h.sign("h1", makeIssue("a", "10.0.0.1:80")))
	h.refuse(schema.Conflict, "holds 1 instances", h.sign("h1", makeIssue("b", "")))

	h.accept(h.sign("h1", makeIssue("a", "")), h.sign("h1", makeIssue("a", "")))
	limited := h.sign("h1", makeIssue("a", ""))
	h.advanceAge(h.refuse(schema.Overloaded, "3 operations per minute", limited))
	h.accept(limited)

	h.advanceAge(testLifetime + time.Second)
	h.accept(h.sign("h1", makeIssue("b", "10.0.0.1:80")), h.signAsAdmins(&schema.DeleteGroup{Group: "web"}))
	h.refuse(schema.Unauthorized, "deleted", h.sign("h1", makeIssue("b", "")))
	h.accept(h.sign("h1", &schema.Deregister{Name: makeName("b")}))
	h.requireAddresses("web-shop")
}

func TestInvalidRequestsAreRefused(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t)
	h.refuse(schema.Malformed, "is reserved", h.sign("h1", &schema.Register{Name: schema.InstanceName{Service: "r1.replica", Instance: "r1"}, Address: "10.0.0.1:80"}))
	h.refuse(schema.Malformed, "not IP:port", h.sign("h1", makeIssue("a", "host:80")))
	h.refuse(schema.Malformed, "SubjectPublicKeyInfo", h.sign("h1", &schema.Issue{Name: makeName("a")}))
	h.refuse(schema.Malformed, "prime order", h.sign("h1", &schema.RotateHostKey{}))
	h.refuse(schema.Malformed, "pattern", h.signAsAdmins(&schema.SetGroup{Group: "g", Grant: makeGrant("a*b")}))
	h.refuse(schema.Malformed, "0 uses", h.signAsAdmins(h.makeToken("other", "web", 0)))

	forged := h.sign("h1", makeIssue("a", ""))
	forged.Sequence++
	h.refuse(schema.Unauthorized, "signature", forged)
	h.refuse(schema.Unavailable, "expected at most 1h", h.signWithKey(h.deriveKey("h1"), 2*time.Hour, makeIssue("a", "")))

	h.sequence = schema.NextSequence(0, 1<<30)
	refusal := h.execute(h.sign("h1", makeIssue("a", "")))[0].Refusal
	requireEqual(t, "code for a future log size", refusal.Code, schema.Unavailable)
}

func TestEnrolment(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t)
	h.accept(h.signAsAdmins(h.makeToken("once", "web", 1)), h.signAsAdmins(h.makeToken("revoked", "web", 1)))
	h.refuse(schema.Unauthorized, "approval", h.sign("once", &schema.Enroll{Host: "h3", Datacenter: "west", HostKey: h.deriveKey("h3")}))
	h.refuse(schema.Conflict, "another key", h.signEnroll("once", "h1", "h3"))
	h.refuse(schema.Conflict, "already registered", h.signEnroll("once", "h3", "r1"))
	h.accept(h.signEnroll("once", "h3", "h3"))
	h.refuse(schema.Unauthorized, "no uses left", h.signEnroll("once", "h4", "h4"))
	h.refuse(schema.Conflict, "already enrolled as host h3", h.signEnroll("once", "h4", "h3"))

	h.accept(h.signAsAdmins(&schema.RevokeToken{TokenKey: h.deriveKey("revoked")}))
	h.refuse(schema.Unauthorized, "revoked", h.signEnroll("revoked", "h4", "h4"))
	h.refuse(schema.Conflict, "already exists", h.signAsAdmins(h.makeToken("revoked", "web", 1)))
	h.advanceAge(time.Minute + time.Second)
	h.refuse(schema.Unauthorized, "expired", h.signEnroll("token", "h4", "h4"))
	h.accept(h.signEnroll("once", "h3", "h3")) // repeats an enrolment whose reply was lost
}

func TestHostKeyRotationKeepsInstances(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t)
	h.accept(h.sign("h1", makeIssue("a", "")), h.sign("h1", &schema.RotateHostKey{NewKey: h.deriveKey("new")}, "new"))
	h.refuse(schema.Unauthorized, "retired", h.sign("h1", makeIssue("a", "")))
	h.refuse(schema.Conflict, "retired", h.sign("new", &schema.RotateHostKey{NewKey: h.deriveKey("h1")}, "h1"))
	h.accept(h.sign("new", makeIssue("a", "")))
	for label, expected := range map[string]bool{"h1": false, "new": true, "token": false, "admin3": true, "r2": true, "unknown": false} {
		requireEqual(t, "permission to read names of "+label, h.getView().MayReadNames(h.deriveKey(label)), expected)
	}
}

func TestOperatorScope(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t)
	h.accept(h.sign("h1", makeIssue("a", "")), h.signAsAdmins(&schema.SetOperator{Operator: "dba", Key: h.deriveKey("dba"), Services: []string{"db-*", "web-shop-x"}}))
	for _, operation := range []schema.Operation{
		&schema.SetGroup{Group: "db", Grant: makeGrant("db*")},
		&schema.SetGroup{Group: "web", Grant: makeGrant("db-a")},
		&schema.DeleteGroup{Group: "web"},
		h.makeToken("other", "web", 1),
		&schema.RevokeToken{TokenKey: h.deriveKey("token")},
		&schema.RevokeCertificate{Name: makeName("a")},
		&schema.RevokeInstance{Name: makeName("a")},
		&schema.RevokeHost{Host: "h1"},
	} {
		h.refuse(schema.Unauthorized, "outside the operator's scope", h.sign("dba", operation))
	}
	h.refuse(schema.Unauthorized, "not the key of an admin", h.sign("dba", &schema.RefreshShares{}))

	delayed := h.sign("dba", &schema.SetGroup{Group: "db", Grant: makeGrant("db-*")})
	h.accept(h.sign("dba", &schema.SetGroup{Group: "db", Grant: makeGrant("db-a*")}))
	h.accept(h.sign("dba", &schema.DeleteGroup{Group: "db"}))
	h.refuse(schema.Superseded, "group db", delayed)
	h.accept(h.signAsAdmins(&schema.SetOperator{Operator: "dba"}))
	h.refuse(schema.Unauthorized, "retired", h.sign("dba", &schema.SetGroup{Group: "db", Grant: makeGrant("db-*")}))
}
