package pki

import (
	"bytes"
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"encoding/pem"
	"flag"
	"math/big"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
)

var updateGolden = flag.Bool("update", false, "rewrite testdata/golden.pem")

var (
	caKey        = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	leafKey      = schema.PublicKeyOf(ed25519.NewKeyFromSeed(bytes.Repeat([]byte{1}, ed25519.SeedSize)))
	testIssuance = schema.Issuance{NotBefore: 1_800_000_000_000, NotAfter: 1_800_021_600_000}
	testName     = schema.InstanceName{Service: "billing", Instance: "a1"}
)

func newTestProfile(domain string) *Profile {
	return NewProfile(&schema.Genesis{Domain: domain, Parameters: schema.Parameters{StateVersion: schema.LatestStateVersion}})
}

func signTBS(tbs []byte, err error) []byte {
	return Assemble(testutil.Must(tbs, err), schema.Sign(caKey, tbs))
}

func makeRoot(p *Profile) []byte {
	return signTBS(p.EncodeRootTBS(20, &schema.RootEntry{CAKey: schema.PublicKeyOf(caKey), Issuance: schema.Issuance{NotAfter: MaxTime}}))
}

func makeLeaf(p *Profile, index int64, operation schema.Operation) []byte {
	return signTBS(p.EncodeCertificateTBS(index, &schema.CertificateEntry{Request: schema.Request{Operation: operation}, Issuance: testIssuance}))
}

func makeRevocationList(p *Profile, indexes ...int64) []byte {
	var revocations []Revocation
	for _, index := range indexes {
		revocations = append(revocations, Revocation{index, testIssuance.NotBefore})
	}
	return signTBS(p.EncodeRevocationListTBS(300, &schema.RevocationListEntry{Issuance: testIssuance}, revocations))
}

func encodePEM(blockType string, der []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: der})
}

func marshalRSA(bitCount uint, lowBit int64, exponent int) []byte {
	modulus := new(big.Int).Lsh(big.NewInt(1), bitCount-1)
	return testutil.Must(x509.MarshalPKIXPublicKey(&rsa.PublicKey{N: modulus.Add(modulus, big.NewInt(lowBit)), E: exponent}))
}

func generateLeafKeys() (infos [][]byte) {
	for _, key := range []crypto.Signer{
		testutil.Must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader)), testutil.Must(ecdsa.GenerateKey(elliptic.P384(), rand.Reader)), testutil.Must(rsa.GenerateKey(rand.Reader, 2048)),
		testutil.Must(ecdsa.GenerateKey(elliptic.P521(), rand.Reader)),
	} {
		infos = append(infos, testutil.Must(x509.MarshalPKIXPublicKey(key.Public())))
	}
	return append(infos, EncodePublicKeyInfo(leafKey))
}

// Log entries hold the hashes of these bytes, so they can never change.
func TestGoldenBytes(t *testing.T) {
	p := NewProfile(&schema.Genesis{Domain: "example.test"})
	actual := slices.Concat(
		encodePEM("CERTIFICATE", makeRoot(p)),
		encodePEM("CERTIFICATE", makeLeaf(p, 128, &schema.Issue{Name: testName, PublicKeyInfo: EncodePublicKeyInfo(leafKey)})),
		encodePEM("CERTIFICATE", makeLeaf(p, 1<<40, &schema.Issue{Name: testName, PublicKeyInfo: marshalRSA(2048, 1, 65537)})),
		encodePEM("CERTIFICATE", makeLeaf(p, 127, &schema.RenewTransport{Member: "r1", TransportKey: leafKey})),
		encodePEM("X509 CRL", makeRevocationList(p)),
		encodePEM("X509 CRL", makeRevocationList(p, 127, 128, 1<<40)),
	)
	path := filepath.Join("testdata", "golden.pem")
	if *updateGolden {
		if err := os.WriteFile(path, actual, 0o644); err != nil {
			t.Fatal(err)
		}
	}
	if !bytes.Equal(actual, testutil.Must(os.ReadFile(path))) {
		t.Errorf("output differs from %s:\n%s", path, actual)
	}
}

func TestProfileFollowsTheStateVersionOfTheGenesis(t *testing.T) {
	for version, expected := range map[uint16]struct {
		uriDomains []string
		subject    string
	}{1: {[]string{"example.test"}, "CN=" + longLabel}, 2: {nil, "OU=" + longLabel}} {
		p := NewProfile(&schema.Genesis{Domain: "example.test", Parameters: schema.Parameters{StateVersion: version}})
		root := testutil.Must(x509.ParseCertificate(makeRoot(p)))
		if !slices.Equal(root.PermittedURIDomains, expected.uriDomains) || !slices.Equal(root.PermittedDNSDomains, []string{"example.test"}) || len(root.ExcludedIPRanges) != 2 {
			t.Errorf("the root of version %d permits URIs %q and DNS names %q, and excludes %v", version, root.PermittedURIDomains, root.PermittedDNSDomains, root.ExcludedIPRanges)
		}
		issue := &schema.Issue{Name: schema.InstanceName{Service: longLabel, Instance: "a"}, PublicKeyInfo: EncodePublicKeyInfo(leafKey)}
		if subject := testutil.Must(x509.ParseCertificate(makeLeaf(p, 128, issue))).Subject.String(); subject != expected.subject {
			t.Errorf("a long service name has subject %q under version %d, expected %q", subject, version, expected.subject)
		}
	}
}

