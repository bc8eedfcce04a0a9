package curve

import (
	"crypto/subtle"

	fp "github.com/cloudflare/circl/math/fp25519"
)

// A Point is (x/z, y/z) on the curve -x² + y² = 1 + d·x²·y², in the extended coordinates of RFC 8032,
// section 5.1.4: t = x·y/z. The zero value is not a point, and may only be a receiver. Arguments
// and receivers may alias.
type Point struct{ x, y, z, t fp.Elt }

var (
	one     = fp.Elt{1}
	oneHalf = divideIntegers(1, 2)
	// The curve constant d, and 2·d.
	curveD, curve2D = divideIntegers(-121665, 121666), divideIntegers(-2*121665, 121666)

	identity = Point{y: one, z: one}
	// The base point has y = 4/5 and an even x.
	basePoint = func() (p Point) {
		y := divideIntegers(4, 5)
		_ = p.SetBytes(y) // it is on the curve
		return p
	}()
)

// divideIntegers returns the reduced quotient of two integers of at most 24 bits.
func divideIntegers(numerator, denominator int) (quotient fp.Elt) {
	convert := func(n int) *fp.Elt { return &fp.Elt{byte(n), byte(n >> 8), byte(n >> 16)} }
	fp.Inv(&quotient, convert(denominator))
	fp.Mul(&quotient, &quotient, convert(max(numerator, -numerator)))
	if numerator < 0 {
		fp.Neg(&quotient, &quotient)
	}
	fp.Modp(&quotient)
	return quotient
}

// Add sets p to a + b and returns p.
func (p *Point) Add(a, b *Point) *Point {
	var prepared addend
	var sum completedPoint
	return p.setCompleted(sum.add(a, prepared.setPoint(b), false))
}

// Negate sets p to -a and returns p.
func (p *Point) Negate(a *Point) *Point {
	p.y, p.z = a.y, a.z
	fp.Neg(&p.x, &a.x)
	fp.Neg(&p.t, &a.t)
	return p
}

// MultiplyByCofactor sets p to 8·a and returns p.
func (p *Point) MultiplyByCofactor(a *Point) *Point { return p.multiplyByPowerOfTwo(a, 3) }

// multiplyByPowerOfTwo sets p to a times 2 to the power of exponent, which must be positive.
func (p *Point) multiplyByPowerOfTwo(a *Point, exponent int) *Point {
	var product completedPoint
	product.double(a)
	for range exponent - 1 {
		product.double(p.setCompletedWithoutT(&product))
	}
	return p.setCompleted(&product)
}

// IsIdentity reports whether p is (0, 1). It is false for the zero value.
func (p *Point) IsIdentity() bool {
	y, z := p.y, p.z
	fp.Modp(&y)
	fp.Modp(&z)
	return subtle.ConstantTimeCompare(y[:], z[:])&^subtle.ConstantTimeCompare(z[:], new(fp.Elt)[:]) == 1
}

// An addend is a point with its part of the addition formula done: y + x, y - x, 2·d·t and 2·z.
type addend struct {
	yPlusX, yMinusX, t2D, z2 fp.Elt
	isScaled                 bool // so that z2 is 1, which saves a multiplication in each addition
	isAffine                 bool // so that z2 is 2
}

func (a *addend) setPoint(p *Point) *addend {
	fp.Add(&a.yPlusX, &p.y, &p.x)
	fp.Sub(&a.yMinusX, &p.y, &p.x)
	fp.Mul(&a.t2D, &p.t, &curve2D)
	fp.Add(&a.z2, &p.z, &p.z)
	a.isScaled, a.isAffine = false, false
	return a
}

// setPublicPoint is like setPoint, and scales the addend if p is normalized.
func (a *addend) setPublicPoint(p *Point) *addend {
	a.setPoint(p)
	if p.z == one {
		for _, coordinate := range [...]*fp.Elt{&a.yPlusX, &a.yMinusX, &a.t2D} {
			fp.Mul(coordinate, coordinate, &oneHalf)
		}
		a.z2, a.isScaled = one, true
	}
	return a
}

// A completedPoint is (e/g, h/f): a sum or a double before its last multiplications. The letters
// are those of RFC 8032.
type completedPoint struct{ e, f, g, h fp.Elt }

// add sets c to p + q, or to p - q if isNegated, which must be public.
func (c *completedPoint) add(p *Point, q *addend, isNegated bool) *completedPoint {
	yPlusX, yMinusX, f, g := &q.yPlusX, &q.yMinusX, &c.f, &c.g
	if isNegated {
		yPlusX, yMinusX, f, g = yMinusX, yPlusX, g, f
	}
	fp.Sub(&c.e, &p.y, &p.x)
	fp.Add(&c.h, &p.y, &p.x)
	fp.Mul(f, &p.t, &q.t2D) // C
	switch {
	case q.isScaled:
		*g = p.z
	case q.isAffine:
		fp.Add(g, &p.z, &p.z)
	default:
		fp.Mul(g, &p.z, &q.z2) // D
	}
	fp.Mul(&c.e, &c.e, yMinusX) // A
	fp.Mul(&c.h, &c.h, yPlusX)  // B
	fp.AddSub(g, f)             // G, F = D + C, D - C
	fp.AddSub(&c.h, &c.e)       // H, E = B + A, B - A
	return c
}

// double sets c to 2·p. It does not read p.t.
func (c *completedPoint) double(p *Point) *completedPoint {
	fp.Add(&c.e, &p.x, &p.y)
	fp.Sqr(&c.h, &p.x) // A
	fp.Sqr(&c.g, &p.y) // B
	fp.Sqr(&c.f, &p.z)
	fp.Sqr(&c.e, &c.e)
	fp.AddSub(&c.h, &c.g)    // H, G = A + B, A - B
	fp.Add(&c.f, &c.f, &c.f) // C
	fp.Sub(&c.e, &c.h, &c.e) // E = H - (x + y)²
	fp.Add(&c.f, &c.f, &c.g) // F = C + G
	return c
}

func (p *Point) setCompleted(c *completedPoint) *Point {
	fp.Mul(&p.t, &c.e, &c.h)
	return p.setCompletedWithoutT(c)
}

// setCompletedWithoutT leaves p fit only for doubling.
func (p *Point) setCompletedWithoutT(c *completedPoint) *Point {
	fp.Mul(&p.x, &c.e, &c.f)
	fp.Mul(&p.y, &c.g, &c.h)
	fp.Mul(&p.z, &c.f, &c.g)
	return p
}
