// Package thresholdrsa implements Protocol 1 of Victor Shoup, "Practical Threshold Signatures" (Eurocrypt 2000), with
// the padding of RSASSA-PKCS1-v1_5 and SHA-256 as its hash function. Comments give the paper's symbols. See journal/rsa-issuer.md.
//
// Invariants: a signature without a blinding equals that of crypto/rsa under the dealt key. Each exponentiation with a key share or its nonce takes constant
// time, apart from those of the dealer, which runs offline.
package thresholdrsa

import (
	"crypto"
	"crypto/rsa"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/big"
	"slices"

	"filippo.io/bigmod"
)

// PublicExponent is e, which must be a prime above the number of holders.
const PublicExponent = 65537

// digestInfoPrefix is the DER before a SHA-256 digest (RFC 8017, section 9.2).
const digestInfoPrefix = "\x30\x31\x30\x0d\x06\x09\x60\x86\x48\x01\x65\x03\x04\x02\x01\x05\x00\x04\x20"

// A Digest is the SHA-256 of a message.
type Digest = [sha256.Size]byte

// A Message is what the holders sign. Its x is the padded Digest, times Blinding.
type Message struct {
	Digest Digest
	// Blinding is empty, or the Factor of a Blinding for which VerifyBlinding holds.
	Blinding string
}

// A PublicKey is the public result of Deal. Each number is big-endian, and as long as Modulus.
type PublicKey struct {
	// Modulus is n, and Base is v.
	Modulus, Base []byte
	// VerificationKeys has v_i at the holder's index, which is i-1. Its length is l.
	VerificationKeys [][]byte
	// Threshold is k.
	Threshold int
}

// A Group is a checked PublicKey. It is safe for concurrent use.
type Group struct {
	PublicKey
	modulus         *big.Int
	constantModulus *bigmod.Modulus
	// delta is l!.
	delta *big.Int
}

// NewGroup checks the sizes in key. Nobody but the dealer can check more.
func NewGroup(key PublicKey) (*Group, error) {
	g := &Group{PublicKey: key, modulus: toInteger(key.Modulus), delta: new(big.Int).MulRange(1, int64(len(key.VerificationKeys)))}
	if err := CheckBitCount(g.modulus.BitLen()); err != nil || g.modulus.Bit(0) == 0 || g.modulus.BitLen() != 8*len(key.Modulus) {
		return nil, errors.Join(errors.New("modulus is not an odd number without leading zeros"), err)
	}
	if key.Threshold < 1 || key.Threshold > len(key.VerificationKeys) || len(key.VerificationKeys) >= PublicExponent {
		return nil, fmt.Errorf("threshold is %d of %d holders", key.Threshold, len(key.VerificationKeys))
	}
	if !g.isResidue(key.Base) || slices.ContainsFunc(key.VerificationKeys, func(value []byte) bool { return !g.isResidue(value) }) {
		return nil, errors.New("a verification key is not a number below the modulus, of the same length")
	}
	var err error
	g.constantModulus, err = bigmod.NewModulus(key.Modulus)
	return g, err
}

// CheckBitCount returns an error for an unsupported size of the modulus.
func CheckBitCount(bitCount int) error {
	if !slices.Contains([]int{2048, 3072, 4096}, bitCount) {
		return fmt.Errorf("RSA key has %d bits, expected 2048, 3072 or 4096", bitCount)
	}
	return nil
}

func toInteger(value []byte) *big.Int { return new(big.Int).SetBytes(value) }

func (g *Group) toBytes(value *big.Int) []byte { return value.FillBytes(make([]byte, len(g.Modulus))) }

func (g *Group) isResidue(value []byte) bool { return isResidue(g.Modulus, value) }

func isResidue(modulus, value []byte) bool {
	return len(value) == len(modulus) && slices.Compare(value, modulus) < 0
}

// encodeMessage returns x.
func encodeMessage(modulus []byte, message Message) *big.Int {
	suffix := slices.Concat([]byte{0}, []byte(digestInfoPrefix), message.Digest[:])
	x := toInteger(slices.Concat([]byte{0, 1}, slices.Repeat([]byte{0xff}, len(modulus)-len(suffix)-2), suffix))
	if message.Blinding != "" {
		x.Mod(x.Mul(x, toInteger([]byte(message.Blinding))), toInteger(modulus))
	}
	return x
}

