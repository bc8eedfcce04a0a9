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
	identity = Point{Y: [32]byte{1}}
	fieldOne = new(field.Element).One()
	// curveD is -121665/121666, from the curve equation -x² + y² = 1 + d·x²·y².
	curveD = func() *field.Element {
		d := new(field.Element).Mult32(fieldOne, 121666)
		return d.Negate(d.Mult32(d.Invert(d), 121665))
	}()
)

// Check returns an error unless p is on the curve and 8·p is not the identity.
func (p *Point) Check() error {
	x, y := decodeElement(&p.X), decodeElement(&p.Y)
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
	x, y := decodeElement(&p.X), decodeElement(&p.Y)
	point, err := new(edwards25519.Point).SetExtendedCoordinates(&x, &y, fieldOne, new(field.Element).Multiply(&x, &y))
	if err != nil {
		panic("curve: point was used before Check")
	}
	return point
}

func decodeElement(encoding *[32]byte) (element field.Element) {
	_, _ = element.SetBytes(encoding[:]) // fails only on a wrong length
	return element
}

func newPoint(x, y *field.Element) Point { return Point{[32]byte(x.Bytes()), [32]byte(y.Bytes())} }

// normalizePoints converts points from extended coordinates.
func normalizePoints(points []edwards25519.Point) []Point {
	inverses := make([]field.Element, len(points))
	for i := range points {
		_, _, z, _ := points[i].ExtendedCoordinates()
		inverses[i] = *z
	}
	invertElements(inverses)
	normalized := make([]Point, len(points))
	for i := range points {
		x, y, _, _ := points[i].ExtendedCoordinates()
		normalized[i] = newPoint(x.Multiply(x, &inverses[i]), y.Multiply(y, &inverses[i]))
	}
	return normalized
}

// invertElements inverts nonzero elements in place with one inversion, by Montgomery's trick.
func invertElements(elements []field.Element) {
	prefixProducts := make([]field.Element, len(elements))
	product := new(field.Element).One()
	for i := range elements {
		prefixProducts[i] = *product
		product.Multiply(product, &elements[i])
	}
	inverse := product.Invert(product)
	for i := len(elements) - 1; i >= 0; i-- {
		element := elements[i]
		elements[i].Multiply(&prefixProducts[i], inverse)
		inverse.Multiply(inverse, &element)
	}
}
