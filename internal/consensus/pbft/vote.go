package pbft

import (
	"crypto/sha256"
	"fmt"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/schema"
)

// A Phase is the kind of a signed Statement.
type Phase uint8

// The phases.
const (
	// PhasePrepare accepts Digest at Slot. The leader's prepare vote is its proposal.
	PhasePrepare Phase = 1 + iota
	// PhaseCommit states that the signer durably holds a prepared certificate.
	PhaseCommit
	// PhaseComplaint asks to end View. Slot, Digest and Serial are zero; it is not persisted.
	PhaseComplaint
	// PhaseViewChange enters View. Slot is the signer's checkpoint; Digest covers the ViewChange.
	PhaseViewChange
	// PhaseNewView starts View. Digest covers the NewView.
	PhaseNewView
)

func (p Phase) String() string {
	names := [...]string{"prepare", "commit", "complaint", "view-change", "new-view"}
	if p < PhasePrepare || p > PhaseNewView {
		return fmt.Sprintf("phase(%d)", uint8(p))
	}
	return names[p-PhasePrepare]
}

// HashPayload returns the digest by which votes name payload.
func HashPayload(payload []byte) schema.Hash { return sha256.Sum256(payload) }

var nullDigest = HashPayload(nil)

// A Statement is what the votes of a Certificate have in common.
type Statement struct {
	Phase  Phase
	Epoch  uint64
	View   uint64
	Slot   uint64
	Digest schema.Hash
}

// Wire implements the canonical encoding.
func (s *Statement) Wire(c *wire.Codec) {
	wire.Uint8(c, &s.Phase)
	wire.Uint64(c, &s.Epoch)
	wire.Uint64(c, &s.View)
	wire.Uint64(c, &s.Slot)
	s.Digest.Wire(c)
}

// An Endorsement is one member's signature of a Statement.
type Endorsement struct {
	Member schema.MemberID
	// Serial counts the member's persisted votes over all epochs. See ProvesRollback.
	Serial    uint64
	Signature schema.Signature
}

// Wire implements the canonical encoding.
func (e *Endorsement) Wire(c *wire.Codec) {
	e.Member.Wire(c)
	wire.Uint64(c, &e.Serial)
	e.Signature.Wire(c)
}

// A Vote is a signed Statement, the only signed structure in the protocol. As a Message it is the
// sender's own prepare or commit vote, or a leader's prepare vote that a backup relays.
type Vote struct {
	Statement
	Endorsement
}

// Wire implements the canonical encoding.
func (v *Vote) Wire(c *wire.Codec) {
	c.Version(schema.FormatVersion)
	v.Statement.Wire(c)
	v.Endorsement.Wire(c)
}

// Sign sets the signature over all other fields.
func (v *Vote) Sign(genesis schema.Hash, signer Signer) {
	v.Signature = signer.Sign(v.encodeForSigning(genesis))
}

// Verify reports whether the vote is signed by key.
func (v *Vote) Verify(genesis schema.Hash, key schema.PublicKey, verifier Verifier) bool {
	return verifier.Verify(key, v.encodeForSigning(genesis), v.Signature)
}

func (v *Vote) encodeForSigning(genesis schema.Hash) []byte {
	encoded := wire.Marshal(v)
	return schema.SignedMessage("pbft-vote", genesis, encoded[:len(encoded)-len(v.Signature)])
}

// A Certificate is a Statement signed by a quorum, or a complaint signed by f+1 members. As a
// Message it is a commit certificate, which decides a slot, or a complaint certificate, which ends a view.
type Certificate struct {
	Statement
	Endorsements []Endorsement
}

// Wire implements the canonical encoding.
func (t *Certificate) Wire(c *wire.Codec) {
	t.Statement.Wire(c)
	wire.List(c, &t.Endorsements, schema.MaxMembers)
}
