package runner

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"math/big"
	"slices"
	"testing"

	"github.com/lomafreight/septet/internal/agent/credentials"
	"github.com/lomafreight/septet/internal/testing/testutil"
)

func TestCRLIsKeptOnlyForATrustedRootThatTheUpdateOmits(t *testing.T) {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	createRoot := func(id byte) *x509.Certificate {
		template := &x509.Certificate{SerialNumber: big.NewInt(1), SubjectKeyId: []byte{id}, KeyUsage: x509.KeyUsageCRLSign}
		return testutil.Must(x509.ParseCertificate(testutil.Must(x509.CreateCertificate(rand.Reader, template, template, key.Public(), key))))
	}
	encodeList := func(root *x509.Certificate, number int64) []byte {
		raw := testutil.Must(x509.CreateRevocationList(rand.Reader, &x509.RevocationList{Number: big.NewInt(number)}, root, key))
		return credentials.EncodeRevocationLists([]*x509.RevocationList{{Raw: raw}})
	}
	updated, omitted, retired := createRoot(1), createRoot(2), createRoot(3)
	previous := slices.Concat(encodeList(updated, 1), encodeList(omitted, 1), encodeList(retired, 1))
	actual := keepMissingLists(previous, encodeList(updated, 2), credentials.EncodeCertificate(updated, omitted))
	if expected := slices.Concat(encodeList(updated, 2), encodeList(omitted, 1)); !bytes.Equal(actual, expected) {
		t.Errorf("the CRLs are\n%s\nexpected\n%s", actual, expected)
	}
}
