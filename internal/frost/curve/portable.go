package curve

import "filippo.io/edwards25519"

// MultiplyBase returns each scalar times the base point, in constant time.
func MultiplyBase(scalars []edwards25519.Scalar) []Point {
	products := make([]edwards25519.Point, len(scalars))
	for i := range scalars {
		products[i].ScalarBaseMult(&scalars[i])
	}
	return Normalize(products)
}

// MultiplyByCofactor returns each point times 8.
func MultiplyByCofactor(points []Point) []Point {
	products := make([]edwards25519.Point, len(points))
	for i := range points {
		products[i].MultByCofactor(points[i].ToExtended())
	}
	return Normalize(products)
}

// SumProducts returns the sum of addends[i] + scalars[i]·points[i] over each run of termCount indexes.
func SumProducts(termCount int, addends []Point, scalars []edwards25519.Scalar, points []Point) []Point {
	sums := make([]edwards25519.Point, len(points)/termCount)
	termScalars, termPoints := make([]*edwards25519.Scalar, termCount), make([]*edwards25519.Point, termCount)
	for i := range sums {
		for term := range termCount {
			termScalars[term], termPoints[term] = &scalars[i*termCount+term], points[i*termCount+term].ToExtended()
		}
		sums[i].Set(edwards25519.NewIdentityPoint()).VarTimeMultiScalarMult(termScalars, termPoints)
		for term := range termCount {
			sums[i].Add(&sums[i], addends[i*termCount+term].ToExtended())
		}
	}
	return Normalize(sums)
}

// A FixedPoint is a point that is prepared for many multiplications.
type FixedPoint struct{ point edwards25519.Point }

// NewFixedPoint prepares point.
func NewFixedPoint(point *edwards25519.Point) *FixedPoint { return &FixedPoint{*point} }

// AddBaseProducts returns scalars[i]·points[i] + baseScalars[i]·B for each i.
func AddBaseProducts(scalars []edwards25519.Scalar, points []*FixedPoint, baseScalars []edwards25519.Scalar) []Point {
	sums := make([]edwards25519.Point, len(points))
	for i := range sums {
		sums[i].VarTimeDoubleScalarBaseMult(&scalars[i], &points[i].point, &baseScalars[i])
	}
	return Normalize(sums)
}
