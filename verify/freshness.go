package verify

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/lomafreight/septet/internal/base/invalid"
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/schema"
)

// An Attestation is a member's statement, made after it saw the root of a tree of nonces, that it
// has never cosigned a head larger than Size.
type Attestation struct {
	Member    schema.MemberID
	Size      int64
	Signature schema.Signature
}

// Wire implements the canonical encoding.
func (a *Attestation) Wire(c *schema.Codec) {
	a.Member.Wire(c)
	wire.Int64(c, &a.Size)
	a.Signature.Wire(c)
}

// AttestationMessage returns what a member signs to attest size for the nonces under nonceRoot.
// Domain is the result of Chain.GetSigningDomain.
func AttestationMessage(domain schema.Hash, nonceRoot tlog.Hash, size int64) []byte {
	return schema.SignedMessage("attestation", domain, binary.BigEndian.AppendUint64(nonceRoot[:], uint64(size)))
}

// IsSignedBy reports whether key signed the attestation for nonceRoot.
func (a *Attestation) IsSignedBy(key schema.PublicKey, domain schema.Hash, nonceRoot tlog.Hash) bool {
	return isValidSignature(key, AttestationMessage(domain, nonceRoot, a.Size), a.Signature)
}

// A FreshnessProof shows that a quorum of members attested after a nonce was created.
type FreshnessProof struct {
	// Nonces is an RFC 6962 tree, and NonceProof places the nonce at NonceIndex in it.
	Nonces     schema.Tree
	NonceIndex int64
	NonceProof schema.Proof
	// Attestations is sorted by member.
	Attestations []Attestation
}

// Wire implements the canonical encoding.
func (p *FreshnessProof) Wire(c *schema.Codec) {
	p.Nonces.Wire(c)
	wire.Int64(c, &p.NonceIndex)
	p.NonceProof.Wire(c)
	wire.List(c, &p.Attestations, schema.MaxMembers)
}

// A RelayProof places a nonce in a relay's RFC 6962 tree, whose root is the nonce of a
// FreshnessProof. That root is hashed as a leaf of the outer tree, so it cannot be taken for an
// inner node there, and it cannot have existed before the nonces under it.
type RelayProof struct {
	Nonces     schema.Tree
	NonceIndex int64
	NonceProof schema.Proof
}

// Wire implements the canonical encoding.
func (p *RelayProof) Wire(c *schema.Codec) {
	p.Nonces.Wire(c)
	wire.Int64(c, &p.NonceIndex)
	p.NonceProof.Wire(c)
}

// DeriveNonce returns the nonce to pass to VerifyFreshness in place of nonce.
func (p *RelayProof) DeriveNonce(nonce schema.Hash) (schema.Hash, error) {
	if err := checkInclusion(p.Nonces, p.NonceIndex, nonce[:], p.NonceProof); err != nil {
		return schema.Hash{}, fmt.Errorf("relayed nonce: %w", err)
	}
	return schema.Hash(p.Nonces.Root), nil
}

// VerifyFreshness checks that no head larger than head, which VerifyHead has accepted, was
// committed before nonce was created. A quorum of the members in force after head must attest a
// size of at most head's: any larger head would share an honest cosigner with them.
func (c *Chain) VerifyFreshness(head *schema.Head, nonce schema.Hash, proof *FreshnessProof) error {
	membership, err := c.findAttesters(head)
	if err != nil {
		return err
	}
	if err := checkInclusion(proof.Nonces, proof.NonceIndex, nonce[:], proof.NonceProof); err != nil {
		return fmt.Errorf("nonce: %w", err)
	}
	// The resolvers of one round get the same attestations, and several may share this Chain.
	input, err := wire.Encode(&FreshnessProof{Nonces: proof.Nonces, Attestations: proof.Attestations})
	if err != nil {
		return invalid.MarkError(err)
	}
	domain := c.GetSigningDomain()
	input = append(binary.BigEndian.AppendUint64(input, uint64(head.Size)), c.epochs[membership.Epoch].digest[:]...)
	return c.signatures.verifyOnce(sha256.Sum256(schema.SignedMessage("attestation", domain, input)), func() error {
		return CheckAttestations(domain, membership, proof.Nonces.Root, head.Size, proof.Attestations)
	})
}

// findAttesters returns the membership in force after head, which must be the latest.
func (c *Chain) findAttesters(head *schema.Head) (*schema.Membership, error) {
	membership, err := c.MembershipAfter(head)
	if err == nil && membership.Epoch != c.Epoch() {
		return nil, invalid.Errorf("head of size %d precedes the end of epoch %d", head.Size, membership.Epoch)
	}
	return membership, err
}

// CheckAttestations checks that a quorum of membership attests at most size for the nonces under nonceRoot.
func CheckAttestations(domain schema.Hash, membership *schema.Membership, nonceRoot tlog.Hash, size int64, attestations []Attestation) error {
	if len(attestations) < membership.Quorum() {
		return invalid.Errorf("%d attestations, expected at least %d", len(attestations), membership.Quorum())
	}
	var previous schema.MemberID
	for _, attestation := range attestations {
		switch member := membership.ByID(attestation.Member); {
		case attestation.Member <= previous:
			return invalid.Errorf("attester with ID %d follows ID %d, expected ascending IDs", attestation.Member, previous)
		case member == nil:
			return invalid.Errorf("attester with ID %d is not a member of epoch %d", attestation.Member, membership.Epoch)
		case attestation.Size > size:
			return invalid.Errorf("%s attests size %d, expected at most the head's %d", member.Name, attestation.Size, size)
		case !attestation.IsSignedBy(member.SigningKey, domain, nonceRoot):
			return invalid.Errorf("attestation of %s is invalid under its key of epoch %d", member.Name, membership.Epoch)
		}
		previous = attestation.Member
	}
	return nil
}
