// Package curve computes on the Ed25519 curve a batch at a time. A batch shares one field
// inversion, and on processors with AVX-512 IFMA eight of its elements share each instruction.
// Elsewhere, and under the build tag purego, filippo.io/edwards25519 does the arithmetic.
//
// Invariants: both implementations return the same bytes for every input. Only MultiplyBase takes
// constant time, so only it may be given secrets.
package curve

import (
	"sync"

	"filippo.io/edwards25519"
)

type implementation interface {
	decompress(encodings [][32]byte) (points []Point, isOnCurve []bool)
	multiplyBase(scalars []edwards25519.Scalar) []Point
	multiplyByCofactor(points []Point) []Point
	sumProducts(termCount int, addends []Point, scalars []edwards25519.Scalar, points []Point) []Point
	addBaseProducts(scalars []edwards25519.Scalar, points []*FixedPoint, baseScalars []edwards25519.Scalar) []Point
}

var active = selectImplementation()

// IsVectorized reports whether this processor runs the eight-lane implementation.
func IsVectorized() bool { return active != portable{} }

// Decompress decodes points as ZIP-215 does, accepting encodings that are not canonical and points
// of small order. An encoding that is not on the curve yields the identity.
func Decompress(encodings [][32]byte) (points []Point, isOnCurve []bool) {
	return active.decompress(encodings)
}

// MultiplyBase returns each scalar times the base point B, in constant time.
func MultiplyBase(scalars []edwards25519.Scalar) []Point { return active.multiplyBase(scalars) }

// MultiplyByCofactor returns each point times 8.
func MultiplyByCofactor(points []Point) []Point { return active.multiplyByCofactor(points) }

// SumProducts returns the sum of addends[i] + scalars[i]·points[i] over each run of termCount indexes.
func SumProducts(termCount int, addends []Point, scalars []edwards25519.Scalar, points []Point) []Point {
	return active.sumProducts(termCount, addends, scalars, points)
}

// AddBaseProducts returns scalars[i]·points[i] + baseScalars[i]·B for each i.
func AddBaseProducts(scalars []edwards25519.Scalar, points []*FixedPoint, baseScalars []edwards25519.Scalar) []Point {
	return active.addBaseProducts(scalars, points, baseScalars)
}

// A FixedPoint is a point that will be multiplied many times. It is safe for concurrent use.
type FixedPoint struct {
	point    edwards25519.Point
	getTable func() *fixedTable
}

// NewFixedPoint returns the FixedPoint of point. Its table is built on first use.
func NewFixedPoint(point *edwards25519.Point) *FixedPoint {
	fixed := &FixedPoint{point: *point}
	fixed.getTable = sync.OnceValue(func() *fixedTable { return buildFixedTable(fixed.point) })
	return fixed
}
