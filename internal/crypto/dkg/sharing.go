package dkg

import (
	"errors"
	"fmt"
	"slices"

	"filippo.io/edwards25519"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/crypto/frost"
	"github.com/lomafreight/septet/schema"
)

// keyCount is the number of keys that a ceremony shares: the CA key, then the log key.
const keyCount = 2

// A Sharing is the public result of a ceremony. It is immutable.
type Sharing struct {
	// ID is that of the ceremony.
	ID  uint64
	CA  frost.Group
	Log frost.Group
}

// Wire implements the canonical encoding.
func (s *Sharing) Wire(c *wire.Codec) {
	c.Version(schema.FormatVersion)
	wire.Uint64(c, &s.ID)
	s.CA.Wire(c)
	s.Log.Wire(c)
	if c.Decoding() && (s.CA.Threshold != s.Log.Threshold || !slices.Equal(listMembers(&s.CA), listMembers(&s.Log))) {
		c.Fail(errors.New("the CA key and the log key have different thresholds or holders"))
	}
}

// Holders returns the members that hold a share, in ascending order.
func (s *Sharing) Holders() []schema.MemberID { return listMembers(&s.CA) }

// CheckShares returns an error unless shares, which may be nil, can sign and deal under the sharing.
func (s *Sharing) CheckShares(shares *Shares) error {
	if shares == nil {
		return fmt.Errorf("no shares of sharing %d are stored", s.ID)
	}
	for _, share := range shares.listSecrets() {
		if share.Scalar.Equal(edwards25519.NewScalar()) == 1 {
			return fmt.Errorf("a share of sharing %d is zero, to which no dealing can commit", s.ID)
		}
	}
	return errors.Join(s.CA.CheckShare(&shares.CA), s.Log.CheckShare(&shares.Log))
}

func (s *Sharing) listGroups() [keyCount]*frost.Group { return [...]*frost.Group{&s.CA, &s.Log} }

func listMembers(group *frost.Group) []schema.MemberID {
	ids := make([]schema.MemberID, len(group.Members))
	for i, member := range group.Members {
		ids[i] = member.ID
	}
	return ids
}

// Shares are one member's secret shares of a sharing.
type Shares struct {
	SharingID uint64
	CA        frost.SecretShare
	Log       frost.SecretShare
}

// Wire implements the canonical encoding.
func (s *Shares) Wire(c *wire.Codec) {
	wire.Uint64(c, &s.SharingID)
	s.CA.Wire(c)
	s.Log.Wire(c)
}

func (s *Shares) listSecrets() [keyCount]*frost.SecretShare {
	return [...]*frost.SecretShare{&s.CA, &s.Log}
}
