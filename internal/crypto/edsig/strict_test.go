package edsig_test

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha512"
	"encoding/hex"
	"math/big"
	"slices"
	"sync"
	"testing"

	"filippo.io/edwards25519"

	"github.com/lomafreight/septet/internal/crypto/edsig"
	"github.com/lomafreight/septet/schema"
)

// A comparison checks a StrictVerifier against crypto/ed25519.
type comparison struct {
	verifier, wideVerifier edsig.StrictVerifier
	acceptedCount          int
}

func (c *comparison) checkSignature(t *testing.T, key, message, signature []byte) {
	t.Helper()
	expected := ed25519.Verify(key, message, signature)
	if new(edsig.StrictVerifier).Verify(schema.PublicKey(key), message, schema.Signature(signature)) != expected {
		t.Fatalf("first Verify(%x, %x, %x) is %t, expected %t", key, message, signature, !expected, expected)
	}
	c.wideVerifier.UsesWideTables = true
	for _, verifier := range []*edsig.StrictVerifier{&c.verifier, &c.wideVerifier} {
		if _, err := new(edwards25519.Point).SetBytes(key); verifier.BuildTable(schema.PublicKey(key)) != (err == nil) {
			t.Fatalf("key %x, whose decoding error is %v, must have a table exactly if it decodes", key, err)
		}
		if verifier.Verify(schema.PublicKey(key), message, schema.Signature(signature)) != expected {
			t.Fatalf("Verify(%x, %x, %x) is %t with UsesWideTables %t, expected %t", key, message, signature, !expected, verifier.UsesWideTables, expected)
		}
	}
	if expected {
		c.acceptedCount++
	}
}

func TestStrictVerifierAgreesWithTheStandardLibraryOnEveryBitFlip(t *testing.T) {
	var c comparison
	order, _ := new(big.Int).SetString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16)
	private := ed25519.NewKeyFromSeed(make([]byte, 32))
	const bitCount = 8 * 98
	for bit := range bitCount {
		message := []byte{byte(bit), byte(bit >> 8)}
		input := slices.Concat(private[32:], ed25519.Sign(private, message), message)
		c.checkSignature(t, input[:32], message, input[32:96])

		unreduced := slices.Clone(input[64:96])
		slices.Reverse(unreduced)
		slices.Reverse(new(big.Int).Add(new(big.Int).SetBytes(unreduced), order).FillBytes(unreduced))
		c.checkSignature(t, input[:32], message, slices.Concat(input[32:64], unreduced))

		input[bit/8] ^= 1 << (bit % 8)
		c.checkSignature(t, input[:32], input[96:], input[32:96])
	}
	if c.acceptedCount != bitCount {
		t.Errorf("%d signatures were accepted, expected %d", c.acceptedCount, bitCount)
	}
}

func TestStrictVerifierAgreesWithTheStandardLibraryOnTorsionAndUnreducedPoints(t *testing.T) {
	encoding, _ := hex.DecodeString("26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05")
	orderEight, _ := new(edwards25519.Point).SetBytes(encoding)
	one, _ := new(edwards25519.Scalar).SetCanonicalBytes(append([]byte{1}, make([]byte, 31)...))
	type sample struct {
		encoding  []byte
		logarithm *edwards25519.Scalar // of the part of prime order
	}
	var samples []sample
	torsion, zero := edwards25519.NewIdentityPoint(), edwards25519.NewScalar()
	for range 8 {
		mixed := new(edwards25519.Point).Add(torsion.Add(torsion, orderEight), edwards25519.NewGeneratorPoint())
		negated := torsion.Bytes()
		negated[31] ^= 0x80
		samples = append(samples, sample{torsion.Bytes(), zero}, sample{negated, zero}, sample{mixed.Bytes(), one})
	}
	for _, ends := range [][]byte{{0xed, 0x7f}, {0xed, 0xff}, {0xee, 0x7f}, {0xee, 0xff}} {
		samples = append(samples, sample{slices.Concat(ends[:1], bytes.Repeat([]byte{0xff}, 30), ends[1:]), zero})
	}
	var c comparison
	for _, key := range samples {
		for _, commitment := range samples {
			for message := range byte(4) {
				digest := sha512.Sum512(slices.Concat(commitment.encoding, key.encoding, []byte{message}))
				response, _ := new(edwards25519.Scalar).SetUniformBytes(digest[:])
				response.MultiplyAdd(response, key.logarithm, commitment.logarithm)
				c.checkSignature(t, key.encoding, []byte{message}, slices.Concat(commitment.encoding, response.Bytes()))
			}
		}
	}
	if caseCount := 4 * len(samples) * len(samples); c.acceptedCount < caseCount/16 || c.acceptedCount > caseCount/4 {
		t.Errorf("%d of %d signatures were accepted, expected about an eighth", c.acceptedCount, caseCount)
	}
}

func TestStrictVerifierIsSafeForConcurrentUseWithMoreKeysThanItHolds(t *testing.T) {
	var verifier edsig.StrictVerifier
	var group sync.WaitGroup
	for range 4 {
		group.Go(func() {
			for seed := range byte(3 * schema.MaxMembers) {
				private := ed25519.NewKeyFromSeed(bytes.Repeat([]byte{seed}, 32))
				key, signature := schema.PublicKeyOf(private), schema.Sign(private, []byte{0})
				for message := range byte(20) {
					if actual := verifier.Verify(key, []byte{message % 2}, signature); actual != (message%2 == 0) {
						t.Errorf("check %d of key %s is %t", message, key, actual)
					}
				}
			}
		})
	}
	group.Wait()
}

func BenchmarkMemberSignature(b *testing.B) {
	private, message := ed25519.NewKeyFromSeed(make([]byte, 32)), make([]byte, 128)
	key, signature := schema.PublicKeyOf(private), schema.Sign(private, message)
	b.Run("standard", func(b *testing.B) {
		for b.Loop() {
			ed25519.Verify(key[:], message, signature[:])
		}
	})
	b.Run("table", func(b *testing.B) {
		var verifier edsig.StrictVerifier
		for b.Loop() {
			verifier.Verify(key, message, signature)
		}
	})
	b.Run("build", func(b *testing.B) {
		for b.Loop() {
			new(edsig.StrictVerifier).BuildTable(key)
		}
	})
}
