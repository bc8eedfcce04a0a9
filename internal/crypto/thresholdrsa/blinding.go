package thresholdrsa

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/big"
	"slices"
)

// This file keeps a signature secret from the holders, who still derive the digest themselves. The requester draws r and
// publishes R = r^e. The holders sign x·R, which gives σ·r, and only the requester can remove r (Chaum's blinding).
// A proof that it knows r (Guillou and Quisquater, with the Fiat-Shamir transform) keeps it from choosing R = x'/x, which
// would sign x' instead. See journal/jwt-svids.md.

// blindingRoundCount challenges of 16 bits, each below e, give a soundness error of 2^-128.
const blindingRoundCount = challengeLength / 2

// MaxBlindingProofLength is that for the largest modulus.
const MaxBlindingProofLength = challengeLength + blindingRoundCount*4096/8

// A Blinding is a requester's secret for one signature.
type Blinding struct {
	// Factor is R. It and Proof are public.
	Factor, Proof []byte
	modulus, root *big.Int
}

// NewBlinding returns a Blinding for the key with modulus. Its proof is valid only with context.
func NewBlinding(random io.Reader, modulus, context []byte) (*Blinding, error) {
	n := toInteger(modulus)
	if err := CheckBitCount(n.BitLen()); err != nil {
		return nil, err
	}
	// values[0] is r, and the others are the nonces k_j of the proof.
	values, powers := make([]*big.Int, 1+blindingRoundCount), make([][]byte, 1+blindingRoundCount)
	for index := range values {
		value, err := rand.Int(random, n)
		if err != nil {
			return nil, fmt.Errorf("draw a blinding: %w", err)
		}
		values[index], powers[index] = value, new(big.Int).Exp(value, big.NewInt(PublicExponent), n).FillBytes(make([]byte, len(modulus)))
	}
	b := &Blinding{Factor: powers[0], Proof: computeBlindingChallenge(modulus, context, powers), modulus: n, root: values[0]}
	for round, nonce := range values[1:] {
		// z_j = k_j · r^c_j
		response := new(big.Int).Exp(b.root, getRoundChallenge(b.Proof, round), n)
		b.Proof = append(b.Proof, response.Mod(response.Mul(response, nonce), n).FillBytes(make([]byte, len(modulus)))...)
	}
	return b, nil
}

// computeBlindingChallenge hashes R and each commitment k_j^e, which powers holds in that order.
func computeBlindingChallenge(modulus, context []byte, powers [][]byte) []byte {
	contextHash := sha256.Sum256(context)
	digest := sha256.Sum256(slices.Concat([]byte("septet RSA blinding proof\x00"), contextHash[:], modulus, slices.Concat(powers...)))
	return slices.Clone(digest[:challengeLength])
}

func getRoundChallenge(proof []byte, round int) *big.Int {
	return big.NewInt(int64(binary.BigEndian.Uint16(proof[2*round:])))
}

// VerifyBlinding checks the Factor and the Proof of NewBlinding.
func VerifyBlinding(modulus, context, factor, proof []byte) bool {
	if !isResidue(modulus, factor) || len(proof) != challengeLength+blindingRoundCount*len(modulus) {
		return false
	}
	n, powers := toInteger(modulus), [][]byte{factor}
	inverse := new(big.Int).ModInverse(toInteger(factor), n)
	for round := range blindingRoundCount {
		// k_j^e = z_j^e · R^(-c_j). With z_j = 0 that would hold for every challenge.
		response := proof[challengeLength+round*len(modulus):][:len(modulus)]
		if inverse == nil || !isResidue(modulus, response) || toInteger(response).Sign() == 0 {
			return false
		}
		commitment := new(big.Int).Exp(toInteger(response), big.NewInt(PublicExponent), n)
		commitment.Mul(commitment, new(big.Int).Exp(inverse, getRoundChallenge(proof, round), n))
		powers = append(powers, commitment.Mod(commitment, n).FillBytes(make([]byte, len(modulus))))
	}
	return slices.Equal(proof[:challengeLength], computeBlindingChallenge(modulus, context, powers))
}

// Unblind returns the ordinary signature of digest, from that of the Message with digest and b.Factor.
func (b *Blinding) Unblind(digest Digest, blinded []byte) ([]byte, error) {
	if inverse := new(big.Int).ModInverse(b.root, b.modulus); inverse != nil {
		signature := inverse.Mod(inverse.Mul(inverse, toInteger(blinded)), b.modulus).FillBytes(make([]byte, len(b.Factor)))
		if Verify(b.modulus.Bytes(), digest, signature) {
			return signature, nil
		}
	}
	return nil, errors.New("the signature is invalid without its blinding")
}
