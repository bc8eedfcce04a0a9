package frost

import (
	"cmp"
	"crypto/sha512"

	"filippo.io/edwards25519"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/crypto/curve"
)

// NonceEntropySize is the number of random bytes that one Nonce consumes.
const NonceEntropySize = 64

// contextString separates the hashes of this ciphersuite from all others.
const contextString = "FROST-ED25519-SHA512-v1"

var inverseCofactor = edwards25519.NewScalar().Invert(IdentifierScalar(8))

// A Nonce is the secret of a signer's first round. Signing with it more than once reveals the
// secret share, so it is never stored or copied to a second owner. The zero value cannot sign.
type Nonce struct{ hiding, binding edwards25519.Scalar }

// A Commitment is the public half of a Nonce.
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

// GenerateNonces returns one nonce and its commitment for each NonceEntropySize bytes of entropy,
// which must be fresh and secret. The nonces may sign under any key; share only hedges the entropy.
func GenerateNonces(share *SecretShare, entropy []byte) ([]Nonce, []Commitment) {
	nonces := make([]Nonce, len(entropy)/NonceEntropySize)
	points := make([]curve.Point, 2*len(nonces))

	const prefix = contextString + "nonce"
	var input [len(prefix) + 64]byte
	defer clear(input[:])
	copy(input[:], prefix)
	copy(input[len(prefix)+32:], share.Scalar.Bytes())
	for i := range nonces {
		for half, scalar := range [2]*edwards25519.Scalar{&nonces[i].hiding, &nonces[i].binding} {
			copy(input[len(prefix):][:32], entropy[i*NonceEntropySize+32*half:])
			digest := sha512.Sum512(input[:])
			reduceDigest(scalar, digest[:])
			points[2*i+half].MultiplyBase(edwards25519.NewScalar().Multiply(scalar, inverseCofactor))
		}
	}

	eighths := curve.Normalize(points)
	commitments := make([]Commitment, len(nonces))
	for i := range commitments {
		commitments[i] = Commitment{Eighth(eighths[2*i]), Eighth(eighths[2*i+1])}
	}
	return nonces, commitments
}

// reduceDigest sets scalar to a SHA-512 digest modulo the group order.
func reduceDigest(scalar *edwards25519.Scalar, digest []byte) {
	_, _ = scalar.SetUniformBytes(digest) // fails only on a wrong length
}
