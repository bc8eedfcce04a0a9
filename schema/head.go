package schema

import (
	"encoding/base64"
	"fmt"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/lomafreight/septet/internal/base/wire"
)

// A Tree is the size and root hash of the log after some seal.
type Tree struct {
	Size int64     `json:"size"`
	Root tlog.Hash `json:"root"`
}

// Wire implements the canonical encoding.
func (t *Tree) Wire(c *Codec) {
	wire.Int64(c, &t.Size)
	c.Fixed(t.Root[:])
}

// NoteText returns the tree as the text of a C2SP checkpoint, which the log key signs.
func (t Tree) NoteText(origin string) []byte {
	return fmt.Appendf(nil, "%s\n%d\n%s\n", origin, t.Size, base64.StdEncoding.EncodeToString(t.Root[:]))
}

// CosignatureMessage returns what a member signs for a C2SP cosignature/v1 of the tree.
func (t Tree) CosignatureMessage(origin string, unixSeconds uint64) []byte {
	return fmt.Appendf(nil, "cosignature/v1\ntime %d\n%s", unixSeconds, t.NoteText(origin))
}

// CosignatureTime returns the timestamp of every cosignature on the head that the seal ends.
func (s *Seal) CosignatureTime() uint64 { return uint64(s.Time / 1000) }

// A Cosignature is one member's signature of a tree.
type Cosignature struct {
	Member    MemberID
	Signature Signature
}

// Wire implements the canonical encoding.
func (s *Cosignature) Wire(c *Codec) {
	s.Member.Wire(c)
	s.Signature.Wire(c)
}

// A Head is a cosigned tree together with its last entry, the seal. With a quorum of
// cosignatures by the seal's epoch it is committed, and is a stable checkpoint of consensus.
type Head struct {
	Tree
	Seal Seal
	// SealProof proves that the seal is entry Size-1.
	SealProof Proof
	// Cosignatures is sorted by member.
	Cosignatures []Cosignature
	// OriginSignature is the log key's signature of the note text, for stock clients. It may be nil.
	OriginSignature *Signature
}

// Wire implements the canonical encoding.
func (h *Head) Wire(c *Codec) {
	c.Version(FormatVersion)
	h.Tree.Wire(c)
	h.Seal.Wire(c)
	h.SealProof.Wire(c)
	wire.List(c, &h.Cosignatures, MaxMembers)
	wire.Optional(c, &h.OriginSignature)
}

// An EpochLink ends an epoch and names the next membership. An ordinary link has the last head of the epoch, whose
// seal puts that membership in force.
type EpochLink struct {
	// Boundary is zero if Recovery is set.
	Boundary Head
	Next     Membership
	Recovery *SignedRecovery
}

// Wire implements the canonical encoding.
func (l *EpochLink) Wire(c *Codec) {
	isRecovery := l.Recovery != nil
	c.Marker(&isRecovery, "\xff") // no head has that format version
	if !isRecovery {
		l.Boundary.Wire(c)
		l.Next.Wire(c)
	} else if c.Decoding() {
		recovery := new(SignedRecovery)
		recovery.Wire(c)
		*l = NewRecoveryLink(recovery)
	} else {
		l.Recovery.Wire(c)
	}
}

// GetEndedEpoch returns the number of the epoch that the link ends.
func (l *EpochLink) GetEndedEpoch() uint64 {
	if l.Recovery != nil {
		return l.Recovery.Plan.Epoch
	}
	return l.Boundary.Seal.Epoch
}

// GetStartSize returns the size of the log before the first batch of the next epoch.
func (l *EpochLink) GetStartSize() int64 {
	if l.Recovery != nil {
		return l.Recovery.Plan.GetStartSize()
	}
	return l.Boundary.Size
}

// A Receipt proves that Entry stands at Index in a committed head.
type Receipt struct {
	Index int64
	Entry []byte
	Proof Proof
	Head  Head
}

// Wire implements the canonical encoding.
func (r *Receipt) Wire(c *Codec) {
	c.Version(FormatVersion)
	wire.Int64(c, &r.Index)
	c.Bytes(&r.Entry, MaxEntryLength)
	r.Proof.Wire(c)
	r.Head.Wire(c)
}
