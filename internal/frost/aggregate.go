package frost

import (
	"fmt"

	"filippo.io/edwards25519"

	"github.com/lomafreight/septet/internal/curve"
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
	negatedKeys := make([]*curve.FixedPoint, len(b.keys))
	for i, key := range b.keys {
		negatedKeys[i] = key.negated
	}

	// This is the test of crypto/ed25519, that z·B - c·A encodes to R, with c and A already at hand.
	signatures := make([]schema.Signature, len(sums))
	for i, point := range curve.AddBaseProducts(b.challenges, negatedKeys, sums) {
		if point.Compress() != b.groupCommitments[i] {
			return nil, &InvalidShareError{b.findCulprits(i, shares)}
		}
		copy(signatures[i][:32], b.groupCommitments[i][:])
		copy(signatures[i][32:], sums[i].Bytes())
	}
	return signatures, nil
}

// findCulprits implements section 5.4 of the RFC for the input at index.
func (b *Batch) findCulprits(index int, shares [][]edwards25519.Scalar) (culprits []schema.MemberID) {
	for signer, id := range b.signers.ids {
		term := index*len(b.signers.ids) + signer
		weight := edwards25519.NewScalar().Multiply(&b.challenges[index], b.signers.coefficients[signer])
		expected := edwards25519.NewIdentityPoint().VarTimeMultiScalarMult(
			[]*edwards25519.Scalar{&b.bindingFactors[term], weight},
			[]*edwards25519.Point{b.binding[term].ToExtended(), b.keys[index].verificationShares[id]})
		expected.Add(expected, b.hiding[term].ToExtended())
		if new(edwards25519.Point).ScalarBaseMult(&shares[signer][index]).Equal(expected) != 1 {
			culprits = append(culprits, id)
		}
	}
	return culprits
}
