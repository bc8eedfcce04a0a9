package renewal

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"errors"
	"math/big"
	"testing"

	"github.com/lomafreight/septet/internal/crypto/pki"
	"github.com/lomafreight/septet/schema"
)

func TestECDSAKeysAreEncodedAndRefusedAsByTheStandardLibrary(t *testing.T) {
	for _, curve := range []elliptic.Curve{elliptic.P224(), elliptic.P256(), elliptic.P384(), elliptic.P521()} {
		private, err := ecdsa.GenerateKey(curve, rand.Reader)
		if err != nil {
			t.Fatal(err)
		}
		offCurve := &ecdsa.PublicKey{Curve: curve, X: big.NewInt(1), Y: big.NewInt(1)}
		for _, key := range []*ecdsa.PublicKey{&private.PublicKey, offCurve} {
			expected, err := x509.MarshalPKIXPublicKey(key)
			isValid := err == nil && pki.CheckPublicKeyInfo(expected) == nil
			actual, err := EncodePublicKey(key)
			if isValid && (err != nil || !bytes.Equal(actual, expected)) || !isValid && !errors.Is(err, schema.ErrInvalid) {
				t.Errorf("key on %s encodes as %x with error %v, expected %x and validity %t", curve.Params().Name, actual, err, expected, isValid)
			}
		}
	}
}
