package liar

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha512"
	"math"
	"slices"

	"filippo.io/edwards25519"

	"github.com/lomafreight/septet/internal/issuer"
	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/internal/node"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

func (l *Liar) corruptCosignature(_ *packet, cosign *node.Cosign) bool {
	return l.runOneOf(
		func() { l.flipBit(cosign.Signature[:]) },
		func() { cosign.Size = math.MaxInt64 },
		func() { cosign.Signature = signWithTorsion(l.getKey(), l.buildCosignatureMessage(cosign.Size)) },
	)
}

// buildCosignatureMessage returns nil if the log has no seal at size.
func (l *Liar) buildCosignatureMessage(size int64) []byte {
	encoded, _ := l.Node.Log().ReadEntry(size - 1)
	entry, _ := schema.ParseEntry(encoded)
	tree, err := l.Node.Log().TreeAt(size)
	if seal, isSeal := entry.(*schema.Seal); isSeal && err == nil {
		return schema.Tree{Size: size, Root: tree.Hash}.CosignatureMessage(l.Node.Chain().Origin(), seal.CosignatureTime())
	}
	return nil
}

// signWithTorsion returns a signature whose R has a component of order 4. The cofactored equation
// of ZIP-215 accepts it, and crypto/ed25519 does not.
func signWithTorsion(key ed25519.PrivateKey, message []byte) schema.Signature {
	// None of these constructors fails on input of the right length, and y = 0 is on the curve.
	hashToScalar := func(parts ...[]byte) *edwards25519.Scalar {
		digest := sha512.Sum512(bytes.Join(parts, nil))
		scalar, _ := edwards25519.NewScalar().SetUniformBytes(digest[:])
		return scalar
	}
	expanded, publicKey := sha512.Sum512(key.Seed()), schema.PublicKeyOf(key)
	secret, _ := edwards25519.NewScalar().SetBytesWithClamping(expanded[:32])
	torsion, _ := new(edwards25519.Point).SetBytes(make([]byte, 32))
	nonce := hashToScalar([]byte("torsion"), expanded[32:], message)
	commitment := new(edwards25519.Point).ScalarBaseMult(nonce)
	encoded := commitment.Add(commitment, torsion).Bytes()
	response := edwards25519.NewScalar().MultiplyAdd(hashToScalar(encoded, publicKey[:], message), secret, nonce)
	return schema.Signature(slices.Concat(encoded, response.Bytes()))
}

func dropAttestation(_ *Liar, p *packet, message *names.PeerMessage) bool {
	return message.Attestation != nil && p.drop()
}

func (l *Liar) corruptAttestation(_ *packet, message *names.PeerMessage) bool {
	attestation := message.Attestation
	attest := func(size int64) func() {
		return func() {
			attestation.Size, attestation.Signature = size, schema.Sign(l.getKey(), verify.AttestationMessage(l.genesis, message.NonceRoot, size))
		}
	}
	return attestation != nil && l.runOneOf(attest(0), attest(math.MaxInt64), func() { l.flipBit(attestation.Signature[:]) })
}

func (l *Liar) corruptShares(_ *packet, response *issuer.SignResponse) bool {
	if len(response.Shares) == 0 {
		return false
	}
	share := &response.Shares[l.random.IntN(len(response.Shares))]
	return l.runOneOf(
		func() { share.Add(share, share) },
		func() { share.Negate(share) },
		func() { response.Shares = response.Shares[1:] },
		func() {
			response.Shares, response.Refusal = nil, issuer.Refusal(1+l.random.IntN(int(issuer.Unsignable)))
		},
	)
}

func (l *Liar) forgeSignRequest(p *packet, request *issuer.SignRequest) bool {
	if len(request.Targets) == 0 {
		return false
	}
	target, size := &request.Targets[0], l.Node.Log().Size()
	return l.runOneOf(
		func() { *target = issuer.Target{Kind: issuer.Certificate, Index: size + 1<<40} },
		func() { *target = issuer.Target{Kind: issuer.Certificate, Index: size - 1} }, // a seal
		func() { *target = issuer.Target{Kind: issuer.Certificate} },                  // the genesis
		func() { *target = issuer.Target{Kind: issuer.Head, Index: size + 1<<40} },
		func() { // one nonce twice in a session
			request.Targets = []issuer.Target{*target, {Kind: issuer.Head, Index: size}}
			request.Commitments = slices.Repeat(request.Commitments[:len(request.Signers)], 2)
			request.GroupCommitments = slices.Repeat(request.GroupCommitments[:1], 2)
		},
		func() { // one nonce in two sessions
			l.send(p.peer, p.wrap(request))
			request.Session += 1 << 62
			*target = issuer.Target{Kind: issuer.Head, Index: size}
		},
	)
}
