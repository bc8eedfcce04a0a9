package curve

import "filippo.io/edwards25519"

// portable is the implementation for every processor, and the reference for the other.
type portable struct{}

func (portable) decompress(encodings [][32]byte) ([]Point, []bool) {
	points, isOnCurve := make([]edwards25519.Point, len(encodings)), make([]bool, len(encodings))
	for i := range encodings {
		_, err := points[i].Set(edwards25519.NewIdentityPoint()).SetBytes(encodings[i][:])
		isOnCurve[i] = err == nil
	}
	return normalizePoints(points), isOnCurve
}

func (portable) multiplyBase(scalars []edwards25519.Scalar) []Point {
	products := make([]edwards25519.Point, len(scalars))
	for i := range scalars {
		products[i].ScalarBaseMult(&scalars[i])
	}
	return normalizePoints(products)
}

func (portable) multiplyByCofactor(points []Point) []Point {
	products := make([]edwards25519.Point, len(points))
	for i := range points {
		products[i].MultByCofactor(points[i].ToExtended())
	}
	return normalizePoints(products)
}

func (portable) sumProducts(termCount int, addends []Point, scalars []edwards25519.Scalar, points []Point) []Point {
	sums := make([]edwards25519.Point, len(points)/termCount)
	termScalars, termPoints := make([]*edwards25519.Scalar, termCount), make([]*edwards25519.Point, termCount)
	for i := range sums {
		for term := range termCount {
			termScalars[term], termPoints[term] = &scalars[i*termCount+term], points[i*termCount+term].ToExtended()
		}
		sums[i].VarTimeMultiScalarMult(termScalars, termPoints)
		for term := range termCount {
			sums[i].Add(&sums[i], addends[i*termCount+term].ToExtended())
		}
	}
	return normalizePoints(sums)
}

func (portable) addBaseProducts(scalars []edwards25519.Scalar, points []*FixedPoint, baseScalars []edwards25519.Scalar) []Point {
	sums := make([]edwards25519.Point, len(points))
	for i := range sums {
		sums[i].VarTimeDoubleScalarBaseMult(&scalars[i], &points[i].point, &baseScalars[i])
	}
	return normalizePoints(sums)
}
