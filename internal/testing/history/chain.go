package history

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/mod/sumdb/tlog"
)

// A chain is the verified epoch chain. links[e] ends epoch e.
type chain struct {
	genesisHash tlog.Hash
	genesis     genesis
	memberships []*membership
	links       []epochLink
	recoveries  []*signedRecovery
	// endSizes[e] is the size of the log at the end of epoch e, without the entries that recoveries have dropped.
	endSizes []int64
	// verifiedHeads holds the hashes of the encoded heads whose signatures are valid.
	verifiedHeads map[tlog.Hash]bool
}

// mergeChain verifies an encoded chain and adopts the links that c lacks.
func (c *chain) mergeChain(data []byte) error {
	decoded, err := decode(data, (*decoder).readChain)
	if err != nil {
		return err
	}
	if hash := hashMessage("genesis", tlog.Hash{}, decoded.genesis.encoded); hash != c.genesisHash {
		return fmt.Errorf("genesis hash is %x, expected %x", hash[:], c.genesisHash[:])
	}
	if c.memberships == nil {
		first, err := decode(slices.Concat([]byte{1}, make([]byte, 8), decoded.genesis.encodedMembers, []byte{0}), (*decoder).readMembership)
		if err != nil {
			return err
		}
		c.genesis, c.memberships = decoded.genesis, []*membership{first}
	}
	for epoch, link := range decoded.links {
		if err := c.mergeLink(uint64(epoch), link); err != nil {
			return fmt.Errorf("end of epoch %d: %w", epoch, err)
		}
	}
	return nil
}

func (c *chain) mergeLink(epoch uint64, link epochLink) error {
	current := c.memberships[epoch]
	switch {
	case link.next.epoch != epoch+1:
		return fmt.Errorf("link leads to epoch %d", link.next.epoch)
	case current.rootCertificate != nil && (!bytes.Equal(current.rootCertificate, link.next.rootCertificate) || current.logKey != link.next.logKey):
		return errors.New("the authority changes")
	}
	keys := map[publicKey]bool{}
	for _, member := range link.next.members {
		keys[member.key] = true
	}
	if len(keys) < max(4, len(link.next.members)) {
		return fmt.Errorf("%d members have %d distinct keys", len(link.next.members), len(keys))
	}
	if err := c.verifyLink(link, current); err != nil {
		return err
	}
	if epoch == uint64(len(c.links)) {
		c.appendLink(link)
	} else if !isSameLink(link, c.links[epoch]) {
		return errors.New("another link ends the same epoch")
	}
	return nil
}

func (c *chain) verifyLink(link epochLink, current *membership) error {
	switch {
	case link.recovery != nil:
		return c.verifyRecovery(link.recovery, current)
	case link.boundary.seal.epoch != current.epoch || current.epoch > 0 && link.boundary.N <= c.links[current.epoch-1].getEndSize():
		return fmt.Errorf("the boundary has epoch %d and size %d", link.boundary.seal.epoch, link.boundary.N)
	case link.boundary.seal.membershipDigest != c.hashMembership(link.next):
		return errors.New("the seal does not hold the digest of the next membership")
	default:
		return c.verifySignatures(link.boundary, current, link.next)
	}
}

func isSameLink(a, b epochLink) bool {
	if a.recovery != nil && b.recovery != nil {
		return bytes.Equal(a.recovery.encoded, b.recovery.encoded)
	}
	return a.recovery == b.recovery && a.boundary.Tree == b.boundary.Tree
}

func (c *chain) appendLink(link epochLink) {
	if link.recovery != nil {
		c.recoveries = append(c.recoveries, link.recovery)
		for epoch, size := range c.endSizes {
			c.endSizes[epoch] = min(size, link.recovery.keptSize)
		}
	}
	c.links, c.memberships, c.endSizes = append(c.links, link), append(c.memberships, link.next), append(c.endSizes, link.getEndSize())
}

func (c *chain) hashMembership(m *membership) tlog.Hash {
	return hashMessage("membership", c.genesisHash, m.encoded)
}

func (c *chain) getLatest() *membership { return c.memberships[len(c.memberships)-1] }

// findEpoch returns the epoch whose members cosign a tree of the given size.
func (c *chain) findEpoch(size int64) int {
	epoch, _ := slices.BinarySearch(c.endSizes, size)
	return epoch
}

// findNextMembership returns the membership in force after s. The last slot that a recovery keeps may be a boundary without a link.
func (c *chain) findNextMembership(s slot) *membership {
	if s.recovery != nil {
		return s.recovery.next
	}
	epoch := c.findEpoch(s.size)
	if epoch < len(c.links) && (s.size == c.links[epoch].getEndSize() ||
		c.links[epoch].recovery != nil && s.size == c.links[epoch].recovery.keptSize && s.seal.membershipDigest == c.hashMembership(c.links[epoch].next)) {
		epoch++
	}
	return c.memberships[epoch]
}

