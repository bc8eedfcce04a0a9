package cli

import (
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"net"
	"net/url"
	"os"
	"testing"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/crypto/pki"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify/verifytest"
)

func TestIssueRefusesACSRThatTheCertificateWouldNotSatisfy(t *testing.T) {
	var domain string
	startClusterWithHost(t).EditLog(func(log *verifytest.Log) { domain = log.Chain.Genesis().Domain })
	key := testutil.Must(client.GenerateKey(""))
	issue := func(template x509.CertificateRequest, expectedCode int, expectedOutput string) {
		t.Helper()
		writeSecretFile(t, "own.csr", testutil.Must(x509.CreateCertificateRequest(rand.Reader, &template, key)))
		runCommandLine(t, "cert issue web --instance a --out a --csr own.csr", expectedCode, expectedOutput)
	}
	withExtension := func(number int, value any) x509.CertificateRequest {
		return x509.CertificateRequest{ExtraExtensions: []pkix.Extension{{Id: asn1.ObjectIdentifier{2, 5, 29, number}, Value: testutil.Must(asn1.Marshal(value))}}}
	}
	listURIs := func(service string) []*url.URL {
		return []*url.URL{testutil.Must(url.Parse(pki.FormatSPIFFEID(domain, service)))}
	}
	for expected, template := range map[string]x509.CertificateRequest{
		`"www.example.com", the IP address 10.0.0.7`: {DNSNames: []string{"www.example.com"}, IPAddresses: []net.IP{{10, 0, 0, 7}}},
		`DNS name "b.web.svc.`:                       {DNSNames: []string{"b." + schema.ServiceDNSName(domain, "web")}},
		`common name "www.example.com"`:              {Subject: pkix.Name{CommonName: "www.example.com"}},
		`"a@example.com"`:                            {EmailAddresses: []string{"a@example.com"}},
		`/svc/billing"`:                              {URIs: listURIs("billing")},
		"alternative name of type 8":                 withExtension(17, []asn1.RawValue{{Class: asn1.ClassContextSpecific, Tag: 8, Bytes: []byte{42}}}),
		"the key usage keyCertSign":                  withExtension(15, asn1.BitString{Bytes: []byte{0x84}, BitLength: 6}),
		"the extension 2.5.29.32":                    withExtension(32, []struct{ ID asn1.ObjectIdentifier }{{asn1.ObjectIdentifier{1, 2, 3}}}),
		"the extension 2.5.29.30":                    withExtension(30, struct{}{}),
		"a CA certificate":                           withExtension(19, struct{ IsCA bool }{true}),
		"usage 1.3.6.1.5.5.7.3.3":                    withExtension(37, []asn1.ObjectIdentifier{{1, 3, 6, 1, 5, 5, 7, 3, 3}}),
	} {
		issue(template, exitInvalidInput, expected)
	}
	if _, err := os.Stat("a/cert.pem"); err == nil {
		t.Error("a refused CSR has got a certificate")
	}
	issue(x509.CertificateRequest{Subject: pkix.Name{CommonName: "Loma Freight Inc."}}, 0, "receipt")
	issue(withExtension(19, struct{}{}), 0, "receipt")
	issue(withExtension(14, []byte{1}), 0, "receipt")                                         // keytool adds a key identifier
	issue(withExtension(15, asn1.BitString{Bytes: []byte{0xe0}, BitLength: 3}), 0, "receipt") // the usages of v3_req in openssl.cnf
	issue(x509.CertificateRequest{DNSNames: []string{schema.ServiceDNSName(domain, "WEB"), "a." + schema.ServiceDNSName(domain, "web")}, URIs: listURIs("web")}, 0, "receipt")
}
