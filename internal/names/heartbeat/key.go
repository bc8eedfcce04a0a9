package heartbeat

import (
	"crypto/ed25519"
	"crypto/sha256"

	"github.com/lomafreight/septet/internal/base/x25519"
	"github.com/lomafreight/septet/schema"
)

// A Key authenticates the heartbeats of one host to one member.
type Key [sha256.Size]byte

// A KeyDeriver holds the X25519 form of a host's or a member's Ed25519 key. It is safe for concurrent use.
type KeyDeriver struct {
	genesis schema.Hash
	private *x25519.Scalar
}

// NewKeyDeriver returns the KeyDeriver of own.
func NewKeyDeriver(genesis schema.Hash, own ed25519.PrivateKey) *KeyDeriver {
	return &KeyDeriver{genesis, x25519.DeriveScalar(own)}
}

// DeriveKey returns the Key that the owner of peer derives too. It fails only if peer.Validate does.
func (d *KeyDeriver) DeriveKey(peer schema.PublicKey) (Key, error) {
	secret, err := d.private.ComputeSharedSecret(peer)
	return sha256.Sum256(schema.SignedMessage("heartbeat-key", d.genesis, secret)), err
}
