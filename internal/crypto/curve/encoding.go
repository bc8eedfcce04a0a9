package curve

import (
	"errors"

	fp "github.com/cloudflare/circl/math/fp25519"
)

var errNotOnCurve = errors.New("point is not on the curve")

// Affine holds the coordinates of a point, each reduced and little-endian.
type Affine struct{ X, Y [32]byte }

// Bytes returns the encoding of RFC 8032, section 5.1.2.
func (a *Affine) Bytes() [32]byte {
	encoding := a.Y
	encoding[31] |= a.X[0] << 7
	return encoding
}

// SetAffine sets p to a, or returns an error unless a is reduced and on the curve.
func (p *Point) SetAffine(a *Affine) error {
	x, y := fp.Elt(a.X), fp.Elt(a.Y)
	fp.Modp(&x)
	fp.Modp(&y)
	if x != a.X || y != a.Y {
		return errors.New("point has a coordinate that is not reduced")
	}
	// The equation is (y + x)·(y - x) = 1 + d·t².
	var t, left, right fp.Elt
	fp.Mul(&t, &x, &y)
	fp.Add(&left, &y, &x)
	fp.Sub(&right, &y, &x)
	fp.Mul(&left, &left, &right)
	fp.Sqr(&right, &t)
	fp.Mul(&right, &right, &curveD)
	fp.Add(&right, &right, &one)
	fp.Sub(&left, &left, &right)
	if !fp.IsZero(&left) {
		return errNotOnCurve
	}
	*p = Point{x, y, one, t}
	return nil
}

// SetBytes sets p to the point with the given public encoding, or returns an error if there is
// none. As ZIP-215 requires, it accepts a y that is not reduced, and a sign bit when x is zero.
func (p *Point) SetBytes(encoding [32]byte) error {
	y, sign := fp.Elt(encoding), encoding[31]>>7
	y[31] &= 0x7f
	// x² = (y² - 1) / (d·y² + 1)
	var x, numerator, denominator fp.Elt
	fp.Sqr(&numerator, &y)
	fp.Mul(&denominator, &numerator, &curveD)
	fp.Sub(&numerator, &numerator, &one)
	fp.Add(&denominator, &denominator, &one)
	if !fp.InvSqrt(&x, &numerator, &denominator) {
		return errNotOnCurve
	}
	fp.Modp(&x)
	if x[0]&1 != sign {
		fp.Neg(&x, &x)
	}
	p.x, p.y, p.z = x, y, one
	fp.Mul(&p.t, &x, &y)
	return nil
}

// Normalize scales each point so that z is 1, which makes it cheaper in a Combination, and returns
// the coordinates. All points share one field inversion, by Montgomery's trick.
func Normalize(points []Point) []Affine {
	product := one
	for i := range points {
		points[i].t = product // of all z before index i
		fp.Mul(&product, &product, &points[i].z)
	}
	var inverse, zInverse fp.Elt
	fp.Inv(&inverse, &product)
	coordinates := make([]Affine, len(points))
	for i := len(points) - 1; i >= 0; i-- {
		p := &points[i]
		fp.Mul(&zInverse, &inverse, &p.t)
		fp.Mul(&inverse, &inverse, &p.z)
		fp.Mul(&p.x, &p.x, &zInverse)
		fp.Mul(&p.y, &p.y, &zInverse)
		fp.Modp(&p.x)
		fp.Modp(&p.y)
		fp.Mul(&p.t, &p.x, &p.y)
		p.z, coordinates[i] = one, Affine{p.x, p.y}
	}
	return coordinates
}
