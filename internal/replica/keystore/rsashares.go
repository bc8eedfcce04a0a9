package keystore

import (
	"crypto/ed25519"
	"fmt"
	"slices"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/schema"
)

// maxRSAShares leaves room for the shares of roots that the replica has yet to see retired.
const maxRSAShares = 4 * schema.MaxRSARoots

// An RSAShare is the member's key share of an RSA root.
type RSAShare struct {
	Root  schema.RSARootID
	Share []byte
}

// Wire implements the stored encoding.
func (s *RSAShare) Wire(c *wire.Codec) {
	s.Root.Wire(c)
	if c.Bytes(&s.Share, schema.MaxModulusLength); c.Decoding() {
		s.Share = slices.Clone(s.Share) // Open clears its input.
	}
}

// maxSupersededKeys bounds the rotations that a replica remembers without catching up. Each needs a request or a recovery.
const maxSupersededKeys = 16

// A SupersededKey is a signing key that is in force in no epoch from EndEpoch on.
type SupersededKey struct {
	Key      ed25519.PrivateKey
	EndEpoch uint64
}

// Wire implements the stored encoding.
func (k *SupersededKey) Wire(c *wire.Codec) {
	c.Bytes((*[]byte)(&k.Key), ed25519.PrivateKeySize)
	wire.Uint64(c, &k.EndEpoch)
	if !c.Decoding() {
		return
	}
	k.Key = slices.Clone(k.Key) // Open clears its input.
	if len(k.Key) != ed25519.PrivateKeySize {
		c.Fail(fmt.Errorf("superseded key has %d bytes, expected %d", len(k.Key), ed25519.PrivateKeySize))
	}
}

// FindDecryptionKey returns the present or superseded signing key with the public half recipient, or nil.
func (k *Keys) FindDecryptionKey(recipient schema.PublicKey) ed25519.PrivateKey {
	if schema.PublicKeyOf(k.Signing) == recipient {
		return k.Signing
	}
	for _, superseded := range k.Superseded {
		if schema.PublicKeyOf(superseded.Key) == recipient {
			return superseded.Key
		}
	}
	return nil
}

// RetainForDecryption keeps the signing key beyond its rotation, until EraseSuperseded gets endEpoch.
func (s *Store) RetainForDecryption(endEpoch uint64) error {
	keys := s.Keys
	keys.Superseded = slices.DeleteFunc(slices.Clone(keys.Superseded), func(k SupersededKey) bool { return k.Key.Equal(s.Signing) })
	keys.Superseded = append(keys.Superseded[max(0, len(keys.Superseded)+1-maxSupersededKeys):], SupersededKey{s.Signing, endEpoch})
	return s.save(keys)
}

// EraseSuperseded erases the superseded keys that had ended by epoch. Call it once the shares of a state of that epoch are stored.
func (s *Store) EraseSuperseded(epoch uint64) error {
	hasEnded := func(k SupersededKey) bool { return k.EndEpoch <= epoch }
	if !slices.ContainsFunc(s.Superseded, hasEnded) {
		return nil
	}
	keys := s.Keys
	keys.Superseded = slices.DeleteFunc(slices.Clone(keys.Superseded), hasEnded)
	return s.save(keys)
}

// FindRSAShare returns nil if the member has no share of root.
func (k *Keys) FindRSAShare(root schema.RSARootID) []byte {
	if index := slices.IndexFunc(k.RSAShares, func(share RSAShare) bool { return share.Root == root }); index >= 0 {
		return k.RSAShares[index].Share
	}
	return nil
}

// SetRSAShares replaces the RSA shares.
func (s *Store) SetRSAShares(shares []RSAShare) error {
	keys := s.Keys
	keys.RSAShares = shares
	return s.save(keys)
}
