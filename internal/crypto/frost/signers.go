package frost

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sync"

	"filippo.io/edwards25519"

	"github.com/lomafreight/septet/internal/crypto/curve"
	"github.com/lomafreight/septet/schema"
)

var identityEncoding = schema.PublicKey{1}

// A Key is a Group whose points are checked and decoded. It is immutable.
type Key struct {
	encoding           schema.PublicKey
	getTable           func() *curve.Table
	verificationShares map[schema.MemberID]*verificationShare
}

// NewKey returns the Key of group, or an error unless all its points have prime order. A
// verification share may also be the identity: the last dealer can make its own share zero, which
// reveals only what that member could publish anyway.
func NewKey(group *Group) (*Key, error) {
	if err := group.checkStructure(); err != nil {
		return nil, err
	}
	point, err := decodePoint(group.PublicKey)
	if err != nil {
		return nil, fmt.Errorf("group key: %w", err)
	}
	key := &Key{group.PublicKey, sync.OnceValue(func() *curve.Table { return curve.NewTable(point) }), map[schema.MemberID]*verificationShare{}}
	for _, member := range group.Members {
		sharePoint, err := decodeVerificationShare(member.VerificationShare)
		if err != nil {
			return nil, fmt.Errorf("verification share of member %d: %w", member.ID, err)
		}
		key.verificationShares[member.ID] = newVerificationShare(member.VerificationShare, sharePoint)
	}
	return key, nil
}

func decodeVerificationShare(encoding schema.PublicKey) (*curve.Point, error) {
	if encoding != identityEncoding {
		return decodePoint(encoding)
	}
	point := new(curve.Point)
	return point, point.SetBytes(encoding)
}

func decodePoint(encoding schema.PublicKey) (*curve.Point, error) {
	if err := encoding.Validate(); err != nil {
		return nil, err
	}
	point := new(curve.Point)
	return point, point.SetBytes(encoding)
}

// A SignerSet is the members that sign together, with their Lagrange coefficients. It is immutable.
type SignerSet struct {
	ids          []schema.MemberID
	encoding     []byte // the number of ids, then each
	coefficients []*edwards25519.Scalar
}

// NewSignerSet returns the set of ids, which must be exactly a threshold of group, in ascending
// order. The set serves every Key that has the members and threshold of group.
func NewSignerSet(group *Group, ids []schema.MemberID) (*SignerSet, error) {
	if len(ids) != int(group.Threshold) || !slices.IsSorted(ids) {
		return nil, fmt.Errorf("signers are %v, expected %d in ascending order", ids, group.Threshold)
	}
	set := &SignerSet{ids: slices.Clone(ids), encoding: []byte{byte(len(ids))}}
	for _, id := range ids {
		if _, found := group.FindMember(id); !found {
			return nil, fmt.Errorf("signer %d is not in the group", id)
		}
		coefficient, err := LagrangeCoefficient(id, ids)
		if err != nil {
			return nil, err
		}
		set.coefficients = append(set.coefficients, coefficient)
		set.encoding = binary.BigEndian.AppendUint16(set.encoding, uint16(id))
	}
	return set, nil
}

// findSigner returns the index of id in the set.
func (s *SignerSet) findSigner(id schema.MemberID) (int, error) {
	index := slices.Index(s.ids, id)
	if index < 0 {
		return 0, fmt.Errorf("member %d is not among the signers %v", id, s.ids)
	}
	return index, nil
}
