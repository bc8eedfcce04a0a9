package heartbeat

import (
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/sha512"

	"filippo.io/edwards25519"

	"github.com/lomafreight/septet/schema"
)

// A Key authenticates the heartbeats of one host to one member.
type Key [sha256.Size]byte

// A KeyDeriver holds the X25519 form of a host's or a member's Ed25519 key. It is safe for concurrent use.
type KeyDeriver struct {
	genesis schema.Hash
	private *ecdh.PrivateKey
}

// NewKeyDeriver returns the KeyDeriver of own.
func NewKeyDeriver(genesis schema.Hash, own ed25519.PrivateKey) *KeyDeriver {
	expanded := sha512.Sum512(own.Seed())
	private, _ := ecdh.X25519().NewPrivateKey(expanded[:32]) // fails only for another length
	return &KeyDeriver{genesis, private}
}

// DeriveKey returns the Key that the owner of peer derives too. It fails only if peer.Validate does.
func (d *KeyDeriver) DeriveKey(peer schema.PublicKey) (Key, error) {
	point, err := new(edwards25519.Point).SetBytes(peer[:])
	if err != nil {
		return Key{}, err
	}
	public, _ := ecdh.X25519().NewPublicKey(point.BytesMontgomery()) // fails only for another length
	secret, err := d.private.ECDH(public)
	return sha256.Sum256(schema.SignedMessage("heartbeat-key", d.genesis, secret)), err
}
