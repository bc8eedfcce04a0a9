package frost

import (
	"crypto/sha512"
	"encoding"
	"errors"
	"fmt"
	"hash"
	"slices"

	"filippo.io/edwards25519"

	"github.com/lomafreight/septet/internal/crypto/curve"
	"github.com/lomafreight/septet/schema"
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
		for signer := range signers.ids {
			term := b.getTermIndex(i, signer)
			products.AddTerm(&b.bindingFactors[term], &binding[term])
		}
		sum := products.Evaluate()
		for signer := range signers.ids {
			sum.Add(&sum, &hiding[b.getTermIndex(i, signer)])
		}
		b.groupCommitments[i] = sum
	}
	groupCommitments := make([]Eighth, len(inputs))
	for i, coordinates := range curve.Normalize(b.groupCommitments) {
		groupCommitments[i] = Eighth(coordinates)
	}
	b.deriveChallenges(inputs)
	return b, groupCommitments, nil
}

// VerifyBatch returns the same Batch as NewBatch, or an error if groupCommitments are not those of
// NewBatch. Checking them together takes fewer doublings than computing each. Nonces are those of
// the commitments of the signer self, one for each input, and remain unused.
func VerifyBatch(signers *SignerSet, inputs []Input, commitments []Commitment, groupCommitments []Eighth, self schema.MemberID, nonces []Nonce) (*Batch, error) {
	if len(groupCommitments) != len(inputs) || len(nonces) != len(inputs) {
		return nil, fmt.Errorf("%d group commitments and %d nonces for %d inputs", len(groupCommitments), len(nonces), len(inputs))
	}
	ownSigner, err := signers.findSigner(self)
	if err != nil {
		return nil, err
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
	if !b.verifyGroupCommitments(ownSigner, nonces) {
		return nil, errors.New("a group commitment does not match the signers' commitments")
	}
	return b, nil
}

// verifyGroupCommitments checks Σ hiding - R + Σ bindingFactor·binding = 0 for each input. The binding
// points of ownSigner are known multiples of the base point, so their terms merge into one.
func (b *Batch) verifyGroupCommitments(ownSigner int, nonces []Nonce) bool {
	// Any binding factor of an input is a hash of its key, its message and all its commitments.
	transcript := []byte("septet/v1/group-commitments")
	for i := range nonces {
		transcript = append(transcript, b.bindingFactors[b.getTermIndex(i, 0)].Bytes()...)
		transcript = append(transcript, b.encodedGroupCommitments[i][:]...)
	}
	var sum curve.Combination
	sum.Grow(len(b.binding))
	var product, secretScalar edwards25519.Scalar
	differences := make([]curve.Point, len(nonces))
	for i, weight := range curve.DeriveWeights(transcript, len(nonces)) {
		difference := differences[i].Negate(&b.groupCommitments[i])
		for signer := range b.signers.ids {
			term := b.getTermIndex(i, signer)
			difference.Add(difference, &b.hiding[term])
			if product.Multiply(&weight, &b.bindingFactors[term]); signer == ownSigner {
				secretScalar.MultiplyAdd(&product, &nonces[i].binding, &secretScalar)
			} else {
				sum.AddTerm(&product, &b.binding[term])
			}
		}
		sum.AddTerm(&weight, difference)
	}
	// The merged scalar would reveal a nonce, so it stays out of the variable-time sum.
	total, ownTerm := sum.Evaluate(), new(curve.Point).MultiplyBase(&secretScalar)
	return total.Add(&total, ownTerm).IsIdentity()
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

// getTermIndex returns the index in hiding, binding and bindingFactors for an input and a signer.
func (b *Batch) getTermIndex(input, signer int) int { return input*len(b.signers.ids) + signer }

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
		firstTerm := b.getTermIndex(i, 0)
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
	signer, err := b.signers.findSigner(share.ID)
	if err != nil {
		return result, err
	}
	if nonce.hiding.Equal(&result) == 1 {
		return result, errors.New("nonce is already used")
	}
	result.Multiply(b.signers.coefficients[signer], &b.challenges[index])
	result.MultiplyAdd(&result, &share.Scalar, &nonce.hiding)
	result.MultiplyAdd(&nonce.binding, &b.bindingFactors[b.getTermIndex(index, signer)], &result)
	return result, nil
}
