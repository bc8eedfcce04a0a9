package thresholdrsa

import (
	"crypto/sha256"
	"fmt"
	"io"
	"math/big"
	"slices"
)

// challengeLength is L1, in bytes.
const challengeLength = 16

// MaxProofLength is that for the largest modulus.
const MaxProofLength = 4096/8 + 3*challengeLength + 1

// getNonceLength returns L(n) + 2·L1, in bytes.
func (g *Group) getNonceLength() int { return len(g.Modulus) + 2*challengeLength }

// computeChallenge returns c = H'(v, x̃, v_i, x_i², v', x').
func (g *Group) computeChallenge(index int, xTilde, share *big.Int, vPrime, xPrime []byte) []byte {
	square := new(big.Int).Exp(share, big.NewInt(2), g.modulus)
	digest := sha256.Sum256(slices.Concat([]byte("septet threshold RSA proof\x00"), g.Base, g.toBytes(xTilde), g.VerificationKeys[index], g.toBytes(square), vPrime, xPrime))
	return digest[:challengeLength]
}

// ProveShare returns c and z, which prove that share is the result of SignShare for the holder at index, up to a square root of 1.
func (g *Group) ProveShare(random io.Reader, index int, keyShare []byte, message Message, share []byte) ([]byte, error) {
	r := make([]byte, g.getNonceLength())
	defer clear(r)
	if _, err := io.ReadFull(random, r); err != nil {
		return nil, fmt.Errorf("draw the nonce of a proof: %w", err)
	}
	xTilde := g.raiseToDelta(message, 4)
	c := g.computeChallenge(index, xTilde, toInteger(share), g.raiseToSecret(toInteger(g.Base), r), g.raiseToSecret(xTilde, r))
	z := new(big.Int).Mul(toInteger(keyShare), toInteger(c))
	return slices.Concat(c, z.Add(z, toInteger(r)).FillBytes(make([]byte, len(r)+1))), nil
}

// VerifyShare checks the result of ProveShare.
func (g *Group) VerifyShare(index int, message Message, share, proof []byte) bool {
	if !g.isResidue(share) || len(proof) != challengeLength+g.getNonceLength()+1 {
		return false
	}
	minusC, z, xTilde := new(big.Int).Neg(toInteger(proof[:challengeLength])), toInteger(proof[challengeLength:]), g.raiseToDelta(message, 4)
	// v' = v^z · v_i^(-c), and x' = x̃^z · x_i^(-2c).
	vPrime := g.multiplyPowers([]*big.Int{toInteger(g.Base), toInteger(g.VerificationKeys[index])}, []*big.Int{z, minusC})
	xPrime := g.multiplyPowers([]*big.Int{xTilde, toInteger(share)}, []*big.Int{z, new(big.Int).Lsh(minusC, 1)})
	return vPrime != nil && xPrime != nil && slices.Equal(proof[:challengeLength], g.computeChallenge(index, xTilde, toInteger(share), g.toBytes(vPrime), g.toBytes(xPrime)))
}
