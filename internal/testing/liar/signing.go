package liar

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha512"
	"math"
	"slices"

	"filippo.io/edwards25519"

	"github.com/lomafreight/septet/internal/crypto/frost"
	"github.com/lomafreight/septet/internal/crypto/issuer"
	"github.com/lomafreight/septet/internal/crypto/rsaissuer"
	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

func (l *Liar) corruptCosignature(_ *packet, cosign *peermsg.Cosign) bool {
	return l.runOneOf(
		func() { l.flipBit(cosign.Signature[:]) },
		func() { cosign.Size = math.MaxInt64 },
		func() { cosign.Signature = signWithTorsion(l.getKey(), l.buildCosignatureMessage(cosign.Size)) },
	)
}

// claimProgress makes coordinators see no lag, and no report from which a share could be late.
func claimProgress(_ *Liar, _ *packet, cosign *peermsg.Cosign) bool {
	cosign.Size = math.MaxInt64
	return true
}

// resetProgress makes each report look like the first, and repeats it so that an average forgets its lag.
func (l *Liar) resetProgress(p *packet, cosign *peermsg.Cosign) bool {
	const repetitionCount = 30
	l.send(p.peer, &peermsg.Cosign{})
	for range repetitionCount {
		l.send(p.peer, cosign)
	}
	return true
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
			attestation.Size, attestation.Signature = size, schema.Sign(l.getKey(), verify.AttestationMessage(l.Node.Chain().GetSigningDomain(), message.NonceRoot, size))
		}
	}
	return attestation != nil && l.runOneOf(attest(0), attest(math.MaxInt64), func() { l.flipBit(attestation.Signature[:]) })
}

func (l *Liar) corruptShares(_ *packet, message issuer.Message) bool {
	switch response := message.(type) {
	case *issuer.SignResponse:
		return l.corruptSignResponse(response)
	case *issuer.OpeningResponse: // Half are valid, so that their sessions reach the shares.
		opening := &response.Opening
		return len(opening.Points) > 0 && l.random.IntN(2) == 0 && l.runOneOf(
			func() { l.flipBit(opening.Points[0].Y[:]) },
			func() { opening.Points = opening.Points[1:] },
			func() { opening.Proof.Response.Negate(&opening.Proof.Response) },
		)
	default:
		return false
	}
}

func (l *Liar) corruptSignResponse(response *issuer.SignResponse) bool {
	if len(response.Shares) == 0 {
		return false
	}
	share := &response.Shares[l.random.IntN(len(response.Shares))]
	return l.runOneOf(
		func() { share.Add(share, share) },
		func() { share.Negate(share) },
		func() { response.Shares = response.Shares[1:] },
		func() {
			response.Shares, response.Refusal = nil, issuer.Refusal(1+l.random.IntN(int(issuer.UnknownSession)))
		},
	)
}

// forgeSignRequest keeps the request cryptographically valid, so that only the signer's own rules
// can refuse it.
func (l *Liar) forgeSignRequest(p *packet, request *issuer.SignRequest) bool {
	log, sharing := l.Node.Log(), l.Node.CommittedView().Sharing()
	if len(request.Targets) == 0 || sharing == nil {
		return false
	}
	type item struct {
		target  issuer.Target
		message []byte
	}
	entryAt := func(index int64) item {
		entry, _ := log.ReadEntry(min(index, log.Size()-1))
		return item{issuer.Target{Kind: issuer.Certificate, Index: index}, entry}
	}
	headAt := func(size int64) item {
		tree, _ := log.TreeAt(size)
		return item{issuer.Target{Kind: issuer.Head, Index: size}, schema.Tree{Size: size, Root: tree.Hash}.NoteText(l.Node.Chain().Origin())}
	}
	// ask puts items in the request, all with the same nonces.
	ask := func(items ...item) {
		request.Targets = nil
		if !request.Lane.IsCommitReveal() {
			request.CommitmentSums = slices.Repeat(request.CommitmentSums[:1], len(items))
		}
		for signer, ranges := range request.NonceRanges {
			ranges[0].Count = 1
			request.NonceRanges[signer] = slices.Repeat(ranges[:1], len(items))
		}
		var inputs []frost.Input
		for _, added := range items {
			key, _ := frost.NewKey(map[issuer.Kind]*frost.Group{issuer.Certificate: sharing.FindRootGroup(sharing.Roots[0]), issuer.Head: sharing.GetLogGroup()}[added.target.Kind])
			request.Targets, inputs = append(request.Targets, added.target), append(inputs, frost.Input{Key: key, Message: added.message})
		}
		if signers, err := frost.NewSignerSet(sharing.GetLogGroup(), request.Signers); err == nil {
			_, request.GroupCommitments, _ = frost.NewBatch(signers, inputs, request.CommitmentSums)
		}
		if l.random.IntN(2) == 0 {
			request.GroupCommitments = nil // as in a request that precedes its targets
		}
	}
	committedSize := l.Node.CommittedSize()
	return l.runOneOf(
		func() { ask(entryAt(committedSize + 1<<40)) },
		func() { ask(entryAt(committedSize - 1)) }, // a seal
		func() { ask(headAt(1)) },                  // inside the first batch
		func() { ask(headAt(committedSize), headAt(log.Size())) },
		func() {
			ask(headAt(committedSize))
			l.send(p.peer, p.wrap(request))
			request.Session += 1 << 62
			ask(headAt(log.Size()))
		},
	)
}

func (l *Liar) withholdShares(p *packet) bool {
	return dropMessage[*issuer.SignResponse](l, p) || dropMessage[*peermsg.RSASigning](l, p)
}

func (l *Liar) corruptEitherShares(p *packet) bool {
	if message, isRSA := p.message.(*peermsg.RSASigning); isRSA {
		message.Payload = rsaissuer.CorruptShare(message.Payload)
		return true
	}
	return forMessage((*Liar).corruptShares)(l, p)
}
