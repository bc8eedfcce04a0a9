package keystore

import (
	"bytes"
	"crypto/sha256"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestOneFlippedBitOfALongFileIsCorrected(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	for _, length := range []int{maxSearchLength - sha256.Size + 1, 18_000, 200_000} {
		expected := make([]byte, length)
		_, _ = random.Read(expected)
		intact := appendChecksum(slices.Clone(expected))
		bitCount := 8 * len(intact)
		flippedBits := []int{0, 8 * length, bitCount - 8*syndromeLength - 1, bitCount - 1}
		for range 100 {
			flippedBits = append(flippedBits, rand.New(random).IntN(bitCount))
		}
		for _, bit := range flippedBits {
			data := slices.Clone(intact)
			data[bit/8] ^= 1 << (bit % 8)
			if encoded, isIntact := splitChecksum(data); !isIntact || !bytes.Equal(encoded, expected) {
				t.Fatalf("bit %d of %d is not corrected", bit, bitCount)
			}
		}
		if encoded, isIntact := splitChecksum(intact[:length+sha256.Size]); !isIntact || !bytes.Equal(encoded, expected) {
			t.Errorf("a file of %d bytes without a syndrome is refused", length)
		}
		intact[1] ^= 3
		if _, isIntact := splitChecksum(intact); isIntact {
			t.Errorf("two flipped bits in %d bytes are accepted", length)
		}
	}
}
