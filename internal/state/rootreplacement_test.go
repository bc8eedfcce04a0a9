package state

import (
	"crypto/x509"
	"fmt"
	"testing"

	"github.com/lomafreight/septet/schema"
)

func (h *harness) replaceRoot() {
	h.Helper()
	h.accept(h.signAsAdmins(&schema.ReplaceRoot{}))
	h.resume()
}

func TestReplacedRootHasTheSameKeyAnotherNameAndAnEmptyList(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t)
	earlier, sharing := h.issueUnsignedLeaf(makeIssueWithTerms("a")), h.getView().Sharing()
	h.accept(h.signAsAdmins(&schema.RevokeInstance{Name: makeName("a")}))
	h.refuse(schema.Unauthorized, "1 admins have signed", h.sign("admin1", &schema.ReplaceRoot{}))
	h.accept(h.signAsAdmins(&schema.ReplaceRoot{}))
	requireEqual(t, "publication before the new root", h.restoreMachine().View().Publication(), nil)
	requireEqual(t, "a root is trusted", h.getView().IsRootTrusted(0) || h.getView().IsRootTrusted(1) || h.getView().ListBundledRoots() == nil, false)
	for _, request := range []*schema.Request{h.sign("h1", makeIssueWithTerms("b")), h.signRenewals(MaxStateVersion)[0], h.signAsAdmins(&schema.RotateRoot{})} {
		h.refuse(schema.Unavailable, "every root is retired", request)
	}
	h.resume()
	root, err := x509.ParseCertificate(h.requirePublishedRoots("0 retired, 1 active").Roots[1].Certificate)
	h.requireNoError(err)
	h.requireNoError(root.CheckSignatureFrom(root))
	requireEqual(t, "key", string(root.RawSubjectPublicKeyInfo), string(h.parseRoot().RawSubjectPublicKeyInfo))
	requireEqual(t, "earlier certificate names the new root", earlier.Issuer.String() == root.Subject.String(), false)
	requireEqual(t, "issuer", h.issueUnsignedLeaf(makeIssueWithTerms("b")).Issuer.String(), root.Subject.String())
	requireEqual(t, "sharing is unchanged, without a ceremony", h.getView().Sharing() == sharing && h.getView().Ceremony() == nil, true)
	h.requireRevoked()
}

func TestReplacementTakesTheNewestUnretiredKeyAndErasesTheOther(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		prepare      func(*harness)
		expectedKeys string
	}{
		"a key that is being generated": {func(h *harness) { h.accept(h.signAsAdmins(&schema.RotateRoot{})) }, "[0]"},
		"an unpublished root":           {func(h *harness) { h.accept(h.signAsAdmins(&schema.RotateRoot{})); h.runCeremony() }, "[0]"},
		"a pending root":                {func(h *harness) { h.publishNextRoot(0) }, "[1]"},
		"a cancelled root":              {func(h *harness) { h.publishNextRoot(0); h.accept(h.signAsAdmins(&schema.RetireRoot{Root: 1})) }, "[0]"},
		"a replaced root":               {(*harness).replaceRoot, "[0]"},
	} {
		h := newServingHarness(t)
		test.prepare(h)
		h.replaceRoot()
		h.runCeremony()
		requireEqual(t, "shared keys after "+name, fmt.Sprint(h.getView().Sharing().Roots), test.expectedKeys)
		requireEqual(t, "issuing root after "+name, h.getView().Publication().Lists[0].Entry.Issuer.Root, 2)

		h.publishNextRoot(0)
		h.advanceWithRenewals(3 * testLifetime)
		h.runCeremony()
		requireEqual(t, "shared keys after a rotation that follows "+name, fmt.Sprint(h.getView().Sharing().Roots), "[3]")
	}
}

func TestReplacementsEvictTheOldestRetiredRoot(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t)
	for range schema.MaxRoots {
		h.replaceRoot()
	}
	h.requirePublishedRoots("1 retired, 2 retired, 3 retired, 4 retired, 5 retired, 6 retired, 7 retired, 8 active")
}

func TestReplacementNeedsVersion4(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t, useVersion3)
	h.refuse(schema.Conflict, "needs state version 4", h.signAsAdmins(&schema.ReplaceRoot{}))
}
