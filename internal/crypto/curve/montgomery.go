package curve

import (
	"github.com/cloudflare/circl/dh/x25519" //nolint:staticcheck // CIRCL deprecates X25519 itself, on which the heartbeat keys of deployed hosts depend.
	fp "github.com/cloudflare/circl/math/fp25519"
)

// minWideSecrets is the number of shared secrets from which eight lanes are faster.
const minWideSecrets = 3

// ComputeSharedSecrets returns X25519(scalar, u) of RFC 7748 for the Montgomery form u of each encoded point. The result is zero
// for a point of low order. It does not check that an encoding is a point, which takes a square root: any other value lies on the
// twist, where X25519 is safe too. Its time does not depend on scalar.
func ComputeSharedSecrets(scalar *[32]byte, encodings [][32]byte) [][32]byte {
	secrets := make([][32]byte, len(encodings))
	start := 0
	for ; hasWideLanes && len(encodings)-start >= minWideSecrets; start += wideLaneCount {
		computeSharedSecretsWide(secrets[start:], scalar, encodings[start:min(start+wideLaneCount, len(encodings))])
	}
	for i := start; i < len(encodings); i++ {
		u, denominator := convertToMontgomery(&encodings[i])
		fp.Inv(&denominator, &denominator)
		fp.Mul(&u, &u, &denominator)
		fp.Modp(&u)
		x25519.Shared((*x25519.Key)(&secrets[i]), (*x25519.Key)(scalar), (*x25519.Key)(&u)) // False means a result of zero.
	}
	return secrets
}

// convertToMontgomery returns the fraction u = (1+y)/(1-y), by section 4.1 of RFC 7748. A denominator of 0 stands for u = 0.
func convertToMontgomery(encoding *[32]byte) (numerator, denominator fp.Elt) {
	y := fp.Elt(*encoding)
	y[31] &= 0x7f // The top bit is the sign of x.
	fp.Add(&numerator, &one, &y)
	fp.Sub(&denominator, &one, &y)
	return numerator, denominator
}
