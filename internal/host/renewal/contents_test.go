package renewal

import (
	"crypto/x509"
	"net/url"
	"testing"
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
