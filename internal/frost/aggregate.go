package frost

import (
	"fmt"

	"filippo.io/edwards25519"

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
// signature, and checks single shares only after a failure, to return an *InvalidShareError.
func (b *Batch) Aggregate(shares [][]edwards25519.Scalar) ([]schema.Signature, error) {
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
	if len(sums) > 1 && b.verifyTogether(sums) {
		return signatures, nil
	}
	for i, key := range b.keys {
		negatedKey := new(edwards25519.Point).Negate(key.point)
		if new(edwards25519.Point).VarTimeDoubleScalarBaseMult(&b.challenges[i], negatedKey, &sums[i]).Equal(&b.groupCommitments[i]) != 1 {
			return nil, &InvalidShareError{b.findCulprits(i, shares)}
		}
	}
	return signatures, nil
}

// verifyTogether checks R + c·A - z·B = 0 for each input. That is the equation of crypto/ed25519,
// with which a batch cannot disagree here: R and A have prime order and canonical encodings.
func (b *Batch) verifyTogether(sums []edwards25519.Scalar) bool {
	transcript := []byte("septet/v1/signatures")
	for i := range sums {
		transcript = append(append(transcript, b.challenges[i].Bytes()...), sums[i].Bytes()...)
	}
	var sum linearCombination
	weights, baseScalar := deriveWeights(transcript, len(sums)), edwards25519.NewScalar()
	keyScalars := map[*Key]*edwards25519.Scalar{}
	for i, key := range b.keys {
		if keyScalars[key] == nil {
			keyScalars[key] = edwards25519.NewScalar()
			sum.addTerm(keyScalars[key], key.point)
		}
		keyScalars[key].MultiplyAdd(&weights[i], &b.challenges[i], keyScalars[key])
		baseScalar.MultiplyAdd(&weights[i], &sums[i], baseScalar)
		sum.addTerm(&weights[i], &b.groupCommitments[i])
	}
	sum.addTerm(baseScalar.Negate(baseScalar), edwards25519.NewGeneratorPoint())
	return sum.isIdentity()
}

// findCulprits implements section 5.4 of the RFC for the input at index.
func (b *Batch) findCulprits(index int, shares [][]edwards25519.Scalar) (culprits []schema.MemberID) {
	for signer, id := range b.signers.ids {
		term := index*len(b.signers.ids) + signer
		var products linearCombination
		products.addTerm(&b.bindingFactors[term], &b.binding[term])
		products.addTerm(edwards25519.NewScalar().Multiply(&b.challenges[index], b.signers.coefficients[signer]), b.keys[index].verificationShares[id])
		expected := products.evaluate()
		if new(edwards25519.Point).ScalarBaseMult(&shares[signer][index]).Equal(expected.Add(expected, &b.hiding[term])) != 1 {
			culprits = append(culprits, id)
		}
	}
	return culprits
}
