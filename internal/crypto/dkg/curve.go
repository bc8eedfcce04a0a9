package dkg

import (
	"crypto/sha512"
	"errors"
	"math/bits"
	"slices"

	"filippo.io/edwards25519"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/crypto/frost"
	"github.com/lomafreight/septet/schema"
)

var inverseCofactor = edwards25519.NewScalar().Invert(frost.IdentifierScalar(8))

// An element is a point P of prime order. It is encoded as P/8 and multiplied by 8 when decoded,
// which removes any torsion at a fraction of the cost of a subgroup check.
type element struct {
	encoding [32]byte
	point    edwards25519.Point
}

// newElement returns secret times the base point.
func newElement(secret *edwards25519.Scalar) element {
	var e element
	e.point.ScalarBaseMult(edwards25519.NewScalar().Multiply(secret, inverseCofactor))
	e.encoding = [32]byte(e.point.Bytes())
	e.point.MultByCofactor(&e.point)
	return e
}

func (e *element) Wire(c *wire.Codec) {
	c.Fixed(e.encoding[:])
	if !c.Decoding() || c.Err() != nil {
		return
	}
	if _, err := e.point.SetBytes(e.encoding[:]); err != nil || [32]byte(e.point.Bytes()) != e.encoding {
		c.Fail(errors.New("element is not the canonical encoding of an Ed25519 point"))
	} else if e.point.MultByCofactor(&e.point).Equal(edwards25519.NewIdentityPoint()) == 1 {
		c.Fail(errors.New("element has small order"))
	}
}

// isPublicKeyOf reports whether point is secret times the base point.
func isPublicKeyOf(point *edwards25519.Point, secret *edwards25519.Scalar) bool {
	return new(edwards25519.Point).ScalarBaseMult(secret).Equal(point) == 1
}

// hashToScalar hashes parts under a domain tag and a ceremony's context. For one tag, every part
// but the last must have a fixed length.
func hashToScalar(tag string, context schema.Hash, parts ...[]byte) *edwards25519.Scalar {
	input := slices.Concat(append([][]byte{schema.SignedMessage("dkg-"+tag, context, nil)}, parts...)...)
	defer clear(input)
	digest := sha512.Sum512(input)
	scalar, _ := edwards25519.NewScalar().SetUniformBytes(digest[:]) // the length is right
	return scalar
}

func eraseScalars(scalars ...*edwards25519.Scalar) {
	for _, scalar := range scalars {
		*scalar = edwards25519.Scalar{}
	}
}

// evaluatePolynomial returns the value at id of the polynomial with the constant term first.
func evaluatePolynomial(coefficients []*edwards25519.Scalar, id schema.MemberID) *edwards25519.Scalar {
	value, x := edwards25519.NewScalar(), frost.IdentifierScalar(id)
	for _, coefficient := range slices.Backward(coefficients) {
		value.MultiplyAdd(value, x, coefficient)
	}
	return value
}

// evaluateCommitments is evaluatePolynomial in the exponent. An ID is public and has at most 16
// bits, so double-and-add is far cheaper than a general scalar multiplication.
func evaluateCommitments(commitments []*edwards25519.Point, id schema.MemberID) *edwards25519.Point {
	value := edwards25519.NewIdentityPoint()
	for _, commitment := range slices.Backward(commitments) {
		product := edwards25519.NewIdentityPoint()
		for bit := bits.Len16(uint16(id)) - 1; bit >= 0; bit-- {
			product.Add(product, product)
			if id>>bit&1 == 1 {
				product.Add(product, value)
			}
		}
		value.Add(product, commitment)
	}
	return value
}

// A proof is a Schnorr proof of possession of a secret scalar, bound to a statement.
type proof struct {
	challenge, response edwards25519.Scalar
}

func (p *proof) Wire(c *wire.Codec) {
	frost.WireScalar(c, &p.challenge)
	frost.WireScalar(c, &p.response)
}

// provePossession is deterministic, as Ed25519 is. The statement must determine the public key.
func provePossession(context schema.Hash, secret *edwards25519.Scalar, statement []byte) proof {
	encodedSecret := secret.Bytes()
	defer clear(encodedSecret)
	nonce := hashToScalar("proof-nonce", context, encodedSecret, statement)
	defer eraseScalars(nonce)
	var p proof
	p.challenge = *hashToScalar("proof-challenge", context, new(edwards25519.Point).ScalarBaseMult(nonce).Bytes(), statement)
	p.response.MultiplyAdd(&p.challenge, secret, nonce)
	return p
}

func (p *proof) verify(context schema.Hash, publicKey *edwards25519.Point, statement []byte) bool {
	commitment := new(edwards25519.Point).VarTimeDoubleScalarBaseMult(edwards25519.NewScalar().Negate(&p.challenge), publicKey, &p.response)
	return hashToScalar("proof-challenge", context, commitment.Bytes(), statement).Equal(&p.challenge) == 1
}
