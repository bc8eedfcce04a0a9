package heartbeat

import (
	"crypto/ed25519"
	"crypto/sha256"
	"errors"

	"github.com/lomafreight/septet/internal/base/x25519"
	"github.com/lomafreight/septet/internal/crypto/curve"
	"github.com/lomafreight/septet/schema"
)

// A Key authenticates the heartbeats of one host to one member.
type Key [sha256.Size]byte

// A KeyDeriver holds the X25519 form of a host's or a member's Ed25519 key. It is safe for concurrent use.
type KeyDeriver struct {
	genesis schema.Hash
	private *[32]byte
}

// NewKeyDeriver returns the KeyDeriver of own.
func NewKeyDeriver(genesis schema.Hash, own ed25519.PrivateKey) *KeyDeriver {
	return &KeyDeriver{genesis, x25519.DeriveScalar(own)}
}

// DeriveKey returns the Key that the owner of peer derives too. It fails only if peer.Validate does.
func (d *KeyDeriver) DeriveKey(peer schema.PublicKey) (Key, error) {
	secret := curve.ComputeSharedSecrets(d.private, [][32]byte{peer})[0]
	if secret == [32]byte{} {
		return Key{}, errors.New("public key has a low order")
	}
	return d.hashSecret(&secret), nil
}

// DeriveKeys is DeriveKey for valid keys. With AVX-512, it takes a quarter of the time.
func (d *KeyDeriver) DeriveKeys(peers []schema.PublicKey) []Key {
	encodings, keys := make([][32]byte, len(peers)), make([]Key, len(peers))
	for i, peer := range peers {
		encodings[i] = peer
	}
	for i, secret := range curve.ComputeSharedSecrets(d.private, encodings) {
		keys[i] = d.hashSecret(&secret)
	}
	return keys
}

func (d *KeyDeriver) hashSecret(secret *[32]byte) Key {
	return sha256.Sum256(schema.SignedMessage("heartbeat-key", d.genesis, secret[:]))
}
