// Package x25519 converts Ed25519 keys, so that a signing key can also agree on a secret.
package x25519

import (
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/sha512"

	"filippo.io/edwards25519"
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

// DeriveScalar returns the secret of the result of ConvertPrivateKey.
func DeriveScalar(key ed25519.PrivateKey) *[32]byte {
	expanded := sha512.Sum512(key.Seed())
	return new([32]byte(expanded[:]))
}
