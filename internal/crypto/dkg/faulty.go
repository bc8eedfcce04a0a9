package dkg

import (
	"slices"

	"filippo.io/edwards25519"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/crypto/frost"
	"github.com/lomafreight/septet/schema"
)

// ForgeZeroShareDealing returns the payload of a valid dealing after which the shares of member
// self are zero, or nil unless c lacks exactly one dealing and self can post it. It uses only that
// member's secrets and the log. It is for package liar.
func ForgeZeroShareDealing(self schema.MemberID, secrets *Secrets, c *Ceremony) []byte {
	index, previous := slices.Index(c.Recipients, self), secrets.GetShares(c.Previous)
	if len(c.dealings) != c.countRequiredDealings()-1 || !slices.Contains(c.WaitingFor(), self) ||
		index < 0 || secrets.pending == nil || c.Previous != nil && c.Previous.CheckShares(previous) != nil {
		return nil
	}
	seed, dealers := secrets.pending.seed[:], append(c.listPostedDealers(), self)
	var combined [maxKeyCount]edwards25519.Scalar
	for _, d := range append(slices.Clip(c.dealings), *c.createDealing(self, seed, previous)) {
		shares, _ := c.decryptShares(&d, index, secrets.pending.deriveDecryptionKey(c, d.dealer))
		weight, _ := frost.LagrangeCoefficient(d.dealer, dealers) // the dealers are distinct and nonzero
		for key := range c.Roots.countKeys() {
			combined[key].MultiplyAdd(weight, &shares[key], &combined[key])
		}
	}
	// The linear coefficient enters the combined share with the factor weight·self.
	factor, _ := frost.LagrangeCoefficient(self, dealers)
	factor.Invert(factor.Multiply(factor, frost.IdentifierScalar(self)))
	coefficients := c.deriveCoefficients(seed, previous)
	for key := range c.Roots.countKeys() {
		coefficients[key][1].Subtract(coefficients[key][1], combined[key].Multiply(&combined[key], factor))
	}
	return wire.Marshal(&payload{c.ID, c.dealPolynomials(self, seed, coefficients)})
}

// ForgeFalseComplaint returns the payload of a complaint about the first dealing of c, or nil if there is
// none. It is for package liar.
func ForgeFalseComplaint(secrets *Secrets, c *Ceremony) []byte {
	if len(c.dealings) == 0 || secrets.pending == nil {
		return nil
	}
	dealer := c.dealings[0].dealer
	return wire.Marshal(&payload{c.ID, &complaint{dealer, *secrets.pending.deriveDecryptionKey(c, dealer)}})
}
