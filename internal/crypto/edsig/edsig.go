// Package edsig is the Ed25519 validity rule that all replicas share.
//
// Invariant: whether a signature is valid depends only on its bytes, the key and the message. The
// rule is ZIP-215, under which single and batch verification agree on every input. It accepts a few
// signatures that crypto/ed25519 rejects, so those that stock clients will check need a StrictVerifier.
package edsig

import (
	"crypto/rand"
	"crypto/sha512"
	"slices"

	"filippo.io/edwards25519"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"github.com/lomafreight/septet/internal/base/workcount"
	"github.com/lomafreight/septet/internal/crypto/curve"
)

var options = &ed25519.Options{Verify: ed25519.VerifyOptionsZIP_215}

// Verify reports whether signature is a valid signature of message by publicKey.
func Verify(publicKey [32]byte, message []byte, signature [64]byte) bool {
	workcount.Add(workcount.SignatureCheck, 1)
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
	switch len(items) {
	case 0:
		return nil
	case 1:
		return verifyEach(items, []equation{{index: 0}})
	}
	equations, invalid := buildEquations(items)
	invalid = append(invalid, verifyEach(items, findSuspects(equations, sumEquations(equations), maxForkCount))...)
	slices.Sort(invalid)
	return invalid
}

// verifyEach returns the indexes of those equations whose items Verify rejects.
func verifyEach(items []Item, equations []equation) (invalid []int) {
	for i := range equations {
		if item := &items[equations[i].index]; !Verify(item.PublicKey, item.Message, item.Signature) {
			invalid = append(invalid, equations[i].index)
		}
	}
	return invalid
}

// An equation is 8·(R + k·A - S·B) = 0 for the item at index, times a random weight.
type equation struct {
	index                         int
	publicKey                     [32]byte
	commitment, key               *curve.Point
	weight, keyScalar, baseScalar edwards25519.Scalar
}

// buildEquations returns the equations of the items that decode, and the indexes of the others.
func buildEquations(items []Item) (equations []equation, undecodable []int) {
	equations = make([]equation, 0, len(items))
	var buffer []byte
	var seed [32]byte
	_, _ = rand.Read(seed[:]) // never fails
	commitments, keys := decodePoints(items)
	for i, weight := range curve.DeriveWeights(seed[:], len(items)) {
		item := &items[i]
		e := equation{index: i, publicKey: item.PublicKey, commitment: commitments[i], key: keys[i], weight: weight}
		_, responseErr := e.baseScalar.SetCanonicalBytes(item.Signature[32:])
		if e.key == nil || e.commitment == nil || responseErr != nil {
			undecodable = append(undecodable, i)
			continue
		}
		buffer = append(append(append(buffer[:0], item.Signature[:32]...), item.PublicKey[:]...), item.Message...)
		digest := sha512.Sum512(buffer)
		_, _ = e.keyScalar.SetUniformBytes(digest[:]) // fails only on a wrong length
		e.keyScalar.Multiply(&weight, &e.keyScalar)
		e.baseScalar.Multiply(&weight, &e.baseScalar)
		equations = append(equations, e)
	}
	return equations, undecodable
}

// sumEquations returns the sum of the left sides, which is the identity if every equation holds.
// The equations of one key share its term.
func sumEquations(equations []equation) curve.Point {
	type keyTerm struct {
		scalar edwards25519.Scalar
		point  *curve.Point
	}
	keyTerms := make(map[[32]byte]keyTerm, len(equations))
	var sum curve.Combination
	sum.Grow(2*len(equations) + 1)
	var baseScalar edwards25519.Scalar
	for i := range equations {
		e := &equations[i]
		sum.AddTerm(&e.weight, e.commitment)
		keyScalar := keyTerms[e.publicKey].scalar
		keyTerms[e.publicKey] = keyTerm{*keyScalar.Add(&keyScalar, &e.keyScalar), e.key}
		baseScalar.Subtract(&baseScalar, &e.baseScalar)
	}
	for _, term := range keyTerms { // the order does not affect the sum
		sum.AddTerm(&term.scalar, term.point)
	}
	sum.AddBaseTerm(&baseScalar)
	total := sum.Evaluate()
	return *total.MultiplyByCofactor(&total)
}

// maxForkCount is how often on one path bisection continues into both halves. With more invalid
// signatures than that, single checks are cheaper.
const maxForkCount = 2

// findSuspects bisects equations, whose sum is given, and returns a subset that includes all that do
// not hold. The sum of the second half costs only a subtraction.
func findSuspects(equations []equation, sum curve.Point, forkCount int) []equation {
	if sum.IsIdentity() {
		return nil
	}
	if len(equations) <= 2 || forkCount == 0 {
		return equations
	}
	first, second := equations[:len(equations)/2], equations[len(equations)/2:]
	firstSum := sumEquations(first)
	var secondSum curve.Point
	secondSum.Add(&sum, secondSum.Negate(&firstSum))
	if !firstSum.IsIdentity() && !secondSum.IsIdentity() {
		forkCount--
	}
	return slices.Concat(findSuspects(first, firstSum, forkCount), findSuspects(second, secondSum, forkCount))
}
