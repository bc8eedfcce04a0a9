package history

import (
	"errors"
	"fmt"
	"strings"
	"testing"
)

// An rsaHistory is a host of one group, a certified RSA root, the entries of changes, and then a certificate.
type rsaHistory struct {
	grant       grant
	changes     []entry
	certificate entry
}

func newRSAHistory() *rsaHistory {
	return &rsaHistory{
		grant: grant{networks: []string{"10.0.0.0/8"}, issuers: []string{"rsa"}, dnsSuffixes: []string{"example.test"}, certifiesAddresses: true},
		certificate: entry{tag: tagCertificate, rsa: rsaIssuer{2, "name", "key ID", "modulus"},
			request: &request{tag: tagIssue, usesRSA: true, extraNames: []string{"10.1.0.7", "a.shop.example.test"}}},
	}
}

func (h *rsaHistory) checkEntries() (err error) {
	entries := []entry{{tag: tagRoot}, {tag: tagChange, request: &request{tag: tagSetGroup, grant: h.grant}}}
	for _, r := range []*request{
		{tag: tagAddRSARoot, rsa: rsaIssuer{modulus: "modulus"}}, {tag: tagEnroll},
		{tag: tagCertifyRSARoot, rsa: rsaIssuer{id: 2, name: "name", keyID: "key ID"}, permitted: []string{"10.1.0.0/16", "shop.example.test"}},
	} {
		entries = append(entries, entry{tag: tagChange, request: r})
	}
	s := slot{entries: append(append(entries, h.changes...), h.certificate)}
	for index, e := range s.entries {
		if e.request != nil {
			e.request.index, s.requests = int64(index), append(s.requests, e.request)
		}
	}
	return errors.Join(rootModel{}.applySlot(s, nil), newNameModel(genesis{domain: "septet.example.test"}).applySlot(s, 5))
}

// addSuccessor activates root 2, and then root 6, which a request with certifyTag puts in use.
func (h *rsaHistory) addSuccessor(certifyTag uint64) {
	for _, r := range []*request{
		{tag: tagActivateRSARoot, rsa: rsaIssuer{id: 2}}, {tag: tagAddRSARoot},
		{tag: certifyTag, rsa: rsaIssuer{id: 6, name: "successor"}}, {tag: tagActivateRSARoot, rsa: rsaIssuer{id: 6}},
	} {
		h.changes = append(h.changes, entry{tag: tagChange, request: r})
	}
}

func TestIssuerAndExtraNamesStayWithinTheGrantAndTheRoot(t *testing.T) {
	addChange := func(r request) func(*rsaHistory) {
		return func(h *rsaHistory) { h.changes = []entry{{tag: tagChange, request: &r}} }
	}
	setName := func(name string) func(*rsaHistory) {
		return func(h *rsaHistory) { h.certificate.request.extraNames = []string{name} }
	}
	for index, test := range []struct {
		edit     func(*rsaHistory)
		expected string
	}{
		{func(*rsaHistory) {}, "<nil>"},
		{func(h *rsaHistory) { h.grant.issuers = nil }, "has the issuer rsa, and its author is granted"},
		{func(h *rsaHistory) { h.certificate.request.usesRSA = false }, "has the issuer frost, and its author is granted"},
		{func(h *rsaHistory) { h.grant.certifiesAddresses = false }, "10.1.0.7, and its author is granted"},
		{addChange(request{tag: tagDeleteGroup}), "its author is granted"},
		{setName("192.0.2.1"), "192.0.2.1, and its author is granted"},
		{setName("anexample.test"), "anexample.test, and its author is granted"},
		{setName("web.svc.septet.example.test"), "in the domain"},
		{setName("10.2.0.1"), "its root permits"},
		{setName("bank.example.test"), "its root permits"},
		{func(h *rsaHistory) { h.certificate.rsa = rsaIssuer{} }, "another kind of root"},
		{func(h *rsaHistory) { h.certificate.rsa.modulus = "other" }, "RSA root 2, which is retired or is not certified"},
		{addChange(request{tag: tagRetireRSARoot, rsa: rsaIssuer{id: 2}}), "RSA root 2, which is retired"},
		{addChange(request{tag: tagReplaceRoot}), "RSA root 2, which is retired"},
		{addChange(request{tag: tagRetireRoot, root: 2}), "<nil>"},
		{addChange(request{tag: tagCertifyRSARoot, rsa: rsaIssuer{id: 2}}), "has a certificate"},
		{func(h *rsaHistory) { h.addSuccessor(tagCertifyRSARoot) }, "RSA root 2, which another root has superseded"},
		{func(h *rsaHistory) { h.addSuccessor(tagEnableJWTKey) }, "<nil>"},
		{func(h *rsaHistory) {
			h.changes = []entry{{tag: tagRecovery, recovery: &recoveryPlan{replacesRoot: true}}}
		}, "RSA root 2, which is retired"},
	} {
		h := newRSAHistory()
		if test.edit(h); !strings.Contains(fmt.Sprint(h.checkEntries()), test.expected) {
			t.Errorf("case %d has the error %v, expected %q", index, h.checkEntries(), test.expected)
		}
	}
}