var longLabel = strings.Repeat("x", schema.MaxLabelLength)

var nameCases = map[string]schema.InstanceName{
	"example.test": testName,
	longLabel + "." + strings.Repeat("y", schema.MaxDomainLength-len(longLabel)-1): {Service: longLabel, Instance: longLabel},
}

func TestGoVerifiesCertificates(t *testing.T) {
	keys := generateLeafKeys()
	for domain, name := range nameCases {
		p, roots := newTestProfile(domain), x509.NewCertPool()
		roots.AddCert(testutil.Must(x509.ParseCertificate(makeRoot(p))))
		for _, key := range keys {
			if err := CheckPublicKeyInfo(key); err != nil {
				t.Error(err)
			}
			leaf := testutil.Must(x509.ParseCertificate(makeLeaf(p, 255, &schema.Issue{Name: name, PublicKeyInfo: key})))
			for dnsName, usage := range map[string]x509.ExtKeyUsage{
				schema.ServiceDNSName(domain, name.Service): x509.ExtKeyUsageServerAuth,
				schema.InstanceDNSName(domain, name):        x509.ExtKeyUsageClientAuth,
			} {
				options := x509.VerifyOptions{Roots: roots, DNSName: dnsName, KeyUsages: []x509.ExtKeyUsage{usage}, CurrentTime: testIssuance.NotBefore.Time()}
				if _, err := leaf.Verify(options); err != nil {
					t.Errorf("%v key for %s: %v", leaf.PublicKeyAlgorithm, dnsName, err)
				}
			}
			expectedSubject := "CN=" + leaf.DNSNames[0]
			if len(leaf.DNSNames[0]) > 64 {
				expectedSubject = "OU=" + name.Service
			}
			if leaf.Subject.String() != expectedSubject {
				t.Errorf("subject is %q, expected %q", leaf.Subject, expectedSubject)
			}
			isSVID := len(leaf.URIs) == 1 && leaf.URIs[0].String() == "spiffe://"+domain+"/svc/"+name.Service &&
				leaf.BasicConstraintsValid && !leaf.IsCA && leaf.KeyUsage&^x509.KeyUsageKeyEncipherment == x509.KeyUsageDigitalSignature
			if !isSVID || leaf.SerialNumber.Int64() != 255 {
				t.Errorf("leaf has URIs %v, key usage %b and serial %v, expected an X509-SVID with serial 255", leaf.URIs, leaf.KeyUsage, leaf.SerialNumber)
			}
		}
	}
}

func TestOpenSSLVerifiesCertificates(t *testing.T) {
	if version, err := exec.Command("openssl", "version").Output(); err != nil || !bytes.HasPrefix(version, []byte("OpenSSL")) {
		testutil.SkipForMissingRequirement(t, "OpenSSL is not installed")
	}
	path := filepath.Join(t.TempDir(), "trust.pem")
	requireOutput := func(expected string, p *Profile, leaf, list []byte, purpose string) {
		t.Helper()
		if err := os.WriteFile(path, append(encodePEM("CERTIFICATE", makeRoot(p)), encodePEM("X509 CRL", list)...), 0o600); err != nil {
			t.Fatal(err)
		}
		now := strconv.FormatInt(testIssuance.NotBefore.Time().Unix()+1, 10)
		command := exec.Command("openssl", "verify", "-x509_strict", "-check_ss_sig", "-crl_check", "-purpose", purpose, "-attime", now, "-CAfile", path)
		command.Stdin = bytes.NewReader(encodePEM("CERTIFICATE", leaf))
		if output, _ := command.CombinedOutput(); !strings.Contains(string(output), expected) {
			t.Errorf("openssl verify prints %q, expected %q", output, expected)
		}
	}
	keys := generateLeafKeys()
	for domain, name := range nameCases {
		p := newTestProfile(domain)
		for _, key := range keys {
			requireOutput("stdin: OK", p, makeLeaf(p, 128, &schema.Issue{Name: name, PublicKeyInfo: key}), makeRevocationList(p), "sslserver")
		}
		replica := makeLeaf(p, 128, &schema.RenewTransport{Member: name.Instance, TransportKey: leafKey})
		requireOutput("stdin: OK", p, replica, makeRevocationList(p, 127, 129), "sslclient")
		requireOutput("certificate revoked", p, replica, makeRevocationList(p, 127, 128), "sslclient")

		foreign := *p
		foreign.setDomain("other.test")
		requireOutput("permitted subtree violation", p, makeLeaf(&foreign, 128, &schema.Issue{Name: name, PublicKeyInfo: keys[0]}), makeRevocationList(p), "sslserver")
	}
}