// raiseToDelta returns x^(factor·Δ).
func (g *Group) raiseToDelta(message Message, factor int64) *big.Int {
	return new(big.Int).Exp(encodeMessage(g.Modulus, message), new(big.Int).Mul(g.delta, big.NewInt(factor)), g.modulus)
}

// raiseToSecret takes a time that depends only on the length of exponent.
func (g *Group) raiseToSecret(base *big.Int, exponent []byte) []byte {
	reduced, _ := bigmod.NewNat().SetBytes(g.toBytes(base), g.constantModulus) // Each caller passes a residue.
	return bigmod.NewNat().Exp(reduced, exponent, g.constantModulus).Bytes(g.constantModulus)
}

// multiplyPowers returns the product of each base to its exponent, or nil if one with a negative exponent has no inverse.
func (g *Group) multiplyPowers(bases, exponents []*big.Int) *big.Int {
	product := big.NewInt(1)
	for i, base := range bases {
		power := new(big.Int).Exp(base, exponents[i], g.modulus)
		if power == nil {
			return nil
		}
		product.Mod(product.Mul(product, power), g.modulus)
	}
	return product
}

// IsKeyShare reports whether keyShare is s_i, for the holder at index.
func (g *Group) IsKeyShare(index int, keyShare []byte) bool {
	return len(keyShare) == len(g.Modulus) && slices.Equal(g.raiseToSecret(toInteger(g.Base), keyShare), g.VerificationKeys[index])
}

// SignShare returns the signature share x_i = x^(2Δ·s_i).
func (g *Group) SignShare(keyShare []byte, message Message) []byte {
	return g.raiseToSecret(g.raiseToDelta(message, 2), keyShare)
}

// ErrInvalidShare says that at least one of the combined signature shares is wrong.
var ErrInvalidShare = errors.New("the signature shares do not combine to a valid signature")

// Combine returns the verified signature from the signature shares of Threshold holders, by their indexes.
func (g *Group) Combine(message Message, shares map[int][]byte) ([]byte, error) {
	if len(shares) != g.Threshold {
		return nil, fmt.Errorf("%d signature shares are given, expected %d", len(shares), g.Threshold)
	}
	var bases, exponents []*big.Int
	for index, share := range shares {
		if !g.isResidue(share) {
			return nil, ErrInvalidShare
		}
		// 2λ = 2Δ · ∏ (0 - j') / ∏ (j - j'), over the other holders j'. The division is exact.
		numerator, denominator := new(big.Int).Lsh(g.delta, 1), big.NewInt(1)
		for other := range shares {
			if other != index {
				numerator.Mul(numerator, big.NewInt(int64(-other-1)))
				denominator.Mul(denominator, big.NewInt(int64(index-other)))
			}
		}
		bases, exponents = append(bases, toInteger(share)), append(exponents, numerator.Quo(numerator, denominator))
	}
	// w^e = x^e' with e' = 4Δ², so y = w^a · x^b for e'a + eb = 1.
	w, a, b := g.multiplyPowers(bases, exponents), new(big.Int), new(big.Int)
	if w == nil {
		return nil, ErrInvalidShare
	}
	new(big.Int).GCD(a, b, new(big.Int).Lsh(new(big.Int).Mul(g.delta, g.delta), 2), big.NewInt(PublicExponent))
	y := g.multiplyPowers([]*big.Int{w, encodeMessage(g.Modulus, message)}, []*big.Int{a, b})
	if y == nil || !VerifyMessage(g.Modulus, message, g.toBytes(y)) {
		return nil, ErrInvalidShare
	}
	return g.toBytes(y), nil
}

// MakeRSAKey returns the ordinary public key with modulus.
func MakeRSAKey(modulus []byte) *rsa.PublicKey {
	return &rsa.PublicKey{N: toInteger(modulus), E: PublicExponent}
}

// Verify reports whether signature is valid under the key with modulus.
func Verify(modulus []byte, digest Digest, signature []byte) bool {
	return rsa.VerifyPKCS1v15(MakeRSAKey(modulus), crypto.SHA256, digest[:], signature) == nil
}

// VerifyMessage is Verify for a message that may have a blinding.
func VerifyMessage(modulus []byte, message Message, signature []byte) bool {
	if message.Blinding == "" {
		return Verify(modulus, message.Digest, signature)
	}
	n := toInteger(modulus)
	return CheckBitCount(n.BitLen()) == nil && isResidue(modulus, signature) &&
		new(big.Int).Exp(toInteger(signature), big.NewInt(PublicExponent), n).Cmp(encodeMessage(modulus, message)) == 0
}
