package keystore

import (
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
