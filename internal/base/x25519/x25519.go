// Package x25519 converts Ed25519 keys, so that a signing key can also agree on a secret.
package x25519

import (
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/sha512"
	"errors"

	"filippo.io/edwards25519"
	circl "github.com/cloudflare/circl/dh/x25519"
	"github.com/cloudflare/circl/math/fp25519"
)

// ConvertPrivateKey returns the X25519 key with the scalar of key.
func ConvertPrivateKey(key ed25519.PrivateKey) *ecdh.PrivateKey {
	converted, _ := ecdh.X25519().NewPrivateKey(DeriveScalar(key)[:]) // fails only for another length
	return converted
}

// ConvertPublicKey returns the public half of the result of ConvertPrivateKey. It fails if key is no point.
func ConvertPublicKey(key []byte) (*ecdh.PublicKey, error) {
	point, err := new(edwards25519.Point).SetBytes(key)
	if err != nil {
		return nil, err
	}
	return ecdh.X25519().NewPublicKey(point.BytesMontgomery())
}

var errLowOrder = errors.New("public key has a low order")

// A Scalar is the secret of ConvertPrivateKey's result, for one who agrees on secrets with very many keys. It takes
// two thirds of the time of crypto/ecdh for each. See journal/cold-restart-work.md.
type Scalar circl.Key

// DeriveScalar returns the Scalar of key.
func DeriveScalar(key ed25519.PrivateKey) *Scalar {
	expanded := sha512.Sum512(key.Seed())
	return new(Scalar(expanded[:circl.Size]))
}

// ComputeSharedSecret returns what crypto/ecdh does for the result of ConvertPublicKey(peer). It does not check that peer is a
// point, which takes a square root: any other value lies on the twist, where X25519 is safe too.
func (s *Scalar) ComputeSharedSecret(peer [ed25519.PublicKeySize]byte) ([]byte, error) {
	var one, u, denominator fp25519.Elt
	y := fp25519.Elt(peer)
	y[len(y)-1] &= 0x7f // The top bit is the sign of x.
	fp25519.SetOne(&one)
	fp25519.Add(&u, &one, &y)
	fp25519.Sub(&denominator, &one, &y)
	fp25519.Inv(&denominator, &denominator)
	fp25519.Mul(&u, &u, &denominator) // u = (1+y)/(1-y), by section 4.1 of RFC 7748
	fp25519.Modp(&u)
	var secret circl.Key
	if !circl.Shared(&secret, (*circl.Key)(s), (*circl.Key)(&u)) {
		return nil, errLowOrder
	}
	return secret[:], nil
}
