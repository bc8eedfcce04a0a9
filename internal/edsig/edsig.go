// Package edsig is the Ed25519 validity rule that all replicas share.
//
// Invariant: whether a signature is valid depends only on its bytes, the key and the message. The
// rule is ZIP-215, under which single and batch verification agree on every input. It accepts a few
// signatures that crypto/ed25519 rejects, so it is not for signatures that stock clients will check.
package edsig

import (
	"crypto/sha512"

	"filippo.io/edwards25519"
	"github.com/hdevalence/ed25519consensus"

	"github.com/lomafreight/septet/internal/curve"
)

// Verify reports whether signature is a valid signature of message by publicKey.
func Verify(publicKey [32]byte, message []byte, signature [64]byte) bool {
	return ed25519consensus.Verify(publicKey[:], message, signature[:])
}

// An Item is one signature of a batch.
type Item struct {
	PublicKey [32]byte
	Message   []byte
	Signature [64]byte
}

// VerifyBatch returns the ascending indexes of the items that Verify rejects.
func VerifyBatch(items []Item) (invalid []int) {
	if len(items) > 1 && curve.IsVectorized() {
		return verifyInLanes(items)
	}
	return verifyLinearCombination(items)
}

// verifyLinearCombination checks a random combination of all equations, and each if that fails.
func verifyLinearCombination(items []Item) (invalid []int) {
	if len(items) > 1 {
		verifier := ed25519consensus.NewPreallocatedBatchVerifier(len(items))
		for i := range items {
			verifier.Add(items[i].PublicKey[:], items[i].Message, items[i].Signature[:])
		}
		if verifier.Verify() {
			return nil
		}
	}
	for i, item := range items {
		if !Verify(item.PublicKey, item.Message, item.Signature) {
			invalid = append(invalid, i)
		}
	}
	return invalid
}

// verifyInLanes checks 8·s·B = 8·(R + k·A) for each item, so an invalid one costs nothing extra.
func verifyInLanes(items []Item) (invalid []int) {
	count := len(items)
	encodings := make([][32]byte, 2*count) // every R, then every A
	s, k := make([]edwards25519.Scalar, count), make([]edwards25519.Scalar, count)
	isReduced := make([]bool, count)
	var buffer []byte
	for i := range items {
		item := &items[i]
		encodings[i], encodings[count+i] = [32]byte(item.Signature[:32]), item.PublicKey
		_, err := s[i].SetCanonicalBytes(item.Signature[32:])
		isReduced[i] = err == nil
		buffer = append(append(append(buffer[:0], item.Signature[:32]...), item.PublicKey[:]...), item.Message...)
		digest := sha512.Sum512(buffer)
		_, _ = k[i].SetUniformBytes(digest[:]) // fails only on a wrong length
	}
	points, isOnCurve := curve.Decompress(encodings)
	sides := curve.MultiplyByCofactor(append(curve.MultiplyBase(s), curve.SumProducts(1, points[:count], k, points[count:])...))
	for i := range items {
		if !isReduced[i] || !isOnCurve[i] || !isOnCurve[count+i] || sides[i] != sides[count+i] {
			invalid = append(invalid, i)
		}
	}
	return invalid
}
