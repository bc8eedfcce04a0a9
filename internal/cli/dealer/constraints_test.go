package dealer

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"encoding/pem"
	"net"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/crypto/thresholdrsa"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
)

func parseNetworks(prefix string) []*net.IPNet {
	_, network, _ := net.ParseCIDR(prefix)
	return []*net.IPNet{network}
}

// encodeDirectoryConstraint returns a non-critical extension that permits only the subjects under O=Example.
func encodeDirectoryConstraint() pkix.Extension {
	type subtree struct{ Base asn1.RawValue }
	name := testutil.Must(asn1.Marshal(pkix.Name{Organization: []string{"Example"}}.ToRDNSequence()))
	return pkix.Extension{Id: oidNameConstraints, Value: testutil.Must(asn1.Marshal(struct {
		Permitted []subtree `asn1:"tag:0"`
	}{[]subtree{{asn1.RawValue{Class: asn1.ClassContextSpecific, Tag: 4, IsCompound: true, Bytes: name}}}}))}
}

func encodeExplicitPolicy(skipCount byte) []pkix.Extension {
	return []pkix.Extension{{Id: asn1.ObjectIdentifier{2, 5, 29, 36}, Value: []byte{0x30, 3, 0x80, 1, skipCount}}}
}

func signCertificate(template, parent *x509.Certificate, key crypto.PublicKey, signer crypto.Signer) *x509.Certificate {
	template.NotBefore, template.NotAfter = time.Now().Add(-time.Hour), time.Now().Add(time.Hour)
	return testutil.Must(x509.ParseCertificate(testutil.Must(x509.CreateCertificate(rand.Reader, template, parent, key, signer))))
}

func makeAuthority(name string) *x509.Certificate {
	return &x509.Certificate{Subject: pkix.Name{CommonName: name}, IsCA: true, BasicConstraintsValid: true, KeyUsage: x509.KeyUsageCertSign | x509.KeyUsageCRLSign}
}

// verifyWithOpenSSL takes a chain from the leaf up to the root.
func verifyWithOpenSSL(t *testing.T, chain ...*x509.Certificate) (output []byte, err error) {
	directory := t.TempDir()
	writeFile := func(name string, certificates []*x509.Certificate) string {
		var text []byte
		for _, certificate := range certificates {
			text = append(text, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate.Raw})...)
		}
		testutil.RequireNoError(t, os.WriteFile(filepath.Join(directory, name), text, 0o600))
		return filepath.Join(directory, name)
	}
	last := len(chain) - 1
	return exec.CommandContext(t.Context(), "openssl", "verify", "-purpose", "sslserver", "-auth_level", "2", "-policy_check",
		"-CAfile", writeFile("root", chain[last:]), "-untrusted", writeFile("chain", chain[1:last]), writeFile("leaf", chain[:1])).CombinedOutput()
}

func TestChainIsAcceptedExactlyIfOpenSSLAcceptsTheGrantedNames(t *testing.T) {
	if _, err := exec.LookPath("openssl"); err != nil {
		testutil.SkipForMissingRequirement(t, "openssl")
	}
	dealtKey, key := testutil.Must(thresholdrsa.BuildKey(testutil.GetSafePrimes())), testutil.Must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	output := &Output{Plan: Plan{Domain: "loma.internal", Permitted: "10.1.0.0/16 shop.example.com"}, Dealing: schema.RSADealing{Modulus: dealtKey.N.Bytes()}}
	leaf := &x509.Certificate{
		Subject: pkix.Name{CommonName: "web"}, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},
		DNSNames: []string{"web.svc.loma.internal", "shop.example.com", "pay.shop.example.com"}, IPAddresses: []net.IP{{10, 1, 7, 1}},
		URIs: []*url.URL{{Scheme: "spiffe", Host: "loma.internal", Path: "/web"}},
	}
	bothUsages := []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth}
	for name, test := range map[string]struct {
		constraints x509.Certificate
		isValid     bool
	}{
		"no constraint":            {x509.Certificate{}, true},
		"both usages":              {x509.Certificate{ExtKeyUsage: bothUsages}, true},
		"any usage":                {x509.Certificate{ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageAny}}, false},
		"permitted names":          {x509.Certificate{PermittedDNSDomains: []string{".loma.internal", "Example.com"}}, true},
		"only names below":         {x509.Certificate{PermittedDNSDomains: []string{"loma.internal", ".shop.example.com"}}, false},
		"excluded name":            {x509.Certificate{ExcludedDNSDomains: []string{"pay.shop.example.com"}}, false},
		"excluded service":         {x509.Certificate{ExcludedDNSDomains: []string{".svc.loma.internal"}}, false},
		"excluded sibling":         {x509.Certificate{ExcludedDNSDomains: []string{"workshop.example.com"}}, true},
		"permitted network":        {x509.Certificate{PermittedIPRanges: parseNetworks("10.0.0.0/8")}, true},
		"narrower network":         {x509.Certificate{PermittedIPRanges: parseNetworks("10.1.0.0/24")}, false},
		"excluded subnetwork":      {x509.Certificate{ExcludedIPRanges: parseNetworks("10.1.7.0/24")}, false},
		"excluded IPv6":            {x509.Certificate{ExcludedIPRanges: parseNetworks("::/0")}, true},
		"permitted URI host":       {x509.Certificate{PermittedURIDomains: []string{"loma.internal"}}, true},
		"permitted URI suffix":     {x509.Certificate{PermittedURIDomains: []string{".internal"}}, true},
		"another URI host":         {x509.Certificate{PermittedURIDomains: []string{"internal"}}, false},
		"only URI hosts below":     {x509.Certificate{PermittedURIDomains: []string{".loma.internal"}}, false},
		"email constraint":         {x509.Certificate{PermittedEmailAddresses: []string{"example.com"}}, true},
		"directory name":           {x509.Certificate{ExtraExtensions: []pkix.Extension{encodeDirectoryConstraint()}}, false},
		"explicit policy":          {x509.Certificate{ExtraExtensions: encodeExplicitPolicy(2)}, false},
		"policy beyond the leaves": {x509.Certificate{ExtraExtensions: encodeExplicitPolicy(3)}, true},
	} {
		root := signCertificate(makeAuthority("Company root"), makeAuthority("Company root"), key.Public(), key)
		template, issuerKey := test.constraints, testutil.Must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
		template.Subject.CommonName, template.IsCA, template.BasicConstraintsValid = "Company CA", true, true
		issuer := signCertificate(&template, root, issuerKey.Public(), key)
		own := signCertificate(makeAuthority("Septet RSA root"), issuer, dealtKey.Public(), issuerKey)
		_, err := output.BuildCertification([]*x509.Certificate{root, own, issuer}, time.Now())
		text, opensslErr := verifyWithOpenSSL(t, signCertificate(leaf, own, key.Public(), dealtKey), own, issuer, root)
		if (err == nil) != test.isValid || (opensslErr == nil) != test.isValid {
			t.Errorf("%s: the error is %v and OpenSSL prints %q, expected valid = %v", name, err, text, test.isValid)
		}
	}
}
