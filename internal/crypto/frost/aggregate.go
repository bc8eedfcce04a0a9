package frost

import (
	"fmt"

	"filippo.io/edwards25519"

	"github.com/lomafreight/septet/internal/crypto/curve"
	"github.com/lomafreight/septet/schema"
)

// An InvalidShareError reports a signature that does not verify.
type InvalidShareError struct {
	// Culprits are the signers whose shares of the first such signature are invalid. It is empty
	// only if the verification shares of the Key do not interpolate to its public key.
	Culprits []schema.MemberID
}

func (e *InvalidShareError) Error() string {
	return fmt.Sprintf("signature shares of members %v are invalid", e.Culprits)
}

// Aggregate returns the signature of each input, given shares[signer][input]. It verifies each
// signature. Only after a failure does it check single shares, to return an *InvalidShareError. Under
// FROST3 that takes the commitments which SumCommitments accepted.
func (b *Batch) Aggregate(shares [][]edwards25519.Scalar, commitments [][]Commitment) ([]schema.Signature, error) {
	if len(shares) != len(b.signers.ids) {
		return nil, fmt.Errorf("shares of %d signers, expected %d", len(shares), len(b.signers.ids))
	}
	sums := make([]edwards25519.Scalar, len(b.keys))
	for signer, signerShares := range shares {
		if len(signerShares) != len(sums) {
			return nil, fmt.Errorf("%d shares of member %d, expected %d", len(signerShares), b.signers.ids[signer], len(sums))
		}
		for i := range sums {
			sums[i].Add(&sums[i], &signerShares[i])
		}
	}
	signatures := make([]schema.Signature, len(sums))
	for i := range signatures {
		copy(signatures[i][:32], b.encodedGroupCommitments[i][:])
		copy(signatures[i][32:], sums[i].Bytes())
	}
	if !b.verifySignatures(0, sums) {
		for i := range sums {
			if !b.verifySignatures(i, sums[i:i+1]) {
				return nil, &InvalidShareError{b.findCulprits(i, shares, commitments)}
			}
		}
	}
	return signatures, nil
}

// verifySignatures checks R + c·A - z·B = 0 for the inputs from firstIndex, whose z are sums. That is
// the equation of crypto/ed25519, with which a batch cannot disagree here: R and A have prime order
// and canonical encodings.
func (b *Batch) verifySignatures(firstIndex int, sums []edwards25519.Scalar) bool {
	keys, challenges := b.keys[firstIndex:], b.challenges[firstIndex:]
	transcript := append(make([]byte, 0, 64*(len(sums)+1)), "septet/v1/signatures"...)
	for i := range sums {
		transcript = append(append(transcript, challenges[i].Bytes()...), sums[i].Bytes()...)
	}
	var sum curve.Combination
	sum.Grow(len(sums))
	baseScalar, keyScalars := edwards25519.NewScalar(), map[*Key]edwards25519.Scalar{}
	for i, weight := range curve.DeriveWeights(transcript, len(sums)) {
		keyScalar := keyScalars[keys[i]]
		keyScalars[keys[i]] = *keyScalar.MultiplyAdd(&weight, &challenges[i], &keyScalar)
		baseScalar.MultiplyAdd(&weight, &sums[i], baseScalar)
		sum.AddTerm(&weight, &b.groupCommitments[firstIndex+i])
	}
	// The full scalars use tables, so that the sum needs only the doublings of the weights.
	total := sum.Evaluate()
	baseScalar.Negate(baseScalar)
	for key, scalar := range keyScalars { // the order does not affect the sum
		product := key.getTable().CombineWithBase(&scalar, baseScalar)
		total.Add(&total, &product)
		baseScalar = edwards25519.NewScalar()
	}
	return total.IsIdentity()
}

// findCulprits returns the signers for which Dᵢ + b·Eᵢ + c·λᵢ·Xᵢ - zᵢ·B is not 0, for the input at index.
func (b *Batch) findCulprits(index int, shares [][]edwards25519.Scalar, commitments [][]Commitment) (culprits []schema.MemberID) {
	for signer, id := range b.signers.ids {
		var hiding, binding curve.Point
		var products curve.Combination
		if b.openings != nil {
			_ = b.openings[signer].Points[index].decode(&hiding) // VerifyOpenings has checked it
		} else {
			_ = commitments[signer][index].decode(&hiding, &binding) // SumCommitments has checked it
			products.AddTerm(&b.bindingFactors[index], binding.MultiplyByCofactor(&binding))
		}
		products.AddTerm(edwards25519.NewScalar().Multiply(&b.challenges[index], b.signers.coefficients[signer]), b.keys[index].verificationShares[id].point)
		products.AddBaseTerm(edwards25519.NewScalar().Negate(&shares[signer][index]))
		sum := products.Evaluate()
		sum.Add(&sum, hiding.MultiplyByCofactor(&hiding))
		if !sum.IsIdentity() {
			culprits = append(culprits, id)
		}
	}
	return culprits
}
