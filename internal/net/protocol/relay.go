package protocol

import (
	"crypto/ed25519"
	"crypto/sha256"
	"slices"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/schema"
)

// RelayedSubmit is a Submit or a Hedge from a host to a relay, and from that relay to a replica. A replica gives its
// permanent refusals as a SignedRefusal. A relay answers with Accepted, and then with Committed, Rejection or a temporary Refused.
type RelayedSubmit struct {
	// Host is the key of the connection on which the relay has received the call. It selects an account within the relay's share.
	Host schema.PublicKey
	// Nonce is the host's choice for one call, so that no refusal of an earlier call can be replayed.
	Nonce   [16]byte
	IsHedge bool
	Request []byte
}

// Wire implements wire.Message.
func (m *RelayedSubmit) Wire(c *wire.Codec) {
	m.Host.Wire(c)
	c.Fixed(m.Nonce[:])
	c.Bool(&m.IsHedge)
	c.Bytes(&m.Request, schema.MaxRequestLength)
}

// A SignedRefusal is one member's permanent refusal of a RelayedSubmit.
type SignedRefusal struct {
	Member    schema.MemberID
	Refusal   schema.Refusal
	Signature schema.Signature
}

// Wire implements wire.Message.
func (m *SignedRefusal) Wire(c *wire.Codec) {
	m.Member.Wire(c)
	m.Refusal.Wire(c)
	m.Signature.Wire(c)
}

func (m *SignedRefusal) buildMessage(genesis schema.Hash, call *RelayedSubmit) []byte {
	requestHash := sha256.Sum256(call.Request)
	return schema.SignedMessage("refusal", genesis, slices.Concat(call.Nonce[:], requestHash[:], wire.Marshal(&m.Refusal)))
}

// SignRefusal returns the refusal of call by member, whose signing key is key.
func SignRefusal(genesis schema.Hash, member schema.MemberID, key ed25519.PrivateKey, call *RelayedSubmit, refusal *schema.Refusal) *SignedRefusal {
	signed := &SignedRefusal{Member: member, Refusal: *refusal}
	signed.Signature = schema.Sign(key, signed.buildMessage(genesis, call))
	return signed
}

// IsSignedBy reports whether member has signed m for call.
func (m *SignedRefusal) IsSignedBy(member *schema.Member, genesis schema.Hash, call *RelayedSubmit) bool {
	return member != nil && member.ID == m.Member && ed25519.Verify(member.SigningKey[:], m.buildMessage(genesis, call), m.Signature[:])
}

// Rejection is a relay's answer to a RelayedSubmit that f+1 members have refused with one code.
type Rejection struct {
	// Epoch is the latest of the relay's chain, which has the keys of those members.
	Epoch    uint64
	Refusals []SignedRefusal
	// IsUnconfirmed says that a further replica has received the request from the relay, and may have forwarded it.
	IsUnconfirmed bool
}

// Wire implements wire.Message.
func (m *Rejection) Wire(c *wire.Codec) {
	wire.Uint64(c, &m.Epoch)
	wire.List(c, &m.Refusals, schema.MaxMembers)
	c.Bool(&m.IsUnconfirmed)
}
