package frost

import (
	"crypto/sha512"
	"encoding"
	"errors"
	"fmt"
	"hash"
	"slices"

	"filippo.io/edwards25519"

	"github.com/lomafreight/septet/internal/curve"
	"github.com/lomafreight/septet/schema"
)

// A Key is a Group whose points are checked and decoded. It is immutable.
type Key struct {
	encoding           schema.PublicKey
	negated            *curve.FixedPoint
	verificationShares map[schema.MemberID]*edwards25519.Point
}

// NewKey returns the Key of group, or an error unless all its points have prime order.
func NewKey(group *Group) (*Key, error) {
	if err := group.checkStructure(); err != nil {
		return nil, err
	}
	point, err := decodePoint(group.PublicKey)
	if err != nil {
		return nil, fmt.Errorf("group key: %w", err)
	}
	key := &Key{group.PublicKey, curve.NewFixedPoint(point.Negate(point)), map[schema.MemberID]*edwards25519.Point{}}
	for _, member := range group.Members {
		if key.verificationShares[member.ID], err = decodePoint(member.VerificationShare); err != nil {
			return nil, fmt.Errorf("verification share of member %d: %w", member.ID, err)
		}
	}
	return key, nil
}

func decodePoint(encoding schema.PublicKey) (*edwards25519.Point, error) {
	if err := encoding.Validate(); err != nil {
		return nil, err
	}
	return new(edwards25519.Point).SetBytes(encoding[:])
}

// A SignerSet is the members that sign together, with their Lagrange coefficients. It is immutable.
type SignerSet struct {
	ids          []schema.MemberID
	encodedIDs   [][]byte
	coefficients []*edwards25519.Scalar
}

// NewSignerSet returns the set of ids, which must be exactly a threshold of group, in ascending
// order. The set serves every Key that has the members and threshold of group.
func NewSignerSet(group *Group, ids []schema.MemberID) (*SignerSet, error) {
	if len(ids) != int(group.Threshold) || !slices.IsSorted(ids) {
		return nil, fmt.Errorf("signers are %v, expected %d in ascending order", ids, group.Threshold)
	}
	set := &SignerSet{ids: slices.Clone(ids)}
	for _, id := range ids {
		if _, found := group.FindMember(id); !found {
			return nil, fmt.Errorf("signer %d is not in the group", id)
		}
		coefficient, err := LagrangeCoefficient(id, ids)
		if err != nil {
			return nil, err
		}
		set.coefficients = append(set.coefficients, coefficient)
		set.encodedIDs = append(set.encodedIDs, IdentifierScalar(id).Bytes())
	}
	return set, nil
}

// An Input is one message to sign.
type Input struct {
	Key     *Key
	Message []byte
}

// A Batch holds the public values from which one SignerSet signs several inputs. A coordinator that
// is also a signer uses one Batch for both roles. It is immutable.
type Batch struct {
	signers *SignerSet
	// These have one element per input.
	keys             []*Key
	groupCommitments [][32]byte
	challenges       []edwards25519.Scalar
	// These have one element per input and signer.
	hiding, binding []curve.Point
	bindingFactors  []edwards25519.Scalar
}

// NewBatch derives the binding factors, group commitment and challenge of each input. Commitments
// holds those of all signers for the first input, then those for the second, and so on.
func NewBatch(signers *SignerSet, inputs []Input, commitments []Commitment) (*Batch, error) {
	termCount := len(commitments)
	if termCount != len(inputs)*len(signers.ids) {
		return nil, fmt.Errorf("%d commitments for %d inputs and %d signers", termCount, len(inputs), len(signers.ids))
	}
	eighths := make([]curve.Point, 2*termCount)
	for i := range commitments {
		if err := commitments[i].Check(); err != nil {
			return nil, fmt.Errorf("commitment %d: %w", i, err)
		}
		eighths[i], eighths[termCount+i] = commitments[i].Hiding, commitments[i].Binding
	}
	points := curve.MultiplyByCofactor(eighths)
	batch := &Batch{
		signers:          signers,
		keys:             make([]*Key, len(inputs)),
		groupCommitments: make([][32]byte, len(inputs)),
		challenges:       make([]edwards25519.Scalar, len(inputs)),
		hiding:           points[:termCount],
		binding:          points[termCount:],
		bindingFactors:   make([]edwards25519.Scalar, termCount),
	}
	batch.deriveBindingFactors(inputs)

	var buffer []byte
	for i, sum := range curve.SumProducts(len(signers.ids), batch.hiding, batch.bindingFactors, batch.binding) {
		batch.keys[i], batch.groupCommitments[i] = inputs[i].Key, sum.Compress()
		buffer = append(append(buffer[:0], batch.groupCommitments[i][:]...), inputs[i].Key.encoding[:]...)
		buffer = append(buffer, inputs[i].Message...)
		digest := sha512.Sum512(buffer)
		reduceDigest(&batch.challenges[i], digest[:])
	}
	return batch, nil
}

// A resumableHash can save and restore its state, as sha512.New documents.
type resumableHash interface {
	hash.Hash
	encoding.BinaryAppender
	encoding.BinaryUnmarshaler
}

// deriveBindingFactors implements section 4.4 of the RFC.
func (b *Batch) deriveBindingFactors(inputs []Input) {
	var buffer, prefixState []byte
	hasher, _ := sha512.New().(resumableHash)
	for i, input := range inputs {
		firstTerm := i * len(b.signers.ids)
		buffer = append(append(buffer[:0], contextString+"msg"...), input.Message...)
		messageDigest := sha512.Sum512(buffer)

		buffer = append(buffer[:0], contextString+"com"...)
		for signer, id := range b.signers.encodedIDs {
			hiding, binding := b.hiding[firstTerm+signer].Compress(), b.binding[firstTerm+signer].Compress()
			buffer = append(append(append(buffer, id...), hiding[:]...), binding[:]...)
		}
		commitmentDigest := sha512.Sum512(buffer)

		buffer = append(append(buffer[:0], contextString+"rho"...), input.Key.encoding[:]...)
		buffer = append(append(buffer, messageDigest[:]...), commitmentDigest[:]...)
		// The signers' inputs share their first SHA-512 block, which is compressed once.
		hasher.Reset()
		hasher.Write(buffer)
		prefixState, _ = hasher.AppendBinary(prefixState[:0])
		for signer, id := range b.signers.encodedIDs {
			_ = hasher.UnmarshalBinary(prefixState) // the hasher wrote it
			hasher.Write(id)
			reduceDigest(&b.bindingFactors[firstTerm+signer], hasher.Sum(buffer[:0]))
		}
	}
}

// Sign returns the signature share for the input at index, and erases nonce. The caller must have
// checked that the signer's commitment for that input is the commitment of nonce.
func (b *Batch) Sign(index int, share *SecretShare, nonce *Nonce) (edwards25519.Scalar, error) {
	defer func() { *nonce = Nonce{} }()
	var result edwards25519.Scalar
	signer := slices.Index(b.signers.ids, share.ID)
	if signer < 0 {
		return result, fmt.Errorf("member %d is not among the signers %v", share.ID, b.signers.ids)
	}
	if nonce.hiding.Equal(&result) == 1 {
		return result, errors.New("nonce is already used")
	}
	result.Multiply(b.signers.coefficients[signer], &b.challenges[index])
	result.MultiplyAdd(&result, &share.Scalar, &nonce.hiding)
	result.MultiplyAdd(&nonce.binding, &b.bindingFactors[index*len(b.signers.ids)+signer], &result)
	return result, nil
}
