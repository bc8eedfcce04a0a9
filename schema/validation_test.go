package schema

import (
	"strings"
	"testing"
	"time"

	"filippo.io/edwards25519"

	"github.com/lomafreight/septet/internal/testing/testutil"
)

func TestGenesisValidation(t *testing.T) {
	if err := makeGenesis().Validate(); err != nil {
		t.Fatal(err)
	}
	for expected, modify := range map[string]func(*Genesis){
		"domain label":         func(g *Genesis) { g.Domain += "." },
		"has 3 members":        func(g *Genesis) { g.Members = g.Members[:3] },
		"has ID 0":             func(g *Genesis) { g.Members[0].ID = 0 },
		"has ID 2":             func(g *Genesis) { g.Members[2].ID = 2 },
		"named r1":             func(g *Genesis) { g.Members[1].Name = "r1" },
		"same signing key":     func(g *Genesis) { g.Members[1].SigningKey = g.Members[0].SigningKey },
		"same address":         func(g *Genesis) { g.Members[1].Address = "r1:7000" },
		"not host:port":        func(g *Genesis) { g.Members[1].Address = "r2" },
		"has port":             func(g *Genesis) { g.Members[1].Address = "r2:65536" },
		"threshold is 2 of 1":  func(g *Genesis) { g.Admins.Threshold = 2 },
		"listed twice":         func(g *Genesis) { g.Admins.Keys = append(g.Admins.Keys, g.Admins.Keys[0]) },
		"state version 0":      func(g *Genesis) { g.Parameters.StateVersion = 0 },
		"state version 6":      func(g *Genesis) { g.Parameters.StateVersion = 6 },
		"certificate lifetime": func(g *Genesis) { g.Parameters.CertificateLifetime = time.Second },
		"maximum clock skew":   func(g *Genesis) { g.Parameters.MaxClockSkew = 2 * time.Hour },
		"retention":            func(g *Genesis) { g.Parameters.Retention = time.Hour },
	} {
		genesis := makeGenesis()
		modify(genesis)
		testutil.ExpectErrorText(t, genesis.Validate(), expected)
	}
}

func TestPublicKeyValidation(t *testing.T) {
	valid := PublicKeyOf(makeKey(1))
	point, _ := new(edwards25519.Point).SetBytes(valid[:])
	torsion, _ := new(edwards25519.Point).SetBytes(make([]byte, 32)) // order 4
	for _, key := range []PublicKey{{}, {1}, PublicKey(point.Add(point, torsion).Bytes())} {
		testutil.ExpectErrorText(t, key.Validate(), "prime order")
	}
	for _, key := range []PublicKey{{2}, {0: 1, 31: 0x80}} { // not on the curve, and the identity with a sign bit
		if key.Validate() == nil {
			t.Errorf("key %s is accepted", key)
		}
	}
}

func TestNameAndAddressValidation(t *testing.T) {
	for label, expected := range map[string]bool{
		"a": true, "0-a": true, strings.Repeat("a", 63): true,
		"": false, "-a": false, "a-": false, "A": false, "a.b": false, "a_b": false, "é": false, strings.Repeat("a", 64): false,
	} {
		if err := ValidateLabel("label", label); (err == nil) != expected {
			t.Errorf("label %q has error %v, expected validity %v", label, err, expected)
		}
	}
	for address, expected := range map[string]bool{
		"10.0.0.1:80": true, "[fd00::1]:443": true,
		"10.0.0.1": false, "10.0.0.1:0": false, "10.0.0.1:080": false, "host:80": false,
		"[FD00::1]:443": false, "[fe80::1%eth0]:1": false, "[::ffff:10.0.0.1]:80": false,
	} {
		if _, err := ParseServiceAddress(address); (err == nil) != expected {
			t.Errorf("address %q has error %v, expected validity %v", address, err, expected)
		}
	}
}

func TestRequestIDBindsGenesisButNotSignatures(t *testing.T) {
	request, err := NewRequest(Hash{1}, makeKey(1), 1, time.Minute, &RefreshShares{})
	if err != nil {
		t.Fatal(err)
	}
	id := request.ID(Hash{1})
	request.Approve(Hash{1}, makeKey(2))
	if request.ID(Hash{1}) != id || request.ID(Hash{2}) == id {
		t.Error("ID depends on an approval, or does not depend on the genesis hash")
	}
	_, err = NewRequest(Hash{}, makeKey(1), 1, 0, &RevokeHost{Host: strings.Repeat("a", 64)})
	testutil.ExpectErrorText(t, err, "exceeds the maximum of 63")
	_, err = ParseRequest(make([]byte, MaxRequestLength+1))
	testutil.ExpectErrorText(t, err, "expected at most")
}

func TestRefusalTextIsBoundedAndPrintable(t *testing.T) {
	refusal := Refuse(Conflict, "a\x1b\n%s", strings.Repeat("b", 2*maxReasonLength))
	if text := refusal.Error(); len(refusal.Reason) != maxReasonLength || !strings.HasPrefix(text, "conflict: a  b") {
		t.Errorf("text is %.20q and the reason has %d bytes", text, len(refusal.Reason))
	}
}
