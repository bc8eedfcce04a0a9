package frost

import (
	"crypto/sha512"
	"errors"
	"math/rand/v2"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"

	"github.com/lomafreight/septet/internal/wire"
)

// An Eighth stands for the point that is 8 times (X, Y). That product has prime order whatever the
// sender chose, so the receiver needs no subgroup check, and with both coordinates no square root.
type Eighth struct{ X, Y [32]byte }

var fieldOne = new(field.Element).One()

// Wire implements the canonical encoding. Decoding does not check the point.
func (e *Eighth) Wire(c *wire.Codec) {
	c.Fixed(e.X[:])
	c.Fixed(e.Y[:])
}

// decode sets point to (X, Y). It returns an error unless that is on the curve and stands for a
// point other than the identity.
func (e *Eighth) decode(point *edwards25519.Point) error {
	var x, y, xy, xx, yy field.Element
	_, _ = x.SetBytes(e.X[:]) // fails only on a wrong length
	_, _ = y.SetBytes(e.Y[:])
	if [32]byte(x.Bytes()) != e.X || [32]byte(y.Bytes()) != e.Y {
		return errors.New("point has a coordinate that is not reduced")
	}
	if _, err := point.SetExtendedCoordinates(&x, &y, fieldOne, xy.Multiply(&x, &y)); err != nil {
		return errors.New("point is not on the curve")
	}
	// The order is 1 or 2 if x = 0, it is 4 if y = 0, and it is 8 if x² + y² = 0.
	if [32]byte(xy.Multiply(&xy, xx.Add(xx.Square(&x), yy.Square(&y))).Bytes()) == [32]byte{} {
		return errors.New("point has small order")
	}
	return nil
}

// visitAffine passes the coordinates of each point to visit. All points share one field inversion,
// by Montgomery's trick.
func visitAffine(points []edwards25519.Point, visit func(index int, x, y [32]byte)) {
	prefixProducts := make([]field.Element, len(points))
	product := new(field.Element).One()
	for i := range points {
		_, _, z, _ := points[i].ExtendedCoordinates()
		prefixProducts[i] = *product
		product.Multiply(product, z)
	}
	inverse := product.Invert(product)
	for i := len(points) - 1; i >= 0; i-- {
		x, y, z, _ := points[i].ExtendedCoordinates()
		zInverse := prefixProducts[i].Multiply(&prefixProducts[i], inverse)
		inverse.Multiply(inverse, z)
		visit(i, [32]byte(x.Multiply(x, zInverse).Bytes()), [32]byte(y.Multiply(y, zInverse).Bytes()))
	}
}

func encodeEighths(points []edwards25519.Point) []Eighth {
	eighths := make([]Eighth, len(points))
	visitAffine(points, func(i int, x, y [32]byte) { eighths[i] = Eighth{x, y} })
	return eighths
}

// clearCofactors multiplies each point by 8 and returns the RFC 8032 encodings of the products.
func clearCofactors(points []edwards25519.Point) [][32]byte {
	for i := range points {
		points[i].MultByCofactor(&points[i])
	}
	encodings := make([][32]byte, len(points))
	visitAffine(points, func(i int, x, y [32]byte) {
		encodings[i] = y
		encodings[i][31] |= x[0] << 7
	})
	return encodings
}

// A linearCombination is a sum of public points times public scalars, whose terms share their doublings.
type linearCombination struct {
	scalars []*edwards25519.Scalar
	points  []*edwards25519.Point
}

func (l *linearCombination) addTerm(scalar *edwards25519.Scalar, point *edwards25519.Point) {
	l.scalars, l.points = append(l.scalars, scalar), append(l.points, point)
}

func (l *linearCombination) evaluate() *edwards25519.Point {
	return edwards25519.NewIdentityPoint().VarTimeMultiScalarMult(l.scalars, l.points)
}

func (l *linearCombination) isIdentity() bool {
	return l.evaluate().Equal(edwards25519.NewIdentityPoint()) == 1
}

// deriveWeights returns count weights of 128 bits with which to check as many equations at once. If
// transcript determines the equations and their points have prime order, the weighted sum hides a
// false one with probability 2⁻¹²⁸.
func deriveWeights(transcript []byte, count int) []edwards25519.Scalar {
	stream := rand.NewChaCha8(sha512.Sum512_256(transcript))
	weights := make([]edwards25519.Scalar, count)
	for i := range weights {
		var encoding [32]byte
		_, _ = stream.Read(encoding[:16])                // never fails
		_, _ = weights[i].SetCanonicalBytes(encoding[:]) // every 128-bit value is reduced
	}
	return weights
}
