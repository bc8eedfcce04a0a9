package frost

import (
	"cmp"
	"errors"
	"fmt"

	"filippo.io/edwards25519"

	"github.com/lomafreight/septet/internal/base/scratch"
	"github.com/lomafreight/septet/internal/crypto/batchhash"
	"github.com/lomafreight/septet/internal/crypto/curve"
)

// bindingFactorDomain has 32 bytes that encode no point, so no challenge hashes the same input.
const bindingFactorDomain = "septet/v1/frost3/binding-factor/"

// challengeGroupLength challenges share a buffer.
const challengeGroupLength = 16

var bufferPool scratch.Pool[batchhash.Buffer]

// An Input is one message to sign.
type Input struct {
	Key     *Key
	Message []byte
}

// A Batch holds the public values from which one SignerSet signs several inputs, each in its own
// instance of the scheme. A coordinator that is also a signer uses one Batch for both roles. It is immutable.
type Batch struct {
	signers *SignerSet
	// openings has one element per signer under commit-reveal, which has no bindingFactors. It is nil under FROST3.
	openings []Opening
	// These have one element per input.
	keys                    []*Key
	bindingFactors          []edwards25519.Scalar
	groupCommitments        []curve.Point
	encodedGroupCommitments [][32]byte
	challenges              []edwards25519.Scalar
}

// NewBatch computes the group commitment of each input from the result of SumCommitments, for the
// coordinator to pass to VerifyBatch at each signer.
func NewBatch(signers *SignerSet, inputs []Input, sums []Commitment) (*Batch, []Eighth, error) {
	b, _, binding, err := decodeBatch(signers, inputs, sums)
	if err != nil {
		return nil, nil, err
	}
	// Each R/8 is followed by its R, so that one inversion serves both.
	points := make([]curve.Point, 2*len(inputs))
	scalars := make([]edwards25519.Scalar, len(inputs))
	for i := range scalars {
		scalars[i].Multiply(&b.bindingFactors[i], inverseCofactor)
	}
	products := curve.MultiplyAll(scalars, binding)
	for i := range inputs {
		// R/8 = D/8 + (b/8)·E
		eighth := &points[2*i]
		_ = sums[i].Hiding.decode(eighth) // decodeBatch has checked it
		points[2*i+1].MultiplyByCofactor(eighth.Add(eighth, &products[i]))
	}
	groupCommitments, coordinates := make([]Eighth, len(inputs)), curve.Normalize(points)
	for i := range inputs {
		groupCommitments[i] = Eighth(coordinates[2*i])
		b.groupCommitments[i], coordinates[i] = points[2*i+1], coordinates[2*i+1]
	}
	b.deriveChallenges(inputs, coordinates)
	return b, groupCommitments, nil
}

// VerifyBatch returns the same Batch as NewBatch, or an error if groupCommitments are not those of
// NewBatch. Checking them together takes fewer doublings than computing each. Sums are untrusted:
// the scheme is unforgeable even if they omit the signer's own commitment.
func VerifyBatch(signers *SignerSet, inputs []Input, sums []Commitment, groupCommitments []Eighth) (*Batch, error) {
	if len(groupCommitments) != len(inputs) {
		return nil, fmt.Errorf("%d group commitments for %d inputs", len(groupCommitments), len(inputs))
	}
	b, hiding, binding, err := decodeBatch(signers, inputs, sums)
	if err != nil {
		return nil, err
	}
	for i := range groupCommitments {
		err := groupCommitments[i].decodeProduct(&b.groupCommitments[i])
		if err != nil {
			return nil, fmt.Errorf("group commitment %d: %w", i, err)
		}
	}
	b.deriveChallenges(inputs, curve.Normalize(b.groupCommitments))
	if !b.verifyGroupCommitments(hiding, binding) {
		return nil, errors.New("a group commitment does not match the sum of the signers' commitments")
	}
	return b, nil
}

