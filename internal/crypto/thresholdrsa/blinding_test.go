package thresholdrsa

import (
	"crypto"
	"crypto/rsa"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lomafreight/septet/internal/testing/testutil"
)

func TestOnlyTheRequesterGetsTheSignatureOfABlindedMessage(t *testing.T) {
	t.Parallel()
	key, group, keyShares := dealTestKey(5, 7)
	random, digest := rand.NewChaCha8([32]byte{2}), Digest{1}
	blinding, other := testutil.Must(NewBlinding(random, group.Modulus, nil)), testutil.Must(NewBlinding(random, group.Modulus, nil))
	message, shares := Message{digest, string(blinding.Factor)}, map[int][]byte{}
	for index, keyShare := range keyShares[:5] {
		shares[index] = group.SignShare(keyShare, message)
	}
	blinded := testutil.Must(group.Combine(message, shares))
	if Verify(group.Modulus, digest, blinded) || VerifyMessage(group.Modulus, Message{digest, string(other.Factor)}, blinded) {
		t.Error("the blinded signature is valid without its blinding")
	}
	if _, err := other.Unblind(digest, blinded); err == nil {
		t.Error("another blinding gives the signature")
	}
	if actual := testutil.Must(blinding.Unblind(digest, blinded)); !slices.Equal(actual, testutil.Must(rsa.SignPKCS1v15(nil, key, crypto.SHA256, digest[:]))) {
		t.Errorf("the signature is %x, expected that of crypto/rsa", actual)
	}
}

func TestBlindingNeedsAProofOfItsRoot(t *testing.T) {
	t.Parallel()
	_, group, _ := dealTestKey(5, 7)
	modulus, context := group.Modulus, []byte("request")
	blinding := testutil.Must(NewBlinding(rand.NewChaCha8([32]byte{3}), modulus, context))
	if !VerifyBlinding(modulus, context, blinding.Factor, blinding.Proof) || VerifyBlinding(modulus, []byte("other"), blinding.Factor, blinding.Proof) {
		t.Error("the proof is not valid with just its context")
	}
	// With this factor, the holders of Digest{1} would sign Digest{2}.
	quotient := new(big.Int).ModInverse(encodeMessage(modulus, Message{Digest: Digest{1}}), group.modulus)
	substitute := group.toBytes(quotient.Mod(quotient.Mul(quotient, encodeMessage(modulus, Message{Digest: Digest{2}})), group.modulus))
	zero := make([]byte, len(modulus))
	forgeProof := func(factor, response []byte) []byte { // Each commitment is 0.
		challenge := computeBlindingChallenge(modulus, context, append([][]byte{factor}, slices.Repeat([][]byte{zero}, blindingRoundCount)...))
		return append(challenge, slices.Repeat(response, blindingRoundCount)...)
	}
	for name, test := range map[string]struct{ factor, proof []byte }{
		"the proof of another factor": {substitute, blinding.Proof},
		"responses of 0":              {substitute, forgeProof(substitute, zero)},
		"responses of n":              {substitute, forgeProof(substitute, modulus)},
		"a factor of 0":               {zero, forgeProof(zero, blinding.Factor)},
		"no factor":                   {nil, blinding.Proof},
		"a short proof":               {blinding.Factor, blinding.Proof[1:]},
	} {
		if VerifyBlinding(modulus, context, test.factor, test.proof) {
			t.Errorf("a blinding with %s is accepted", name)
		}
	}
	for offset := 0; offset < len(blinding.Proof); offset += len(modulus) {
		changed := slices.Clone(blinding.Proof)
		if changed[offset] ^= 1; VerifyBlinding(modulus, context, blinding.Factor, changed) {
			t.Errorf("the proof is valid with a change at offset %d", offset)
		}
	}
}
