package edsig

import (
	"crypto/sha512"
	"slices"

	"filippo.io/edwards25519"

	"github.com/lomafreight/septet/internal/base/workcount"
	"github.com/lomafreight/septet/internal/crypto/curve"
	"github.com/lomafreight/septet/schema"
)

// A MemberVerifier checks the signatures of one membership at a time, with a table for each key. Unlike
// the function Verify, it accepts exactly what crypto/ed25519 accepts. The zero value is ready to use.
// It is not safe for concurrent use.
type MemberVerifier struct {
	negatedKeys map[schema.PublicKey]*curve.Table
}

// Verify reports whether signature is a valid signature of message by key.
func (v *MemberVerifier) Verify(key schema.PublicKey, message []byte, signature schema.Signature) bool {
	workcount.Add(workcount.SignatureCheck, 1)
	var response, challenge edwards25519.Scalar
	_, responseErr := response.SetCanonicalBytes(signature[32:])
	negatedKey, keyErr := v.getNegatedKey(key)
	if responseErr != nil || keyErr != nil {
		return false
	}
	digest := sha512.Sum512(slices.Concat(signature[:32], key[:], message))
	_, _ = challenge.SetUniformBytes(digest[:]) // fails only on a wrong length
	commitment := curve.Normalize([]curve.Point{negatedKey.CombineWithBase(&challenge, &response)})[0]
	return commitment.Bytes() == [32]byte(signature[:32])
}

func (v *MemberVerifier) getNegatedKey(key schema.PublicKey) (*curve.Table, error) {
	if v.negatedKeys[key] == nil {
		var point curve.Point
		if err := point.SetBytes(key); err != nil {
			return nil, err
		}
		if v.negatedKeys == nil || len(v.negatedKeys) == 2*schema.MaxMembers {
			v.negatedKeys = map[schema.PublicKey]*curve.Table{}
		}
		v.negatedKeys[key] = curve.NewTable(point.Negate(&point))
	}
	return v.negatedKeys[key], nil
}
