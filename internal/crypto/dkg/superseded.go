package dkg

import (
	"slices"

	"github.com/lomafreight/septet/internal/base/wire"
)

// supersededShares holds shares that the member may have acknowledged before a later ceremony or set of
// dealings replaced them, newest first. An admin recovery can drop what replaced them, and their
// ceremony can then activate. They are erased when a sharing with the same or a higher ID activates.
type supersededShares [8]*Shares

// WireSuperseded codes the part of s that Wire omits. It must end the enclosing encoding.
func (s *Secrets) WireSuperseded(c *wire.Codec) {
	type extension struct {
		superseded supersededShares
		sharing    *Sharing
	}
	coded := extension{s.superseded, s.sharing}
	wire.Extension(c, &coded, func(c *wire.Codec, e *extension) {
		for i := range e.superseded {
			wire.Optional(c, &e.superseded[i])
		}
		wire.Extension(c, &e.sharing, wire.Optional)
	})
	if c.Decoding() {
		s.superseded, s.sharing = coded.superseded, coded.sharing
	}
}

// replacePending keeps the shares of the replaced secrets. Pending may be nil.
func (s *Secrets) replacePending(pending *pendingSecrets) {
	if s.pending != nil && s.pending.shares != nil {
		copy(s.superseded[1:], s.superseded[:])
		s.superseded[0] = s.pending.shares
	}
	s.pending = pending
}

// findShares returns the valid shares of sharing, or nil. A recovery lets several sharings have one ID.
func (s *supersededShares) findShares(sharing *Sharing) *Shares {
	for _, shares := range s {
		if shares != nil && shares.SharingID == sharing.ID && sharing.CheckShares(shares) == nil {
			return shares
		}
	}
	return nil
}

func (s *supersededShares) removeThrough(sharingID uint64) {
	_ = slices.DeleteFunc(s[:], func(shares *Shares) bool { return shares != nil && shares.SharingID <= sharingID })
}
