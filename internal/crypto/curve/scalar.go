package curve

import (
	"crypto/sha512"
	"encoding/binary"
	"math/rand/v2"

	"filippo.io/edwards25519"
)

// digitBits is the number of bits that a recoded scalar spans: 253 of its own and one for a carry.
const digitBits = 254

// scalarBits is a reduced scalar, little-endian, with padding for windows that pass its end.
type scalarBits [40]byte

func newScalarBits(scalar *edwards25519.Scalar) (bits scalarBits) {
	copy(bits[:], scalar.Bytes())
	return bits
}

// getWindow returns the width bits that start at offset.
func (s *scalarBits) getWindow(offset, width int) int {
	return int(binary.LittleEndian.Uint32(s[offset>>3:]) >> (offset & 7) & (1<<width - 1))
}

// countDigits returns the number of digits that getSignedDigit needs for any scalar.
func countDigits(width int) int { return (digitBits + width - 1) / width }

// getSignedDigit returns the digit at index in radix 2^width, by Booth's recoding: a window whose top
// bit is set is negative, and the next window adds that bit. The magnitude is at most 2^(width-1).
// It takes time independent of s.
func (s *scalarBits) getSignedDigit(index, width int) int {
	window := s.getWindow(index*width, width)
	digit := window - window>>(width-1)<<width
	if index > 0 {
		digit += s.getWindow(index*width-1, 1)
	}
	return digit
}

// DeriveWeights returns count weights with which to check as many equations at once: the first is 1
// and the others have 128 bits. If seed is secret or determines the equations, and their points have
// prime order, the weighted sum hides a false equation with probability 2⁻¹²⁸.
func DeriveWeights(seed []byte, count int) []edwards25519.Scalar {
	stream := rand.NewChaCha8(sha512.Sum512_256(seed))
	weights := make([]edwards25519.Scalar, count)
	encoding := [32]byte{1}
	for i := range weights {
		_, _ = weights[i].SetCanonicalBytes(encoding[:]) // every 128-bit value is reduced
		_, _ = stream.Read(encoding[:16])                // never fails
	}
	return weights
}
