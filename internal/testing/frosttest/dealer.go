// Package frosttest shares keys with a trusted dealer, for tests only: the dealer knows the key.
package frosttest

import (
	"io"
	"slices"

	"filippo.io/edwards25519"

	"github.com/lomafreight/septet/internal/crypto/frost"
	"github.com/lomafreight/septet/schema"
)

// Deal shares a new key among members, which must be ascending, and returns the shares in that
// order. It panics if random fails.
func Deal(random io.Reader, threshold int, members []schema.MemberID) (*frost.Group, []*frost.SecretShare) {
	return DealSecret(random, GenerateScalar(random), threshold, members)
}

// DealSecret is like Deal for a given secret key. Dealing one secret twice models a resharing.
func DealSecret(random io.Reader, secret *edwards25519.Scalar, threshold int, members []schema.MemberID) (*frost.Group, []*frost.SecretShare) {
	coefficients := []*edwards25519.Scalar{secret}
	for len(coefficients) < threshold {
		coefficients = append(coefficients, GenerateScalar(random))
	}
	group := &frost.Group{
		Threshold: uint8(threshold),
		PublicKey: schema.PublicKey(new(edwards25519.Point).ScalarBaseMult(secret).Bytes()),
	}
	var shares []*frost.SecretShare
	for _, id := range members {
		share := &frost.SecretShare{ID: id}
		for _, coefficient := range slices.Backward(coefficients) {
			share.Scalar.MultiplyAdd(&share.Scalar, frost.IdentifierScalar(id), coefficient)
		}
		shares = append(shares, share)
		group.Members = append(group.Members, frost.Member{ID: id, VerificationShare: share.VerificationShare()})
	}
	return group, shares
}

// GenerateScalar returns a uniformly distributed scalar. It panics if random fails.
func GenerateScalar(random io.Reader) *edwards25519.Scalar {
	var seed [64]byte
	if _, err := io.ReadFull(random, seed[:]); err != nil {
		panic(err)
	}
	scalar, _ := edwards25519.NewScalar().SetUniformBytes(seed[:]) // the length is right
	return scalar
}
