package schema

import (
	"filippo.io/edwards25519"

	"github.com/lomafreight/septet/internal/base/invalid"
)

// Validate reports whether the key is canonically encoded and has prime order.
func (k PublicKey) Validate() error {
	point, err := new(edwards25519.Point).SetBytes(k[:])
	if err != nil || PublicKey(point.Bytes()) != k {
		return invalid.Errorf("key %s is not the canonical encoding of an Ed25519 point", k)
	}
	// The scalar -1 is L-1, so the product is -point exactly if the point's order divides L.
	one, _ := edwards25519.NewScalar().SetCanonicalBytes(append([]byte{1}, make([]byte, 31)...))
	product := new(edwards25519.Point).VarTimeDoubleScalarBaseMult(one.Negate(one), point, edwards25519.NewScalar())
	identity := edwards25519.NewIdentityPoint()
	if point.Equal(identity) == 1 || product.Add(product, point).Equal(identity) != 1 {
		return invalid.Errorf("key %s does not have prime order", k)
	}
	return nil
}
