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

// A DigestProof shows that a quorum has signed the digest of one sync's result. A member signs a tree of
// digests only after it has verified the freshness of the head for their nonces, and has computed each
// result from its own name tries.
type DigestProof struct {
	// Digests is an RFC 6962 tree, and Proof places the digest at Index in it.
	Digests schema.Tree
	Index   int64
	Proof   schema.Proof
	// Signatures is sorted by member.
	Signatures []schema.Cosignature
}

// Wire implements the canonical encoding.
func (p *DigestProof) Wire(c *schema.Codec) {
	p.Digests.Wire(c)
	wire.Int64(c, &p.Index)
	p.Proof.Wire(c)
	wire.List(c, &p.Signatures, schema.MaxMembers)
}

// ComputeDigest returns the digest of the changes to a resolver's selection since the name trie with baseRoot.
func ComputeDigest(nonce, selectionHash, baseRoot schema.Hash, changes []byte) (digest schema.Hash) {
	hash := sha256.New()
	for _, field := range [][]byte{nonce[:], selectionHash[:], baseRoot[:], changes} {
		hash.Write(field)
	}
	hash.Sum(digest[:0])
	return digest
}

// DigestMessage returns what a member of epoch signs for the digests of the head that has size and nameRoot.
func DigestMessage(genesis schema.Hash, epoch uint64, size int64, nameRoot schema.Hash, digestRoot tlog.Hash) []byte {
	body := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, epoch), uint64(size))
	return schema.SignedMessage("digests", genesis, append(append(body, nameRoot[:]...), digestRoot[:]...))
}

// VerifyDigest checks that a quorum of the members in force after head, which VerifyHead has accepted, has
// signed digest. Its changes then lead to the head's names, and VerifyFreshness holds for its nonce.
func (c *Chain) VerifyDigest(head *schema.Head, digest schema.Hash, proof *DigestProof) error {
	membership, err := c.findAttesters(head)
	if err != nil {
		return err
	}
	if err := checkInclusion(proof.Digests, proof.Index, digest[:], proof.Proof); err != nil {
		return fmt.Errorf("digest: %w", err)
	}
	if len(proof.Signatures) < membership.Quorum() {
		return invalid.Errorf("%d signatures of the digests, expected at least %d", len(proof.Signatures), membership.Quorum())
	}
	message := DigestMessage(c.genesisHash, membership.Epoch, head.Size, head.Seal.NameRoot, proof.Digests.Root)
	input, err := wire.Encode(&DigestProof{Signatures: proof.Signatures})
	if err != nil {
		return invalid.MarkError(err)
	}
	input = append(append(input, c.epochs[membership.Epoch].digest[:]...), message...)
	return c.signatures.verifyOnce(sha256.Sum256(schema.SignedMessage("digests", c.genesisHash, input)), func() error {
		return verifyDigestSignatures(membership, message, proof.Signatures)
	})
}

func verifyDigestSignatures(membership *schema.Membership, message []byte, signatures []schema.Cosignature) error {
	var previous schema.MemberID
	for _, signature := range signatures {
		switch member := membership.ByID(signature.Member); {
		case signature.Member <= previous:
			return invalid.Errorf("signer with ID %d follows ID %d, expected ascending IDs", signature.Member, previous)
		case member == nil:
			return invalid.Errorf("signer with ID %d is not a member of epoch %d", signature.Member, membership.Epoch)
		case !isValidSignature(member.SigningKey, message, signature.Signature):
			return invalid.Errorf("digest signature of %s is invalid under its key of epoch %d", member.Name, membership.Epoch)
		}
		previous = signature.Member
	}
	return nil
}
