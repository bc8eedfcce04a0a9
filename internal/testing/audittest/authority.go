package audittest

import (
	"cmp"
	"crypto/sha512"
	"encoding/hex"
	"math/rand/v2"
	"slices"

	"filippo.io/edwards25519"

	"github.com/lomafreight/septet/internal/crypto/dkg"
	"github.com/lomafreight/septet/internal/crypto/frost"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
)

// leafKey is the SubjectPublicKeyInfo of the P-256 base point.
var leafKey = testutil.Must(hex.DecodeString("3059301306072a8648ce3d020106082a8648ce3d03010703420004" +
	"6b17d1f2e12c4247f8bce6e563a440f277037d812deb33a0f4a13945d898c296" +
	"4fe342e2fe1a7f9b8ee7eb4a7c0f9e162bce33576b315ececbb6406837bf51f5"))

// NewIssue returns the operation that asks for a P-256 certificate and registers address.
func NewIssue(service, instance, address string) *schema.Issue {
	return &schema.Issue{Name: schema.InstanceName{Service: service, Instance: instance}, PublicKeyInfo: leafKey, Address: address}
}

// publishAuthority runs the first key generation, and signs the root with the interpolated CA key.
func (l *Log) publishAuthority() {
	l.CompleteCeremony()
	members, secrets := l.chain.Latest().Members, l.secrets
	view := l.Machine.View()
	sharing, root, secret := view.Sharing(), view.UnpublishedRoot(), edwards25519.NewScalar()
	for _, id := range sharing.Holders() {
		coefficient, shares := testutil.Must(frost.LagrangeCoefficient(id, sharing.Holders())), secrets[id].GetShares(sharing)
		secret.MultiplyAdd(coefficient, &shares.Keys[0].Scalar, secret)
		l.logKey.MultiplyAdd(coefficient, &shares.Keys[1].Scalar, &l.logKey)
	}
	signature := signWithScalar(secret, sharing.Groups[0].PublicKey[:], testutil.Must(view.Profile().EncodeRootTBS(root.Index, &root.Entry)))
	l.Execute(l.signWithKey(l.keys[members[0].SigningKey], &schema.PublishAuthority{RootSignature: signature}))
}

// CompleteCeremony executes the members' steps until the pending key ceremony has activated its sharing.
func (l *Log) CompleteCeremony() {
	active := l.Machine.View().Sharing()
	random := rand.NewChaCha8([32]byte{byte(l.Machine.View().LastCeremonyID() - 1)})
	for l.Machine.View().Sharing() == active {
		var requests []*schema.Request
		for _, member := range l.chain.Latest().Members {
			step := testutil.Must(dkg.ComputeStep(member.ID, cmp.Or(l.secrets[member.ID], new(dkg.Secrets)), active, l.Machine.View().Ceremony(), random))
			if step.Persist != nil {
				l.secrets[member.ID] = step.Persist
			}
			if step.Payload != nil {
				requests = append(requests, l.signWithKey(l.keys[member.SigningKey], &schema.KeyCeremony{Payload: step.Payload}))
			}
		}
		// Only the first of these is certain to be accepted, since five dealings complete that phase.
		l.Execute(requests[0])
	}
}

func signWithScalar(secret *edwards25519.Scalar, publicKey, message []byte) schema.Signature {
	hashToScalar := func(parts ...[]byte) *edwards25519.Scalar {
		digest := sha512.Sum512(slices.Concat(parts...))
		return testutil.Must(edwards25519.NewScalar().SetUniformBytes(digest[:]))
	}
	nonce := hashToScalar(secret.Bytes(), message)
	commitment := new(edwards25519.Point).ScalarBaseMult(nonce).Bytes()
	response := nonce.MultiplyAdd(hashToScalar(commitment, publicKey, message), secret, nonce)
	return schema.Signature(append(commitment, response.Bytes()...))
}
