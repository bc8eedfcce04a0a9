package pbft

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/base/workcount"
	"github.com/lomafreight/septet/schema"
)

// Limits that all members share.
const (
	// MaxPayloadLength bounds a proposal's payload.
	MaxPayloadLength = 1 << 20
	// MaxProofLength bounds a checkpoint proof.
	MaxProofLength = 16 << 10
	// MaxMessageLength bounds an encoded message or WAL record.
	MaxMessageLength = MaxPayloadLength + 4<<10
	// SlotCapacity is the number of slots above its stable checkpoint in which a member votes. It
	// exceeds every Window, so that a backup whose checkpoint lags drops none of the leader's proposals.
	SlotCapacity = 32
	maxWindow    = SlotCapacity / 2
)

// A Member is a voter.
type Member struct {
	ID  schema.MemberID
	Key schema.PublicKey
}

// A Verifier checks signatures.
type Verifier interface {
	Verify(key schema.PublicKey, message []byte, signature schema.Signature) bool
}

// A Signer signs with one member's key and checks the signatures of all members.
type Signer interface {
	Verifier
	Sign(message []byte) schema.Signature
}

// Ed25519 is the Signer for production use. Its zero value is a valid Verifier.
type Ed25519 struct {
	Key ed25519.PrivateKey
}

// Sign implements Signer.
func (e Ed25519) Sign(message []byte) schema.Signature {
	workcount.Add(workcount.SignatureCreation, 1)
	return schema.Sign(e.Key, message)
}

// Verify implements Verifier.
func (Ed25519) Verify(key schema.PublicKey, message []byte, signature schema.Signature) bool {
	workcount.Add(workcount.SignatureCheck, 1)
	return ed25519.Verify(key[:], message, signature[:])
}

// Config describes one member's Core for one epoch.
type Config struct {
	// Genesis is signed in every vote. After an admin recovery it is the signing domain of the generation.
	Genesis schema.Hash
	Epoch   uint64
	// Members is in leader order: Members[v mod n] leads view v. An epoch starts in view 0.
	Members []Member
	Self    schema.MemberID
	Signer  Signer
	// StartSlot is the epoch's starting checkpoint, which needs no proof. It must be the same on
	// every member and at every restart; report later checkpoints with SetCheckpoint.
	StartSlot uint64
	// FirstView is the lowest view in which this member makes or prepares a fresh proposal. It complains
	// about the earlier ones. Members may differ in it.
	FirstView uint64

	// ValidateProposal decides whether a backup prepares a fresh proposal. A refused proposal is
	// offered again every StatusInterval and by RetryProposals, and so is one that waits for the slot
	// before it. Payloads carried over by a view change are exempt.
	ValidateProposal func(leader schema.MemberID, proposal Batch) error
	// VerifyCheckpoint returns the slot of a checkpoint that a quorum of this epoch has signed.
	// Its result must depend only on proof and the epoch. Neither callback may call the Core.
	VerifyCheckpoint func(proof []byte) (slot uint64, err error)

	// Window bounds the leader's proposals above its stable checkpoint. The default is 8.
	Window int
	// StatusInterval is the period of status messages. The default is 100 ms.
	StatusInterval time.Duration
	// Timeout is how long the leader may be silent. A slot or a view change may take twice as
	// long. The default is 500 ms.
	Timeout time.Duration
	// MaxTimeout caps the exponential backoff of Timeout. The default is 32 times Timeout.
	MaxTimeout time.Duration
}

func (c *Config) applyDefaults() {
	c.Window = cmp.Or(c.Window, 8)
	c.StatusInterval = cmp.Or(c.StatusInterval, 100*time.Millisecond)
	c.Timeout = cmp.Or(c.Timeout, 500*time.Millisecond)
	c.MaxTimeout = cmp.Or(c.MaxTimeout, 32*c.Timeout)
}

func (c *Config) validate() error {
	switch {
	case len(c.Members) < schema.MinMembers || len(c.Members) > schema.MaxMembers:
		return fmt.Errorf("member count is %d, expected %d to %d", len(c.Members), schema.MinMembers, schema.MaxMembers)
	case c.findMember(c.Self) < 0:
		return fmt.Errorf("member %d (Self) is not in Members", c.Self)
	case c.Signer == nil || c.ValidateProposal == nil || c.VerifyCheckpoint == nil:
		return errors.New("one of Signer, ValidateProposal and VerifyCheckpoint is nil")
	case c.Window < 1 || c.Window > maxWindow:
		return fmt.Errorf("window is %d, expected 1 to %d", c.Window, maxWindow)
	case c.StatusInterval < 0 || c.Timeout < 3*c.StatusInterval || c.MaxTimeout < c.Timeout:
		return fmt.Errorf("expected 0 < 3 × StatusInterval (%v) ≤ Timeout (%v) ≤ MaxTimeout (%v)",
			c.StatusInterval, c.Timeout, c.MaxTimeout)
	}
	for index, member := range c.Members {
		if c.findMember(member.ID) != index {
			return fmt.Errorf("member %d is listed twice", member.ID)
		}
	}
	return nil
}

// findMember returns the index of id in Members, or -1.
func (c *Config) findMember(id schema.MemberID) int {
	return slices.IndexFunc(c.Members, func(member Member) bool { return member.ID == id })
}
