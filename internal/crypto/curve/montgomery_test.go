package curve

import (
	"crypto/ecdh"
	"crypto/sha256"
	"slices"
	"testing"

	"filippo.io/edwards25519"

	"github.com/lomafreight/septet/internal/testing/testutil"
)

// computeReferenceSecret returns zero for a point of low order. It reports false for an encoding that is no point.
func computeReferenceSecret(scalar, encoding [32]byte) (secret [32]byte, isPoint bool) {
	point, err := new(edwards25519.Point).SetBytes(encoding[:])
	if err != nil {
		return secret, false
	}
	shared, _ := testutil.Must(ecdh.X25519().NewPrivateKey(scalar[:])).ECDH(testutil.Must(ecdh.X25519().NewPublicKey(point.BytesMontgomery())))
	copy(secret[:], shared)
	return secret, true
}

func TestSharedSecretsMatchLibrary(t *testing.T) {
	var scalar [32]byte
	for _, groupLength := range []int{3, 9, 64} {
		for group := range slices.Chunk(generateEncodings()[:500], groupLength) {
			scalar = sha256.Sum256(scalar[:])
			for i, secret := range ComputeSharedSecrets(&scalar, group) {
				alone := ComputeSharedSecrets(&scalar, group[i:i+1])[0]
				if expected, isPoint := computeReferenceSecret(scalar, group[i]); secret != alone || isPoint && secret != expected {
					t.Fatalf("secret of %x is %x in a group and %x alone, expected %x", group[i], secret, alone, expected)
				}
			}
		}
	}
}

func BenchmarkComputeSharedSecrets(b *testing.B) {
	encodings := generateEncodings()[1000:1064]
	for b.Loop() {
		ComputeSharedSecrets(&encodings[0], encodings)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(encodings)), "ns/secret")
}
