package rsaissuer

import (
	"crypto/ed25519"
	"crypto/hpke"
	"fmt"

	"github.com/lomafreight/septet/internal/base/x25519"
	"github.com/lomafreight/septet/schema"
)

// makeShareContext binds an encrypted share to its cluster and its key.
func makeShareContext(genesis schema.Hash, modulus []byte) []byte {
	return schema.SignedMessage("rsa-share", genesis, modulus)
}

// EncryptShare seals a key share with HPKE (RFC 9180) to the X25519 form of a member's signing key.
func EncryptShare(genesis schema.Hash, modulus []byte, recipient schema.PublicKey, share []byte) ([]byte, error) {
	converted, err := x25519.ConvertPublicKey(recipient[:])
	if err != nil {
		return nil, fmt.Errorf("key %s: %w", recipient, err)
	}
	key, err := hpke.NewDHKEMPublicKey(converted)
	if err != nil {
		return nil, err
	}
	return hpke.Seal(key, hpke.HKDFSHA256(), hpke.ChaCha20Poly1305(), makeShareContext(genesis, modulus), share)
}

// DecryptShare is the inverse of EncryptShare.
func DecryptShare(genesis schema.Hash, modulus []byte, recipient ed25519.PrivateKey, encrypted []byte) ([]byte, error) {
	key, err := hpke.NewDHKEMPrivateKey(x25519.ConvertPrivateKey(recipient))
	if err != nil {
		return nil, err
	}
	return hpke.Open(key, hpke.HKDFSHA256(), hpke.ChaCha20Poly1305(), makeShareContext(genesis, modulus), encrypted)
}
