package curve

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"filippo.io/edwards25519"
)

// generateEncodings returns every y near 0 and near the modulus with both signs, the points of small order, and random strings.
func generateEncodings() (encodings [][32]byte) {
	for low := range byte(40) {
		for _, sign := range []byte{0, 0x80} {
			large := [32]byte(bytes.Repeat([]byte{0xff}, 32))
			large[0], large[31] = 0xff-low, 0x7f|sign
			encodings = append(encodings, [32]byte{0: low, 31: sign}, large)
		}
	}
	torsion := edwards25519.NewIdentityPoint()
	for range 8 {
		encodings = append(encodings, [32]byte(torsion.Add(torsion, orderEight).Bytes()))
	}
	for random := rand.NewChaCha8([32]byte{}); len(encodings) < 2000; {
		var encoding [32]byte
		_, _ = random.Read(encoding[:])
		encodings = append(encodings, encoding)
	}
	return encodings
}

func TestDecodeAllMatchesLibrary(t *testing.T) {
	for _, groupLength := range []int{2, 5, 10, 64} {
		for group := range slices.Chunk(generateEncodings(), groupLength) {
			for i, point := range DecodeAll(group) {
				expected, err := new(edwards25519.Point).SetBytes(group[i][:])
				if (point == nil) != (err != nil) {
					t.Fatalf("DecodeAll accepts %x: %t, expected the error %v", group[i], point != nil, err)
				}
				if point != nil {
					checkPoint(t, "decoded point", *point, expected)
				}
			}
		}
	}
}

func BenchmarkDecodeAll(b *testing.B) {
	encodings := generateEncodings()[1000:1064]
	for b.Loop() {
		DecodeAll(encodings)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(encodings)), "ns/point")
}
