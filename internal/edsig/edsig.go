// Package edsig is the Ed25519 validity rule that all replicas share.
//
// Invariant: whether a signature is valid depends only on its bytes, the key and the message. The
// rule is ZIP-215, under which single and batch verification agree on every input. It accepts a few
// signatures that crypto/ed25519 rejects, so it is not for signatures that stock clients will check.
package edsig

import (
	"errors"

	"filippo.io/edwards25519"
	"github.com/hdevalence/ed25519consensus"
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
	verifier := ed25519consensus.NewPreallocatedBatchVerifier(len(items))
	for i := range items {
		verifier.Add(items[i].PublicKey[:], items[i].Message, items[i].Signature[:])
	}
	if len(items) > 1 && verifier.Verify() {
		return nil
	}
	for i, item := range items {
		if !Verify(item.PublicKey, item.Message, item.Signature) {
			invalid = append(invalid, i)
		}
	}
	return invalid
}

// CheckPublicKey returns an error unless publicKey canonically encodes a point of prime order.
func CheckPublicKey(publicKey [32]byte) error {
	_, err := DecodePoint(publicKey)
	return err
}

// DecodePoint returns the point of prime order that encoding canonically encodes, or an error.
func DecodePoint(encoding [32]byte) (*edwards25519.Point, error) {
	point, err := new(edwards25519.Point).SetBytes(encoding[:])
	if err != nil {
		return nil, errors.New("point is not on the Ed25519 curve")
	}
	if [32]byte(point.Bytes()) != encoding {
		return nil, errors.New("point encoding is not canonical")
	}
	if point.Equal(edwards25519.NewIdentityPoint()) == 1 {
		return nil, errors.New("point is the identity")
	}
	// The scalar -1 is the integer L-1, so the product is -point only if the order divides L.
	zero := edwards25519.NewScalar()
	minusOne, _ := edwards25519.NewScalar().SetCanonicalBytes([]byte{0: 1, 31: 0})
	minusOne.Negate(minusOne)
	product := new(edwards25519.Point).VarTimeDoubleScalarBaseMult(minusOne, point, zero)
	if product.Equal(new(edwards25519.Point).Negate(point)) != 1 {
		return nil, errors.New("point does not have prime order")
	}
	return point, nil
}
