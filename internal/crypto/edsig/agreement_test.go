package edsig

import (
	"crypto/sha512"
	"math/rand/v2"
	"slices"
	"testing"

	"filippo.io/edwards25519"
	"github.com/hdevalence/ed25519consensus"
)

// drawEncoding returns an encoding of secret times the base point plus a point of small order. If mayBeInvalid, it
// can instead be an arbitrary encoding, or one whose y is close to the prime.
func drawEncoding(source *rand.ChaCha8, mayBeInvalid bool) (secret *edwards25519.Scalar, encoding [32]byte) {
	random, smallOrder := rand.New(source), listSmallOrderEncodings()
	var seed [64]byte
	_, _ = source.Read(seed[:]) // never fails
	secret, _ = edwards25519.NewScalar().SetUniformBytes(seed[:])
	encoding = smallOrder[random.IntN(len(smallOrder))]
	switch choice := random.IntN(6); {
	case choice == 0:
		return edwards25519.NewScalar(), encoding
	case choice == 1 && mayBeInvalid:
		encoding = smallOrder[len(smallOrder)-1-random.IntN(2)]
		encoding[0] = 0xe0 | seed[0]
		return edwards25519.NewScalar(), encoding
	case choice == 2 && mayBeInvalid:
		return secret, [32]byte(seed[:])
	}
	point, _ := new(edwards25519.Point).SetBytes(encoding[:])
	return secret, [32]byte(point.Add(point, new(edwards25519.Point).ScalarBaseMult(secret)).Bytes())
}

// The batch's size and the processor select the arithmetic, and all replicas must accept the same requests.
func TestBatchesOfUnusualPointsAgreeWithAnotherImplementation(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	random := rand.New(source)
	for round := range 60 {
		items := make([]Item, 2+random.IntN(1<<random.IntN(8)))
		var expected []int
		for i := range items {
			mayBeInvalid, message := round%2 == 0 && random.IntN(4) == 0, []byte{byte(i)}
			secret, key := drawEncoding(source, mayBeInvalid)
			nonce, commitment := drawEncoding(source, mayBeInvalid)
			digest := sha512.Sum512(slices.Concat(commitment[:], key[:], message))
			challenge, _ := edwards25519.NewScalar().SetUniformBytes(digest[:])
			response := edwards25519.NewScalar().MultiplyAdd(challenge, secret, nonce)
			items[i] = Item{key, message, [64]byte(slices.Concat(commitment[:], response.Bytes()))}
			if !ed25519consensus.Verify(key[:], message, items[i].Signature[:]) {
				expected = append(expected, i)
			}
		}
		checkAllVerifiers(t, items, expected)
	}
}
