// Package edsig is the Ed25519 validity rule that all replicas share.
//
// Invariant: whether a signature is valid depends only on its bytes, the key and the message. The
// rule is ZIP-215, under which single and batch verification agree on every input. It accepts a few
// signatures that crypto/ed25519 rejects, so it is not for signatures that stock clients will check.
package edsig

import (
	"crypto/rand"
	"crypto/sha512"

	"filippo.io/edwards25519"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"github.com/lomafreight/septet/internal/curve"
)

var options = &ed25519.Options{Verify: ed25519.VerifyOptionsZIP_215}

// Verify reports whether signature is a valid signature of message by publicKey.
func Verify(publicKey [32]byte, message []byte, signature [64]byte) bool {
	return ed25519.VerifyWithOptions(publicKey[:], message, signature[:], options)
}

// An Item is one signature of a batch.
type Item struct {
	PublicKey [32]byte
	Message   []byte
	Signature [64]byte
}

// VerifyBatch returns the ascending indexes of the items that Verify rejects.
func VerifyBatch(items []Item) (invalid []int) {
	if len(items) > 1 && verifyTogether(items) {
		return nil
	}
	for i, item := range items {
		if !Verify(item.PublicKey, item.Message, item.Signature) {
			invalid = append(invalid, i)
		}
	}
	return invalid
}

// verifyTogether reports whether every item satisfies 8·(R + k·A - S·B) = 0, by checking one random
// combination of the equations. The items of one key share its term.
func verifyTogether(items []Item) bool {
	keyScalars, commitments := make(map[[32]byte]edwards25519.Scalar, len(items)), make([]curve.Point, len(items))
	var sum curve.Combination
	sum.Grow(2*len(items) + 1)
	var baseScalar, response, challenge edwards25519.Scalar
	var buffer []byte
	var seed [32]byte
	_, _ = rand.Read(seed[:]) // never fails
	for i, weight := range curve.DeriveWeights(seed[:], len(items)) {
		item := &items[i]
		if _, err := response.SetCanonicalBytes(item.Signature[32:]); err != nil || commitments[i].SetBytes([32]byte(item.Signature[:])) != nil {
			return false
		}
		buffer = append(append(append(buffer[:0], item.Signature[:32]...), item.PublicKey[:]...), item.Message...)
		digest := sha512.Sum512(buffer)
		_, _ = challenge.SetUniformBytes(digest[:]) // fails only on a wrong length

		sum.AddTerm(&weight, &commitments[i])
		keyScalar := keyScalars[item.PublicKey]
		keyScalars[item.PublicKey] = *keyScalar.MultiplyAdd(&weight, &challenge, &keyScalar)
		baseScalar.MultiplyAdd(&weight, &response, &baseScalar)
	}
	for publicKey, scalar := range keyScalars { // the order does not affect the sum
		point, err := decodeKey(publicKey)
		if err != nil {
			return false
		}
		sum.AddTerm(&scalar, point)
	}
	sum.AddBaseTerm(baseScalar.Negate(&baseScalar))
	total := sum.Evaluate()
	return total.MultiplyByCofactor(&total).IsIdentity()
}
