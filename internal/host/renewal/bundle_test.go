package renewal_test

import (
	"crypto"
	"crypto/ed25519"
	"crypto/x509"
	"math/big"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/host"
	"github.com/lomafreight/septet/internal/host/renewal"
	"github.com/lomafreight/septet/internal/host/revocation"
	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/internal/testing/hosttest"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
	"github.com/lomafreight/septet/verify/verifytest"
)

// buildBundle returns a bundle with one root for each ID, whose subject is that ID.
func buildBundle(version int64, ids ...schema.RootID) *verify.Bundle {
	bundle := &verify.Bundle{Version: version}
	for _, id := range ids {
		bundle.Roots = append(bundle.Roots, verify.Root{Certificate: &x509.Certificate{RawSubject: []byte{byte(id)}}, ID: id, Status: schema.RootActive})
	}
	return bundle
}

// addIdentity returns an Identity with a fresh certificate of serial 50 from the root issuerID, on a host whose CRL has bundle.
func addIdentity(t *testing.T, issuerID schema.RootID, bundle *verify.Bundle) (*hosttest.Host, *renewal.Identity) {
	h, key := hosttest.New(t, host.Config{Chain: verifytest.NewLog(7).Chain}), ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	h.Revocations.Restore(&revocation.List{RevocationList: &x509.RevocationList{Number: big.NewInt(200)}, Bundle: bundle})
	leaf := &x509.Certificate{
		RawIssuer: []byte{byte(issuerID)}, SerialNumber: big.NewInt(50), NotBefore: h.WallTime(), NotAfter: h.WallTime().Add(time.Hour),
		PublicKey: key.Public(), DNSNames: []string{"web.svc.test", "a.web.svc.test"},
	}
	return h, h.Renewals.Add(renewal.IdentityConfig{
		Name: schema.InstanceName{Service: "web", Instance: "a"}, GenerateKey: func() (crypto.Signer, error) { return key, nil },
		Stored: &renewal.Credential{Certificate: renewal.Certificate{Leaf: leaf, Root: leaf, Bundle: buildBundle(40, issuerID)}, Key: key},
	})
}

func TestRenewalIsDueOnceTheRootHasLeftTheBundle(t *testing.T) {
	for root, expected := range map[schema.RootID]bool{0: true, 1: false, 2: true, 3: false, 4: false} {
		if _, identity := addIdentity(t, root, buildBundle(100, 1, 3)); identity.IsRenewalDue() != expected {
			t.Errorf("root %d: IsRenewalDue is %t, expected %t", root, !expected, expected)
		}
	}
}

func TestIdentityTrustsTheLaterBundle(t *testing.T) {
	for name, test := range map[string]struct {
		held, stored  *verify.Bundle
		isHeldTrusted bool
	}{
		"initial bundle":           {buildBundle(0, 0), buildBundle(40, 0, 1), false},
		"stale bundle":             {buildBundle(20, 0), buildBundle(40, 0, 1), false},
		"later bundle":             {buildBundle(60, 0, 1), buildBundle(40, 0), true},
		"evicted root":             {buildBundle(60, 1, 2), buildBundle(40, 0, 1), true},
		"nil Bundle, known root":   {buildBundle(20, 0), nil, true},
		"nil Bundle, evicted root": {buildBundle(60, 1, 2), nil, true},
		"nil Bundle, unknown root": {buildBundle(20), nil, false},
	} {
		h := hosttest.New(t, host.Config{Chain: verifytest.NewLog(7).Chain})
		h.Trust.SetBundle(test.held)
		leaf := &x509.Certificate{RawIssuer: []byte{0}, SerialNumber: big.NewInt(50)}
		selected := h.Renewals.SelectBundle(&renewal.Credential{Certificate: renewal.Certificate{Leaf: leaf, Bundle: test.stored}})
		if isHeldTrusted := selected == test.held; isHeldTrusted != test.isHeldTrusted {
			t.Errorf("%s: isHeldTrusted is %t, expected %t", name, isHeldTrusted, test.isHeldTrusted)
		}
	}
}

func TestCredentialOfARetiredRootIsNotUsable(t *testing.T) {
	withRetiredRoot := buildBundle(100, 0, 1, 2)
	withRetiredRoot.Roots[0].Status, withRetiredRoot.Roots[1].Status = schema.RootRetired, schema.RootRetiring
	for name, test := range map[string]struct {
		bundle   *verify.Bundle
		issuerID schema.RootID
		isUsable bool
	}{
		"retired root":            {withRetiredRoot, 0, false},
		"retiring root":           {withRetiredRoot, 1, true},
		"active root":             {withRetiredRoot, 2, true},
		"evicted root":            {buildBundle(100, 2, 3), 1, false},
		"bundle before that root": {buildBundle(20, 2, 3), 4, true},
	} {
		h, identity := addIdentity(t, test.issuerID, test.bundle)
		h.Clock.RunFor(2 * names.MaxStaleness) // The wait for a confirmed CRL ends.
		if credential, err := identity.GetUsableCredential(); (credential != nil) != test.isUsable {
			t.Errorf("%s: isUsable is %t with error %v, expected %t", name, credential != nil, err, test.isUsable)
		}
	}
}
