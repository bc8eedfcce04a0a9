package edsig

import (
	"crypto/ed25519"
	"crypto/sha512"
	"sync"

	"filippo.io/edwards25519"

	"github.com/lomafreight/septet/internal/crypto/curve"
	"github.com/lomafreight/septet/schema"
)

const (
	// minTableUseCount is the check of a key from which it has a table. The first table costs a process as much
	// as 30 checks, which a command that verifies one receipt must not pay.
	minTableUseCount = 16
	// minWideTableUseCount is the same for the table of a verifier with UsesWideTables, which costs 200 checks.
	minWideTableUseCount = 1024
	// maxKeyCount covers two memberships with their roots, in 105 kB each.
	maxKeyCount = 2*schema.MaxMembers + 2*schema.MaxSigningRoots
)

// A StrictVerifier checks many signatures of a few keys, with a table for each key. Unlike the function Verify,
// it accepts exactly what crypto/ed25519 accepts. The zero value is ready to use, and it is safe for concurrent use.
type StrictVerifier struct {
	// UsesWideTables saves a quarter of the time for 528 kB, for each key that is used very often. It must not change after a check.
	UsesWideTables bool

	mutex sync.Mutex
	keys  map[schema.PublicKey]*usedKey
}

type usedKey struct {
	useCount int
	// These return nil if the key is not on the curve.
	getNegatedTable, getNegatedWideTable func() *curve.Table
}

// Verify reports whether signature is a valid signature of message by key.
func (v *StrictVerifier) Verify(key schema.PublicKey, message []byte, signature schema.Signature) bool {
	negatedKey := v.findNegatedTable(key)
	if negatedKey == nil {
		return ed25519.Verify(key[:], message, signature[:])
	}
	var response, challenge edwards25519.Scalar
	if _, err := response.SetCanonicalBytes(signature[32:]); err != nil {
		return false
	}
	hash := sha512.New()
	hash.Write(signature[:32])
	hash.Write(key[:])
	hash.Write(message)
	_, _ = challenge.SetUniformBytes(hash.Sum(make([]byte, 0, sha512.Size))) // fails only on a wrong length
	commitment := curve.Normalize([]curve.Point{negatedKey.CombineWithBase(&challenge, &response)})[0]
	return commitment.Bytes() == [32]byte(signature[:32])
}

// findNegatedTable counts a use of key, and returns the table of its negation or nil.
func (v *StrictVerifier) findNegatedTable(key schema.PublicKey) *curve.Table {
	v.mutex.Lock()
	used := v.keys[key]
	if used == nil {
		if v.keys == nil || len(v.keys) == maxKeyCount {
			v.keys = map[schema.PublicKey]*usedKey{}
		}
		used = newUsedKey(key)
		v.keys[key] = used
	}
	useCount := min(used.useCount+1, minWideTableUseCount)
	used.useCount = useCount
	v.mutex.Unlock()
	switch {
	case useCount < minTableUseCount:
		return nil
	case useCount == minWideTableUseCount && v.UsesWideTables:
		return used.getNegatedWideTable()
	default:
		return used.getNegatedTable()
	}
}

func newUsedKey(key schema.PublicKey) *usedKey {
	buildOnce := func(newTable func(*curve.Point) *curve.Table) func() *curve.Table {
		return sync.OnceValue(func() *curve.Table {
			var point curve.Point
			if point.SetBytes(key) != nil {
				return nil
			}
			return newTable(point.Negate(&point))
		})
	}
	return &usedKey{getNegatedTable: buildOnce(curve.NewTable), getNegatedWideTable: buildOnce(curve.NewWideTable)}
}
