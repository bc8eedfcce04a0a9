package credentials

import (
	"crypto/x509"
	"crypto/x509/pkix"
	"strings"
	"testing"

	"software.sslmate.com/src/go-pkcs12"
)

func TestRootsWithOneSubjectHaveDifferentAliases(t *testing.T) {
	var roots []*x509.Certificate
	for index, name := range []string{"legacy", "legacy", "LEGACY"} {
		roots = append(roots, &x509.Certificate{Raw: []byte{byte(index)}, Subject: pkix.Name{CommonName: name}})
	}
	aliases := map[string]bool{}
	for _, entry := range listTrustStoreEntries(roots) {
		aliases[strings.ToLower(entry.FriendlyName)] = true
	}
	if len(aliases) != len(roots) || !aliases["cn=legacy"] {
		t.Errorf("the aliases are %v, expected cn=legacy and two others", aliases)
	}
}

func TestTrustStoreEncodesASubjectOutsideTheBasicPlane(t *testing.T) {
	root := &x509.Certificate{Raw: []byte{1}, Subject: pkix.Name{CommonName: "\U00020BB7 CA"}}
	if _, err := pkcs12.Passwordless.EncodeTrustStoreEntries(listTrustStoreEntries([]*x509.Certificate{root}), ""); err != nil {
		t.Error(err)
	}
}
