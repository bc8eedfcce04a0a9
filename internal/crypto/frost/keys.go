package frost

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"filippo.io/edwards25519"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/schema"
)

// MaxMembers is the largest number of members that share a key.
const MaxMembers = 64

// A Group is the public half of a shared key. It is immutable once in use.
type Group struct {
	Threshold uint8
	PublicKey schema.PublicKey
	Members   []Member // in ascending order of ID
}

// A Member is one holder of a share.
type Member struct {
	ID schema.MemberID
	// VerificationShare is the member's secret share times the base point.
	VerificationShare schema.PublicKey
}

// A SecretShare is the value of the sharing polynomial at a member's identifier.
type SecretShare struct {
	ID     schema.MemberID
	Scalar edwards25519.Scalar
}

// Wire implements the canonical encoding. Decoding checks the structure; it does not check points.
func (g *Group) Wire(c *wire.Codec) {
	wire.Uint8(c, &g.Threshold)
	g.PublicKey.Wire(c)
	wire.List(c, &g.Members, MaxMembers)
	if c.Decoding() && c.Err() == nil {
		c.Fail(g.checkStructure())
	}
}

// Wire implements the canonical encoding.
func (m *Member) Wire(c *wire.Codec) {
	m.ID.Wire(c)
	m.VerificationShare.Wire(c)
}

// Wire implements the canonical encoding.
func (s *SecretShare) Wire(c *wire.Codec) {
	s.ID.Wire(c)
	WireScalar(c, &s.Scalar)
}

// WireScalar codes a scalar in 32 bytes and rejects a value that is not reduced.
func WireScalar(c *wire.Codec, scalar *edwards25519.Scalar) {
	encoding := scalar.Bytes()
	defer clear(encoding)
	c.Fixed(encoding)
	if c.Decoding() {
		_, err := scalar.SetCanonicalBytes(encoding)
		c.Fail(err)
	}
}

func (g *Group) checkStructure() error {
	if g.Threshold == 0 || int(g.Threshold) > len(g.Members) || len(g.Members) > MaxMembers {
		return fmt.Errorf("threshold is %d of %d members, expected 1 ≤ threshold ≤ members ≤ %d", g.Threshold, len(g.Members), MaxMembers)
	}
	var previous schema.MemberID
	for _, member := range g.Members {
		if member.ID <= previous {
			return fmt.Errorf("member %d follows %d, expected ascending nonzero identifiers", member.ID, previous)
		}
		previous = member.ID
	}
	return nil
}

// FindMember returns the index of id in g.Members.
func (g *Group) FindMember(id schema.MemberID) (index int, found bool) {
	return slices.BinarySearchFunc(g.Members, id, func(m Member, id schema.MemberID) int { return cmp.Compare(m.ID, id) })
}

// CheckShare returns an error unless share matches its member's verification share.
func (g *Group) CheckShare(share *SecretShare) error {
	index, found := g.FindMember(share.ID)
	if !found {
		return fmt.Errorf("member %d is not in the group", share.ID)
	}
	if share.VerificationShare() != g.Members[index].VerificationShare {
		return fmt.Errorf("secret share of member %d does not match its verification share", share.ID)
	}
	return nil
}

// VerificationShare returns the public half of s.
func (s *SecretShare) VerificationShare() schema.PublicKey {
	return schema.PublicKey(new(edwards25519.Point).ScalarBaseMult(&s.Scalar).Bytes())
}

// IdentifierScalar returns id as a scalar: the argument of the sharing polynomial for that member.
func IdentifierScalar(id schema.MemberID) *edwards25519.Scalar {
	var encoding [32]byte
	binary.LittleEndian.PutUint16(encoding[:], uint16(id))
	scalar, _ := edwards25519.NewScalar().SetCanonicalBytes(encoding[:]) // every 16-bit value is reduced
	return scalar
}

// LagrangeCoefficient returns the weight of the share of id when the shares of participants are
// interpolated at zero. Participants must be distinct and nonzero, and include id.
func LagrangeCoefficient(id schema.MemberID, participants []schema.MemberID) (*edwards25519.Scalar, error) {
	if !slices.Contains(participants, id) {
		return nil, fmt.Errorf("member %d is not among the participants %v", id, participants)
	}
	numerator, denominator := IdentifierScalar(1), IdentifierScalar(1)
	for i, other := range participants {
		if other == 0 || slices.Contains(participants[:i], other) {
			return nil, errors.New("participants must be distinct and nonzero")
		}
		if other != id {
			x := IdentifierScalar(other)
			numerator.Multiply(numerator, x)
			denominator.Multiply(denominator, x.Subtract(x, IdentifierScalar(id)))
		}
	}
	return numerator.Multiply(numerator, denominator.Invert(denominator)), nil
}
