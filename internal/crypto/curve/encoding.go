package curve

import (
	"errors"
	"slices"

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
	var q addend
	t, err := q.setAffine(a)
	if err == nil {
		*p = Point{a.X, a.Y, one, t}
	}
	return err
}

// AddAffine sets p to p + a, or returns the error of SetAffine. The check shares its products with the addition.
func (p *Point) AddAffine(a *Affine) error {
	var q addend
	var sum completedPoint
	_, err := q.setAffine(a)
	if err == nil {
		p.setCompleted(sum.add(p, &q, false))
	}
	return err
}

// setAffine also returns x·y.
func (q *addend) setAffine(a *Affine) (t fp.Elt, err error) {
	x, y := (*fp.Elt)(&a.X), (*fp.Elt)(&a.Y)
	if !isReduced(x) || !isReduced(y) {
		return t, errors.New("point has a coordinate that is not reduced")
	}
	// The equation is (y + x)·(y - x) = 1 + d·t².
	var left, right fp.Elt
	fp.Mul(&t, x, y)
	fp.Add(&q.yPlusX, y, x)
	fp.Sub(&q.yMinusX, y, x)
	fp.Mul(&q.t2D, &t, &curveD)
	fp.Mul(&left, &q.yPlusX, &q.yMinusX)
	fp.Mul(&right, &q.t2D, &t)
	fp.Add(&q.t2D, &q.t2D, &q.t2D)
	fp.Sub(&left, &left, &right)
	if fp.Modp(&left); left != one {
		return t, errNotOnCurve
	}
	q.z2, q.isAffine = fp.Elt{2}, true
	return t, nil
}

// isReduced takes a public element.
func isReduced(element *fp.Elt) bool {
	if element[31] < 0x7f {
		return true
	}
	reduced := *element
	fp.Modp(&reduced)
	return reduced == *element
}

// smallOrderY has the y coordinate of each point whose order divides 8: 0, 1, -1, and those of order 8.
var smallOrderY = func() [5]fp.Elt {
	orderEight := fp.Elt{
		0x26, 0xe8, 0x95, 0x8f, 0xc2, 0xb2, 0x27, 0xb0, 0x45, 0xc3, 0xf4, 0x89, 0xf2, 0xef, 0x98, 0xf0,
		0xd5, 0xdf, 0xac, 0x05, 0xd3, 0xc6, 0x33, 0x39, 0xb1, 0x38, 0x02, 0x88, 0x6d, 0x53, 0xfc, 0x05,
	}
	values := [5]fp.Elt{one, orderEight}
	for i := range 2 {
		fp.Neg(&values[2+i], &values[i])
		fp.Modp(&values[2+i])
	}
	return values
}()

// HasSmallOrder reports whether 8 times a is the identity, if SetAffine accepts a.
func (a *Affine) HasSmallOrder() bool { return slices.Contains(smallOrderY[:], a.Y) }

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