func (c *chain) verifyHead(h *head) error {
	epoch := c.findEpoch(h.N)
	if generation := c.findGeneration(uint64(epoch)); h.seal.epoch != uint64(epoch) || h.seal.generation != generation {
		return fmt.Errorf("head of size %d has epoch %d and generation %d, expected %d and %d from the chain", h.N, h.seal.epoch, h.seal.generation, epoch, generation)
	}
	if epoch < len(c.links) {
		switch link := c.links[epoch]; {
		case link.recovery != nil && h.N > link.recovery.keptSize:
			return fmt.Errorf("recovery %d has dropped the head of size %d", link.recovery.generation, h.N)
		case link.recovery == nil && h.Tree != link.boundary.Tree && (h.N == link.boundary.N || h.seal.membershipDigest != c.hashMembership(c.memberships[epoch])):
			return fmt.Errorf("head of size %d is a second boundary of epoch %d", h.N, epoch)
		}
	}
	return c.verifySignatures(h, c.memberships[epoch], c.getLatest())
}

// verifySignatures checks the seal proof of h, the cosignatures of signers, and the origin
// signature under the log key of authority.
func (c *chain) verifySignatures(h *head, signers, authority *membership) error {
	digest := tlog.Hash(sha256.Sum256(h.encoded))
	if c.verifiedHeads[digest] {
		return nil
	}
	if tlog.CheckRecord(h.sealProof, h.N, h.Hash, h.N-1, hashSeal(h.seal)) != nil {
		return fmt.Errorf("head of size %d has an invalid seal proof", h.N)
	}
	if len(h.cosignatures) < signers.getQuorum() {
		return fmt.Errorf("head of size %d has %d cosignatures, expected at least %d", h.N, len(h.cosignatures), signers.getQuorum())
	}
	text := c.formatNoteText(h.Tree)
	var previousID uint64
	for _, cosignature := range h.cosignatures {
		signer, isMember := signers.findMember(cosignature.memberID)
		if !isMember || signer.id <= previousID || !signer.key.verifySignature(buildCosignatureMessage(uint64(h.seal.time/1000), text), cosignature.signature) {
			return fmt.Errorf("head of size %d has an invalid or repeated cosignature by member %d", h.N, cosignature.memberID)
		}
		previousID = signer.id
	}
	if h.originSignature != nil && (authority.rootCertificate == nil || !authority.logKey.verifySignature([]byte(text), h.originSignature)) {
		return fmt.Errorf("head of size %d has an invalid origin signature", h.N)
	}
	c.verifiedHeads[digest] = true
	return nil
}

func hashSeal(s seal) tlog.Hash { return tlog.RecordHash(append([]byte{1, tagSeal}, s.encoded...)) }

func (c *chain) formatNoteText(tree tlog.Tree) string {
	return fmt.Sprintf("%s/septet/%x\n%d\n%s\n", c.genesis.domain, c.genesisHash[:], tree.N, tree.Hash)
}

func buildCosignatureMessage(timestamp uint64, noteText string) []byte {
	return fmt.Appendf(nil, "cosignature/v1\ntime %d\n%s", timestamp, noteText)
}

// parseCheckpoint returns the unverified tree of a C2SP checkpoint.
func parseCheckpoint(checkpoint []byte) (tlog.Tree, error) {
	var origin, root string
	var tree tlog.Tree
	_, err := fmt.Sscanf(string(checkpoint), "%s\n%d\n%s\n", &origin, &tree.N, &root)
	if err != nil {
		return tree, fmt.Errorf("parse checkpoint: %w", err)
	}
	if tree.N < 1 || tree.N > maxTreeSize {
		return tree, fmt.Errorf("checkpoint size is %d, expected 1 to %d", tree.N, maxTreeSize)
	}
	tree.Hash, err = tlog.ParseHash(root)
	return tree, err
}

// verifyCheckpoint checks that checkpoint has a quorum of cosignatures on tree.
func (c *chain) verifyCheckpoint(checkpoint []byte, tree tlog.Tree, signers *membership) error {
	text := c.formatNoteText(tree)
	signatureLines, hasText := strings.CutPrefix(string(checkpoint), text+"\n")
	if !hasText {
		return fmt.Errorf("checkpoint does not start with %q", text)
	}
	validCount := 0
	for _, signer := range signers.members {
		keyName := signer.name + ".replica." + c.genesis.domain
		keyID := sha256.Sum256(append([]byte(keyName+"\n\x04"), signer.key[:]...))
		_, line, _ := strings.Cut("\n"+signatureLines, "\n— "+keyName+" ")
		line, _, _ = strings.Cut(line, "\n")
		data, err := base64.StdEncoding.DecodeString(line)
		if err == nil && len(data) == 4+8+64 && bytes.Equal(data[:4], keyID[:4]) &&
			signer.key.verifySignature(buildCosignatureMessage(binary.BigEndian.Uint64(data[4:]), text), data[12:]) {
			validCount++
		}
	}
	if validCount < signers.getQuorum() {
		return fmt.Errorf("checkpoint of size %d has %d valid cosignatures, expected at least %d", tree.N, validCount, signers.getQuorum())
	}
	return nil
}
