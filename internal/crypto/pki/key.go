package pki

import (
	"bytes"
	"crypto/ecdh"
	"crypto/ecdsa"
	"crypto/elliptic"
	"errors"
	"fmt"
	"math"
	"math/bits"

	"filippo.io/nistec"
	"golang.org/x/crypto/cryptobyte"
	"golang.org/x/crypto/cryptobyte/asn1"

	"github.com/lomafreight/septet/schema"
)

// Limits on an RSA leaf key.
const (
	minRSABits     = 2048
	maxRSABits     = 8192
	minRSAExponent = 65537
)

// The DER AlgorithmIdentifiers of the other accepted leaf keys.
const (
	algorithmP256 = "\x30\x13\x06\x07\x2a\x86\x48\xce\x3d\x02\x01\x06\x08\x2a\x86\x48\xce\x3d\x03\x01\x07"
	algorithmP384 = "\x30\x10\x06\x07\x2a\x86\x48\xce\x3d\x02\x01\x06\x05\x2b\x81\x04\x00\x22"
	algorithmP521 = "\x30\x10\x06\x07\x2a\x86\x48\xce\x3d\x02\x01\x06\x05\x2b\x81\x04\x00\x23"
	algorithmRSA  = "\x30\x0d\x06\x09\x2a\x86\x48\x86\xf7\x0d\x01\x01\x01\x05\x00"
)

// EncodePublicKeyInfo returns the DER SubjectPublicKeyInfo of an Ed25519 key.
func EncodePublicKeyInfo(key schema.PublicKey) []byte {
	return append([]byte("\x30\x2a"+algorithmEd25519+"\x03\x21\x00"), key[:]...)
}

// EncodeECDSAPublicKeyInfo returns the DER SubjectPublicKeyInfo of a valid key on P-256 or P-384, and otherwise nil.
func EncodeECDSAPublicKeyInfo(key *ecdsa.PublicKey) []byte {
	var header string
	switch key.Curve {
	case elliptic.P256():
		header = "\x30\x59" + algorithmP256 + "\x03\x42\x00"
	case elliptic.P384():
		header = "\x30\x76" + algorithmP384 + "\x03\x62\x00"
	default:
		return nil
	}
	point, err := key.Bytes()
	if err != nil {
		return nil
	}
	return append(append(make([]byte, 0, len(header)+len(point)), header...), point...)
}

// CheckPublicKeyInfo returns an error unless der is the canonical SubjectPublicKeyInfo of an
// uncompressed P-256, P-384 or P-521 point, an Ed25519 point of prime order, or an RSA key of 2048 to
// 8192 bits.
func CheckPublicKeyInfo(der []byte) error {
	algorithm, key, ok := splitPublicKeyInfo(der)
	if !ok {
		return errors.New("public key is not a DER SubjectPublicKeyInfo")
	}
	switch string(algorithm) {
	case algorithmP256:
		// Every replica checks each key, and crypto/ecdh would make five allocations around the same code.
		if _, err := nistec.NewP256Point().SetBytes(key); err == nil && bytes.HasPrefix(key, []byte{4}) {
			return nil
		}
		return checkPoint(ecdh.P256(), key)
	case algorithmP384:
		return checkPoint(ecdh.P384(), key)
	case algorithmP521:
		return checkPoint(ecdh.P521(), key)
	case algorithmRSA:
		return checkRSA(key)
	case algorithmEd25519:
		if len(key) != len(schema.PublicKey{}) {
			return fmt.Errorf("public key for Ed25519 has %d bytes, expected 32", len(key))
		}
		return schema.PublicKey(key).Validate()
	default:
		return errors.New("public key algorithm is not supported, expected P-256, P-384, P-521, RSA or Ed25519")
	}
}

func splitPublicKeyInfo(input cryptobyte.String) (algorithm cryptobyte.String, key []byte, ok bool) {
	var body cryptobyte.String
	ok = input.ReadASN1(&body, asn1.SEQUENCE) && input.Empty() &&
		body.ReadASN1Element(&algorithm, asn1.SEQUENCE) && body.ReadASN1BitStringAsBytes(&key) && body.Empty()
	return algorithm, key, ok
}

// IsP521 reports whether publicKeyInfo names the curve P-521.
func IsP521(publicKeyInfo []byte) bool {
	algorithm, _, ok := splitPublicKeyInfo(publicKeyInfo)
	return ok && string(algorithm) == algorithmP521
}

func isRSA(publicKeyInfo []byte) bool {
	algorithm, _, ok := splitPublicKeyInfo(publicKeyInfo)
	return ok && string(algorithm) == algorithmRSA
}

func checkPoint(curve ecdh.Curve, key []byte) error {
	// The explicit test of the form byte keeps the rule fixed if crypto/ecdh admits other forms.
	if _, err := curve.NewPublicKey(key); err != nil || !bytes.HasPrefix(key, []byte{4}) {
		return fmt.Errorf("public key is not an uncompressed point on %v", curve)
	}
	return nil
}

func checkRSA(key cryptobyte.String) error {
	var body cryptobyte.String
	var modulus []byte
	var exponent int64
	if !key.ReadASN1(&body, asn1.SEQUENCE) || !key.Empty() ||
		!body.ReadASN1Integer(&modulus) || !body.ReadASN1Integer(&exponent) || !body.Empty() {
		return errors.New("public key is not a DER RSAPublicKey")
	}
	if bitCount := 8*len(modulus) - bits.LeadingZeros8(modulus[0]); bitCount < minRSABits || bitCount > maxRSABits {
		return fmt.Errorf("RSA modulus has %d bits, expected %d to %d", bitCount, minRSABits, maxRSABits)
	}
	if modulus[len(modulus)-1]%2 == 0 {
		return errors.New("RSA modulus is even")
	}
	if exponent < minRSAExponent || exponent > math.MaxInt32 || exponent%2 == 0 {
		return fmt.Errorf("RSA exponent is %d, expected an odd value from %d to %d", exponent, minRSAExponent, math.MaxInt32)
	}
	return nil
}
