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
	var x fp.Elt
	y, numerator, denominator := decodeY(&encoding)
	if !fp.InvSqrt(&x, &numerator, &denominator) {
		return errNotOnCurve
	}
	p.setRoot(&x, &y, encoding[31]>>7)
	return nil
}

// decodeY also returns the fraction x² = (y² - 1) / (d·y² + 1), whose denominator is never 0.
func decodeY(encoding *[32]byte) (y, numerator, denominator fp.Elt) {
	y = *encoding
	y[31] &= 0x7f
	fp.Sqr(&numerator, &y)
	fp.Mul(&denominator, &numerator, &curveD)
	fp.Sub(&numerator, &numerator, &one)
	fp.Add(&denominator, &denominator, &one)
	return y, numerator, denominator
}

// setRoot sets p to (x, y), or to (-x, y) if the lowest bit of x is not sign.
func (p *Point) setRoot(x, y *fp.Elt, sign byte) {
	fp.Modp(x)
	if x[0]&1 != sign {
		fp.Neg(x, x)
	}
	p.x, p.y, p.z = *x, *y, one
	fp.Mul(&p.t, x, y)
}

// squareRootOfMinusOne is the x of a point of order 4, which has y = 0.
var squareRootOfMinusOne = func() fp.Elt {
	var p Point
	_ = p.SetBytes([32]byte{}) // it is on the curve
	return p.x
}()

// minWideRoots is the number of square roots from which eight lanes are faster.
const minWideRoots = 3

// DecodeAll is SetBytes for each encoding. The result for one that SetBytes rejects is nil. With AVX-512, it is three times as fast.
func DecodeAll(encodings [][32]byte) []*Point {
	points, decoded := make([]Point, len(encodings)), make([]*Point, len(encodings))
	start := 0
	for ; hasWideLanes && len(encodings)-start >= minWideRoots; start += wideLaneCount {
		decodeWide(decoded[start:], points[start:], encodings[start:min(start+wideLaneCount, len(encodings))])
	}
	for i := start; i < len(encodings); i++ {
		if points[i].SetBytes(encodings[i]) == nil {
			decoded[i] = &points[i]
		}
	}
	return decoded
}

// decodeWide decodes at most wideLaneCount encodings into points, and sets decoded to those that are valid. It follows section 5.1.3 of
// RFC 8032: for x² = u/v, the candidate u·v³·(u·v⁷)^((p-5)/8) is a root of either u/v or -u/v, if u/v has one.
func decodeWide(decoded []*Point, points []Point, encodings [][32]byte) {
	var y, u, v, x, powers [wideLaneCount]fp.Elt
	for i := range encodings {
		y[i], u[i], v[i] = decodeY(&encodings[i])
		fp.Sqr(&powers[i], &v[i])
		fp.Mul(&x[i], &u[i], &v[i])
		fp.Mul(&x[i], &x[i], &powers[i])
		fp.Sqr(&powers[i], &powers[i])
		fp.Mul(&powers[i], &powers[i], &x[i])
	}
	raiseForSquareRootsWide(powers[:len(encodings)])
	for i := range encodings {
		fp.Mul(&x[i], &x[i], &powers[i])
		var sum fp.Elt
		fp.Sqr(&sum, &x[i])
		fp.Mul(&sum, &sum, &v[i])
		fp.AddSub(&sum, &u[i]) // v·x² + u, v·x² - u
		switch {
		case fp.IsZero(&u[i]):
		case fp.IsZero(&sum):
			fp.Mul(&x[i], &x[i], &squareRootOfMinusOne)
		default:
			continue
		}
		decoded[i] = &points[i]
		decoded[i].setRoot(&x[i], &y[i], encodings[i][31]>>7)
	}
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
