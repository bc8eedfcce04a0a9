package frost

import (
	"crypto/sha512"
	"encoding"
	"errors"
	"fmt"
	"hash"
	"iter"
	"slices"

	"filippo.io/edwards25519"

	"github.com/lomafreight/septet/internal/curve"
)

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
	keys                    []*Key
	groupCommitments        []curve.Point
	encodedGroupCommitments [][32]byte
	challenges              []edwards25519.Scalar
	// These have one element per input and signer.
	hiding, binding []curve.Point
	bindingFactors  []edwards25519.Scalar
}

// NewBatch computes the group commitment of each input, for the coordinator to pass to VerifyBatch
// at each signer. Commitments holds those of all signers for the first input, then for the second,
// and so on.
func NewBatch(signers *SignerSet, inputs []Input, commitments []Commitment) (*Batch, []Eighth, error) {
	b, eighths, err := decodeBatch(signers, inputs, commitments)
	if err != nil {
		return nil, nil, err
	}
	hiding, binding := eighths[:len(commitments)], eighths[len(commitments):]
	for i := range inputs {
		var products curve.Combination
		products.Grow(len(signers.ids))
		for term := range b.listTerms(i) {
			products.AddTerm(&b.bindingFactors[term], &binding[term])
		}
		sum := &b.groupCommitments[i]
		*sum = products.Evaluate()
		for term := range b.listTerms(i) {
			sum.Add(sum, &hiding[term])
		}
	}
	groupCommitments := make([]Eighth, len(inputs))
	for i, coordinates := range curve.Normalize(b.groupCommitments) {
		groupCommitments[i] = Eighth(coordinates)
	}
	b.deriveChallenges(inputs)
	return b, groupCommitments, nil
}

// VerifyBatch returns the same Batch as NewBatch, or an error if groupCommitments are not those of
// NewBatch. Checking them together takes fewer doublings than computing each.
func VerifyBatch(signers *SignerSet, inputs []Input, commitments []Commitment, groupCommitments []Eighth) (*Batch, error) {
	if len(groupCommitments) != len(inputs) {
		return nil, fmt.Errorf("%d group commitments for %d inputs", len(groupCommitments), len(inputs))
	}
	b, _, err := decodeBatch(signers, inputs, commitments)
	if err != nil {
		return nil, err
	}
	for i := range groupCommitments {
		if err := groupCommitments[i].decode(&b.groupCommitments[i]); err != nil {
			return nil, fmt.Errorf("group commitment %d: %w", i, err)
		}
	}
	b.deriveChallenges(inputs)

	// Any binding factor of an input is a hash of its key, its message and all its commitments.
	transcript := []byte("septet/v1/group-commitments")
	for i := range inputs {
		transcript = append(transcript, b.bindingFactors[i*len(signers.ids)].Bytes()...)
		transcript = append(transcript, b.encodedGroupCommitments[i][:]...)
	}
	// Each equation is Σ hiding - R + Σ bindingFactor·binding = 0.
	var sum curve.Combination
	sum.Grow(len(commitments) + len(inputs))
	weights := curve.DeriveWeights(transcript, len(inputs))
	for i := range inputs {
		difference := new(curve.Point).Negate(&b.groupCommitments[i])
		for term := range b.listTerms(i) {
			difference.Add(difference, &b.hiding[term])
			sum.AddTerm(edwards25519.NewScalar().Multiply(&weights[i], &b.bindingFactors[term]), &b.binding[term])
		}
		sum.AddTerm(&weights[i], difference)
	}
	if total := sum.Evaluate(); !total.IsIdentity() {
		return nil, errors.New("a group commitment does not match the signers' commitments")
	}
	return b, nil
}

// decodeBatch returns a Batch that lacks group commitments and challenges, and the eighths of its
// hiding points followed by those of its binding points.
func decodeBatch(signers *SignerSet, inputs []Input, commitments []Commitment) (*Batch, []curve.Point, error) {
	termCount := len(commitments)
	if termCount != len(inputs)*len(signers.ids) {
		return nil, nil, fmt.Errorf("%d commitments for %d inputs and %d signers", termCount, len(inputs), len(signers.ids))
	}
	eighths := make([]curve.Point, 2*termCount)
	for i := range commitments {
		if err := commitments[i].decode(&eighths[i], &eighths[termCount+i]); err != nil {
			return nil, nil, fmt.Errorf("commitment %d: %w", i, err)
		}
	}
	points := slices.Clone(eighths)
	coordinates := clearCofactors(points)
	b := &Batch{
		signers:                 signers,
		keys:                    make([]*Key, len(inputs)),
		encodedGroupCommitments: make([][32]byte, len(inputs)),
		groupCommitments:        make([]curve.Point, len(inputs)),
		challenges:              make([]edwards25519.Scalar, len(inputs)),
		hiding:                  points[:termCount],
		binding:                 points[termCount:],
		bindingFactors:          make([]edwards25519.Scalar, termCount),
	}
	b.deriveBindingFactors(inputs, coordinates[:termCount], coordinates[termCount:])
	return b, eighths, nil
}

// listTerms yields the indexes in hiding, binding and bindingFactors of the input at index.
func (b *Batch) listTerms(index int) iter.Seq[int] {
	return func(yield func(int) bool) {
		for signer := range b.signers.ids {
			if !yield(index*len(b.signers.ids) + signer) {
				return
			}
		}
	}
}

// deriveChallenges implements section 4.6 of the RFC. It first multiplies groupCommitments, which
// hold eighths until then, by 8.
func (b *Batch) deriveChallenges(inputs []Input) {
	coordinates := clearCofactors(b.groupCommitments)
	var buffer []byte
	for i, input := range inputs {
		b.keys[i], b.encodedGroupCommitments[i] = input.Key, coordinates[i].Bytes()
		buffer = append(append(buffer[:0], b.encodedGroupCommitments[i][:]...), input.Key.encoding[:]...)
		buffer = append(buffer, input.Message...)
		digest := sha512.Sum512(buffer)
		reduceDigest(&b.challenges[i], digest[:])
	}
}

// A resumableHash can save and restore its state, as sha512.New documents.
type resumableHash interface {
	hash.Hash
	encoding.BinaryAppender
	encoding.BinaryUnmarshaler
}

// deriveBindingFactors implements section 4.4 of the RFC.
func (b *Batch) deriveBindingFactors(inputs []Input, hiding, binding []curve.Affine) {
	var buffer, prefixState []byte
	hasher, _ := sha512.New().(resumableHash)
	for i, input := range inputs {
		firstTerm := i * len(b.signers.ids)
		buffer = append(append(buffer[:0], contextString+"msg"...), input.Message...)
		messageDigest := sha512.Sum512(buffer)

		buffer = append(buffer[:0], contextString+"com"...)
		for signer, id := range b.signers.encodedIDs {
			encodedHiding, encodedBinding := hiding[firstTerm+signer].Bytes(), binding[firstTerm+signer].Bytes()
			buffer = append(append(append(buffer, id...), encodedHiding[:]...), encodedBinding[:]...)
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
