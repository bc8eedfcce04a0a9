package renewal

import (
	"crypto/x509"
	"net/url"
	"testing"
	"time"

	"github.com/lomafreight/septet/schema"
)

func TestExtraNameDoesNotMatchAnAliasWithItsFirstLabel(t *testing.T) {
	for name, expected := range map[string]bool{"wiki.septet.internal": true, "wiki.example.com": false} {
		leaf := &x509.Certificate{DNSNames: []string{"web.svc.septet.internal", "a.web.svc.septet.internal", name}, URIs: []*url.URL{{Host: "septet.internal"}}}
		credential := Credential{Certificate: Certificate{Leaf: leaf}}
		if actual := credential.matchesContents(&IdentityConfig{Aliases: []string{"wiki"}}); actual != expected {
			t.Errorf("%s matches the alias wiki: %t, expected %t", name, actual, expected)
		}
	}
}

func TestCertificateThatTheClusterHasLengthenedDoesNotExceedTheLifetime(t *testing.T) {
	leaf := &x509.Certificate{NotBefore: time.Unix(0, 0), NotAfter: time.Unix(150, 0)}
	for requested, expected := range map[time.Duration]bool{20 * time.Second: false, time.Minute: false, 2 * time.Minute: true, 0: true} {
		entry := &schema.CertificateEntry{Request: schema.Request{Operation: &schema.Issue{AcceptsTerms: true, Lifetime: requested}}}
		credential := Credential{Certificate: Certificate{Leaf: leaf, Receipt: &schema.Receipt{Entry: schema.MarshalEntry(entry)}}}
		if actual := credential.exceedsLifetime(time.Minute); actual != expected {
			t.Errorf("a certificate of 150 s that was requested with %v exceeds a minute: %t, expected %t", requested, actual, expected)
		}
		if credential.exceedsLifetime(0) || credential.exceedsLifetime(150*time.Second) {
			t.Errorf("a certificate of 150 s that was requested with %v exceeds no limit, or its own lifetime", requested)
		}
	}
}
