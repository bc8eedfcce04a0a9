package frost

import (
	"cmp"
	"errors"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/crypto/curve"
)

// An Eighth stands for the point that is 8 times (X, Y). That product has prime order whatever the
// sender chose, so the receiver needs no subgroup check, and with both coordinates no square root.
type Eighth curve.Affine

// Wire implements the canonical encoding. Decoding does not check the point.
func (e *Eighth) Wire(c *wire.Codec) {
	c.Fixed(e.X[:])
	c.Fixed(e.Y[:])
}

// decode sets point to (X, Y). It returns an error unless that is on the curve and stands for a
// point other than the identity.
func (e *Eighth) decode(point *curve.Point) error {
	return cmp.Or(point.SetAffine((*curve.Affine)(e)), e.checkOrder())
}

// addTo adds (X, Y) to sum, or returns the error of decode.
func (e *Eighth) addTo(sum *curve.Point) error {
	return cmp.Or(sum.AddAffine((*curve.Affine)(e)), e.checkOrder())
}

func (e *Eighth) checkOrder() error {
	if (*curve.Affine)(e).HasSmallOrder() {
		return errors.New("point has small order")
	}
	return nil
}

// decodeProduct is like decode, and sets point to the point that e stands for.
func (e *Eighth) decodeProduct(point *curve.Point) error {
	err := e.decode(point)
	if err == nil {
		point.MultiplyByCofactor(point)
	}
	return err
}
