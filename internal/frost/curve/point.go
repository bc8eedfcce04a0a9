// Package curve computes on the Ed25519 curve a batch at a time, which amortizes field inversions.
//
// Invariants: results do not depend on the implementation that computes them. Only MultiplyBase
// accepts secrets; every other function takes variable time.
package curve

import (
	"errors"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
)

// A Point is an uncompressed point: x and y, each reduced and little-endian. Decoding one needs no
// square root. A Point from outside this package must pass Check before any other use.
type Point struct{ X, Y [32]byte }

var (
	fieldOne = new(field.Element).One()
	// curveD is -121665/121666, from the curve equation -x² + y² = 1 + d·x²·y².
	curveD = func() *field.Element {
		d := new(field.Element).Mult32(fieldOne, 121666)
		return d.Negate(d.Mult32(d.Invert(d), 121665))
	}()
)

// Check returns an error unless p is on the curve and 8·p is not the identity.
func (p *Point) Check() error {
	x, y := p.decodeCoordinates()
	if [32]byte(x.Bytes()) != p.X || [32]byte(y.Bytes()) != p.Y {
		return errors.New("point has a coordinate that is not reduced")
	}
	var xx, yy, xxyy, left, right field.Element
	xxyy.Multiply(xx.Square(&x), yy.Square(&y))
	if left.Subtract(&yy, &xx).Equal(right.Add(fieldOne, right.Multiply(curveD, &xxyy))) != 1 {
		return errors.New("point is not on the curve")
	}
	// The order is 1 or 2 if x = 0, it is 4 if y = 0, and it is 8 if x² + y² = 0.
	if left.Multiply(&xxyy, left.Add(&xx, &yy)).Equal(new(field.Element)) == 1 {
		return errors.New("point has small order")
	}
	return nil
}

// Compress returns the RFC 8032 encoding of p.
func (p *Point) Compress() [32]byte {
	encoding := p.Y
	encoding[31] |= p.X[0] << 7
	return encoding
}

// ToExtended returns p in extended coordinates. It panics if p is not on the curve.
func (p *Point) ToExtended() *edwards25519.Point {
	x, y := p.decodeCoordinates()
	point, err := new(edwards25519.Point).SetExtendedCoordinates(&x, &y, fieldOne, new(field.Element).Multiply(&x, &y))
	if err != nil {
		panic("curve: point was used before Check")
	}
	return point
}

func (p *Point) decodeCoordinates() (x, y field.Element) {
	_, _ = x.SetBytes(p.X[:]) // fails only on a wrong length
	_, _ = y.SetBytes(p.Y[:])
	return x, y
}

// Normalize converts points with one field inversion, by Montgomery's trick.
func Normalize(points []edwards25519.Point) []Point {
	prefixProducts := make([]field.Element, len(points))
	product := new(field.Element).One()
	for i := range points {
		_, _, z, _ := points[i].ExtendedCoordinates()
		prefixProducts[i] = *product
		product.Multiply(product, z)
	}
	inverse := product.Invert(product)
	normalized := make([]Point, len(points))
	for i := len(points) - 1; i >= 0; i-- {
		x, y, z, _ := points[i].ExtendedCoordinates()
		zInverse := prefixProducts[i].Multiply(&prefixProducts[i], inverse)
		inverse.Multiply(inverse, z)
		normalized[i] = Point{[32]byte(x.Multiply(x, zInverse).Bytes()), [32]byte(y.Multiply(y, zInverse).Bytes())}
	}
	return normalized
}
