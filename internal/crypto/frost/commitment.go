package frost

import (
	"cmp"
	"fmt"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/crypto/curve"
)

// A Commitment is the public half of a Nonce, or the sum of those of all signers.
type Commitment struct{ Hiding, Binding Eighth }

// Wire implements the canonical encoding. Decoding does not call Check.
func (m *Commitment) Wire(c *wire.Codec) {
	m.Hiding.Wire(c)
	m.Binding.Wire(c)
}

// Check returns an error unless both halves stand for points of prime order.
func (m *Commitment) Check() error {
	var hiding, binding curve.Point
	return m.decode(&hiding, &binding)
}

func (m *Commitment) decode(hiding, binding *curve.Point) error {
	return cmp.Or(m.Hiding.decode(hiding), m.Binding.decode(binding))
}

// encodeCommitments returns a Commitment for each pair of a hiding and a binding point in eighths.
func encodeCommitments(eighths []curve.Point) []Commitment {
	coordinates := curve.Normalize(eighths)
	commitments := make([]Commitment, len(eighths)/2)
	for i := range commitments {
		commitments[i] = Commitment{Eighth(coordinates[2*i]), Eighth(coordinates[2*i+1])}
	}
	return commitments
}

// SumCommitments returns the sum for each input, given commitments[signer][input] of at least one signer.
func SumCommitments(commitments [][]Commitment) ([]Commitment, error) {
	inputCount := len(commitments[0])
	sums := make([]curve.Point, 2*inputCount)
	for signer, signerCommitments := range commitments {
		if len(signerCommitments) != inputCount {
			return nil, fmt.Errorf("signer at index %d has %d commitments, expected %d", signer, len(signerCommitments), inputCount)
		}
		for i := range signerCommitments {
			var hiding, binding curve.Point
			err := signerCommitments[i].decode(&hiding, &binding)
			if err != nil {
				return nil, fmt.Errorf("commitment %d of the signer at index %d: %w", i, signer, err)
			}
			if signer > 0 {
				hiding.Add(&hiding, &sums[2*i])
				binding.Add(&binding, &sums[2*i+1])
			}
			sums[2*i], sums[2*i+1] = hiding, binding
		}
	}
	return encodeCommitments(sums), nil
}