// verifyGroupCommitments checks D - R + b·E = 0 for each input. It overwrites hiding.
func (b *Batch) verifyGroupCommitments(hiding, binding []curve.Point) bool {
	// A binding factor is a hash of D and E, so the transcript determines the equations.
	transcript := append(make([]byte, 0, 64*(len(hiding)+1)), "septet/v1/group-commitments"...)
	for i := range hiding {
		transcript = append(append(transcript, b.bindingFactors[i].Bytes()...), b.encodedGroupCommitments[i][:]...)
	}
	var sum curve.Combination
	sum.Grow(2 * len(hiding))
	var product edwards25519.Scalar
	var negated curve.Point
	for i, weight := range curve.DeriveWeights(transcript, len(hiding)) {
		sum.AddTerm(&weight, hiding[i].Add(&hiding[i], negated.Negate(&b.groupCommitments[i])))
		sum.AddTerm(product.Multiply(&weight, &b.bindingFactors[i]), &binding[i])
	}
	total := sum.Evaluate()
	return total.IsIdentity()
}

func allocateBatch(signers *SignerSet, inputs []Input) *Batch {
	b := &Batch{
		signers:                 signers,
		keys:                    make([]*Key, len(inputs)),
		groupCommitments:        make([]curve.Point, len(inputs)),
		encodedGroupCommitments: make([][32]byte, len(inputs)),
		challenges:              make([]edwards25519.Scalar, len(inputs)),
	}
	for i, input := range inputs {
		b.keys[i] = input.Key
	}
	return b
}

// decodeBatch returns a Batch that lacks group commitments and challenges, and D and E of each input.
func decodeBatch(signers *SignerSet, inputs []Input, sums []Commitment) (b *Batch, hiding, binding []curve.Point, err error) {
	inputCount := len(inputs)
	if len(sums) != inputCount {
		return nil, nil, nil, fmt.Errorf("%d commitment sums for %d inputs", len(sums), inputCount)
	}
	points := make([]curve.Point, 2*inputCount)
	hiding, binding = points[:inputCount], points[inputCount:]
	for i := range sums {
		err := cmp.Or(sums[i].Hiding.decodeProduct(&hiding[i]), sums[i].Binding.decodeProduct(&binding[i]))
		if err != nil {
			return nil, nil, nil, fmt.Errorf("commitment sum %d: %w", i, err)
		}
	}
	coordinates := curve.Normalize(points)
	b = allocateBatch(signers, inputs)
	b.bindingFactors = make([]edwards25519.Scalar, inputCount)
	var buffer []byte
	for i, input := range inputs {
		encodedHiding, encodedBinding := coordinates[i].Bytes(), coordinates[inputCount+i].Bytes()
		buffer = append(append(append(buffer[:0], bindingFactorDomain...), input.Key.encoding[:]...), signers.encoding...)
		buffer = append(append(append(buffer, encodedHiding[:]...), encodedBinding[:]...), input.Message...)
		hashToScalar(&b.bindingFactors[i], buffer)
	}
	return b, hiding, binding, nil
}

// deriveChallenges takes the coordinates of groupCommitments, encodes them and computes the challenges of RFC 8032.
func (b *Batch) deriveChallenges(inputs []Input, coordinates []curve.Affine) {
	borrowed := bufferPool.Borrow(1)
	defer borrowed.Release()
	buffer := &borrowed.Elements[0]
	for start := 0; start < len(inputs); start += challengeGroupLength {
		buffer.Reset()
		for i := start; i < min(start+challengeGroupLength, len(inputs)); i++ {
			b.encodedGroupCommitments[i] = coordinates[i].Bytes()
			buffer.Bytes = append(append(append(buffer.Bytes, b.encodedGroupCommitments[i][:]...), inputs[i].Key.encoding[:]...), inputs[i].Message...)
			buffer.EndMessage()
		}
		hashToScalars(b.challenges[start:], buffer.ListMessages())
	}
}

// Sign returns the signature share for the input at index, and erases nonce.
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
	if nonce.isHashed != (b.openings != nil) {
		return result, errors.New("nonce is for the other scheme")
	}
	result.Multiply(b.signers.coefficients[signer], &b.challenges[index])
	result.MultiplyAdd(&result, &share.Scalar, &nonce.hiding)
	if !nonce.isHashed {
		result.MultiplyAdd(&nonce.binding, &b.bindingFactors[index], &result)
	}
	return result, nil
}