func TestLongRevocationList(t *testing.T) {
	var indexes []int64
	for index := range int64(4000) { // needs three length bytes
		indexes = append(indexes, 1+index*index)
	}
	list := testutil.Must(x509.ParseRevocationList(makeRevocationList(newTestProfile("example.test"), indexes...)))
	if !slices.EqualFunc(list.RevokedCertificateEntries, indexes, func(entry x509.RevocationListEntry, index int64) bool { return entry.SerialNumber.Int64() == index }) {
		t.Error("serial numbers differ from the indexes")
	}
}

func TestEncodersRefuseInvalidEntries(t *testing.T) {
	p := newTestProfile("example.test")
	for _, test := range []struct {
		index    int64
		notAfter schema.Timestamp
	}{{0, 0}, {-1, 0}, {1, 1}, {1, -1000}, {1, MaxTime + 1000}} {
		if _, err := p.EncodeRootTBS(test.index, &schema.RootEntry{Issuance: schema.Issuance{NotAfter: test.notAfter}}); err == nil {
			t.Errorf("%+v was accepted", test)
		}
	}
	if _, err := p.EncodeCertificateTBS(1, &schema.CertificateEntry{Request: schema.Request{Operation: &schema.Register{}}}); err == nil {
		t.Error("certificate for a Register was accepted")
	}
}

func TestCheckPublicKeyInfoRefuses(t *testing.T) {
	p256 := generateLeafKeys()[0]
	offCurve := bytes.Clone(p256)
	offCurve[len(offCurve)-1] ^= 1
	for expected, der := range map[string][]byte{
		"not a DER":          append(bytes.Clone(p256), 0),
		"uncompressed point": offCurve,
		"not supported":      testutil.Must(x509.MarshalPKIXPublicKey(testutil.Must(ecdsa.GenerateKey(elliptic.P224(), rand.Reader)).Public())),
		"prime order":        EncodePublicKeyInfo(schema.PublicKey{}),
		"2047 bits":          marshalRSA(2047, 1, 65537),
		"8193 bits":          marshalRSA(8193, 1, 65537),
		"even":               marshalRSA(2048, 0, 65537),
		"exponent is 3":      marshalRSA(2048, 1, 3),
	} {
		if err := CheckPublicKeyInfo(der); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected %q", err, expected)
		}
	}
	if largest := marshalRSA(maxRSABits, 1, 65537); len(largest) > schema.MaxPublicKeyInfoLength || CheckPublicKeyInfo(largest) != nil {
		t.Errorf("the largest RSA key, of %d bytes, is refused", len(largest))
	}
}

// FuzzCheckPublicKeyInfo requires that an accepted key is one that crypto/x509 encodes identically.
func FuzzCheckPublicKeyInfo(f *testing.F) {
	for _, key := range generateLeafKeys() {
		f.Add(key)
	}
	f.Fuzz(func(t *testing.T, der []byte) {
		if CheckPublicKeyInfo(der) == nil && !bytes.Equal(testutil.Must(x509.MarshalPKIXPublicKey(testutil.Must(x509.ParsePKIXPublicKey(der)))), der) {
			t.Errorf("accepted key %x is not canonical", der)
		}
	})
}

func FuzzSplit(f *testing.F) {
	p := newTestProfile("example.test")
	f.Add(makeRoot(p))
	f.Add(makeRevocationList(p, 1))
	f.Fuzz(func(t *testing.T, der []byte) {
		if tbs, signature, err := Split(der); err == nil && !bytes.Equal(Assemble(tbs, signature), der) {
			t.Errorf("Assemble does not invert Split on %x", der)
		}
	})
}

func BenchmarkEncodeCertificateTBS(b *testing.B) {
	p := newTestProfile("example.test")
	entry := &schema.CertificateEntry{Request: schema.Request{Operation: &schema.Issue{Name: testName, PublicKeyInfo: generateLeafKeys()[0]}}, Issuance: testIssuance}
	for b.Loop() {
		testutil.Must(p.EncodeCertificateTBS(1<<20, entry))
	}
}

func BenchmarkCheckP256(b *testing.B) {
	key := generateLeafKeys()[0]
	for b.Loop() {
		testutil.Must(0, CheckPublicKeyInfo(key))
	}
}
