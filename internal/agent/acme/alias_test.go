package acme

import (
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"fmt"
	"net"
	"slices"
	"testing"

	acmeclient "golang.org/x/crypto/acme"

	"github.com/lomafreight/septet/internal/testing/testutil"
)

func TestAliasIsTheSubjectIfTheClientRenewsUnderIt(t *testing.T) {
	f := newFixture(t)
	c, suffix := f.newRegisteredClient(wiki), "."+f.config.Genesis.Domain
	_, err := c.AuthorizeOrder(t.Context(), acmeclient.DomainIDs("billing"+suffix))
	f.expectProblem("rejectedIdentifier", err)
	for _, test := range []struct {
		commonName string
		dnsNames   []string
		expected   string
	}{
		{"", []string{"wiki.svc" + suffix}, wiki.String() + "[]"},
		{"", []string{"wiki" + suffix}, "wiki[wiki]"},
		{"", []string{"wiki" + suffix, "wiki.svc" + suffix}, wiki.String() + "[wiki]"},
		{"WIKI" + suffix, []string{"about-wiki" + suffix, "wiki" + suffix, "wiki.svc" + suffix}, "wiki[wiki about-wiki]"},
	} {
		created := testutil.Must(c.AuthorizeOrder(t.Context(), acmeclient.DomainIDs(test.dnsNames...)))
		csr := testutil.Must(x509.CreateCertificateRequest(rand.Reader, &x509.CertificateRequest{Subject: pkix.Name{CommonName: test.commonName}, DNSNames: test.dnsNames}, generateKey()))
		chain, _, err := c.CreateOrderCert(t.Context(), created.FinalizeURL, csr, false)
		leaf := testutil.Must(x509.ParseCertificate(testutil.Must(chain, err)[0]))
		if actual := fmt.Sprint(leaf.Subject.CommonName, leaf.DNSNames); actual != test.expected {
			t.Errorf("order of %q gives the subject and aliases %s, expected %s", test.dnsNames, actual, test.expected)
		}
	}
}

func TestOrderMayHaveTheExtraNamesOfItsInstance(t *testing.T) {
	f := newFixture(t)
	c, own := f.newRegisteredClient(wiki), acmeclient.DomainIDs(wikiDNSName)
	for _, identifiers := range [][]acmeclient.AuthzID{
		append(acmeclient.DomainIDs("billing.example.com"), own...), append(acmeclient.IPIDs("10.0.0.1"), own...), acmeclient.DomainIDs("wiki.example.com"),
	} {
		_, err := c.AuthorizeOrder(t.Context(), identifiers)
		f.expectProblem("rejectedIdentifier", err)
	}
	created := testutil.Must(c.AuthorizeOrder(t.Context(), slices.Concat(own, acmeclient.DomainIDs("wiki.example.com"), acmeclient.IPIDs("2001:db8::1"))))
	for _, url := range created.AuthzURLs {
		if actual := testutil.Must(c.GetAuthorization(t.Context(), url)).Identifier; (actual.Type == "ip") != (actual.Value == "2001:db8::1") {
			t.Errorf("the identifier %q has the type %q", actual.Value, actual.Type)
		}
	}
	finalizeOrder := func(commonName, address string) ([][]byte, error) {
		template := &x509.CertificateRequest{Subject: pkix.Name{CommonName: commonName}, DNSNames: []string{wikiDNSName, "wiki.example.com"}, IPAddresses: []net.IP{net.ParseIP(address)}}
		chain, _, err := c.CreateOrderCert(t.Context(), created.FinalizeURL, testutil.Must(x509.CreateCertificateRequest(rand.Reader, template, generateKey())), false)
		return chain, err
	}
	for commonName, address := range map[string]string{"": "2001:db8::2", "wiki.example.com": "2001:db8::1"} {
		_, err := finalizeOrder(commonName, address)
		f.expectProblem("badCSR", err)
	}
	leaf := testutil.Must(x509.ParseCertificate(testutil.Must(finalizeOrder(wikiDNSName, "2001:db8::1"))[0]))
	if expected := []string{"wiki.example.com", "2001:db8::1"}; !slices.Equal(leaf.DNSNames, expected) {
		t.Errorf("the request has the extra names %q, expected %q", leaf.DNSNames, expected)
	}
}

func TestCommonNameThatTheCertificateWouldLackIsRefused(t *testing.T) {
	f := newFixture(t)
	c, dnsNames := f.newRegisteredClient(wiki), []string{"w1." + wikiDNSName, wikiDNSName}
	created := testutil.Must(c.AuthorizeOrder(t.Context(), acmeclient.DomainIDs(dnsNames...)))
	for index, expectedProblem := range []string{"badCSR", ""} {
		template := &x509.CertificateRequest{Subject: pkix.Name{CommonName: dnsNames[index]}, DNSNames: dnsNames}
		_, _, err := c.CreateOrderCert(t.Context(), created.FinalizeURL, testutil.Must(x509.CreateCertificateRequest(rand.Reader, template, generateKey())), false)
		f.expectProblem(expectedProblem, err)
	}
}

func TestExtensionThatTheCertificateWouldLackIsRefused(t *testing.T) {
	f := newFixture(t)
	c := f.newRegisteredClient(wiki)
	created := testutil.Must(f.createOrder(c))
	for _, extension := range []pkix.Extension{
		{Id: asn1.ObjectIdentifier{2, 5, 29, 19}, Value: testutil.Must(asn1.Marshal(struct{ IsCA bool }{true}))},
		{Id: asn1.ObjectIdentifier{2, 5, 29, 37}, Value: testutil.Must(asn1.Marshal([]asn1.ObjectIdentifier{{1, 3, 6, 1, 5, 5, 7, 3, 3}}))},
		{Id: asn1.ObjectIdentifier{1, 3, 6, 1, 5, 5, 7, 1, 24}, Value: testutil.Must(asn1.Marshal([]int{5}))}, // OCSP Must-Staple
	} {
		template := &x509.CertificateRequest{DNSNames: []string{wikiDNSName}, ExtraExtensions: []pkix.Extension{extension}}
		_, _, err := c.CreateOrderCert(t.Context(), created.FinalizeURL, testutil.Must(x509.CreateCertificateRequest(rand.Reader, template, generateKey())), false)
		f.expectProblem("badCSR", err)
	}
}
