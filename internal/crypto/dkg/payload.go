package dkg

import (
	"filippo.io/edwards25519"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/crypto/frost"
	"github.com/lomafreight/septet/schema"
)

// A payload is what a member posts in the log. The request that carries it authenticates it.
type payload struct {
	ceremonyID uint64
	message    message
}

type message interface {
	wire.Message
	// applyTo records the message of sender in c, or returns an error and changes nothing.
	applyTo(c *Ceremony, sender schema.MemberID) error
}

// The tags are part of the log format: never renumber them.
var messages = wire.NewUnion(map[uint8]message{1: &encryptionKeys{}, 2: &dealing{}, 3: &complaint{}, 4: &acknowledgement{}})

func (p *payload) Wire(c *wire.Codec) {
	c.Version(schema.FormatVersion)
	wire.Uint64(c, &p.ceremonyID)
	messages.Code(c, &p.message)
}

// encryptionKeys holds a recipient's key for each dealer, in ascending order of dealer.
type encryptionKeys struct {
	keys []element
}

func (m *encryptionKeys) Wire(c *wire.Codec) { wire.List(c, &m.keys, schema.MaxMembers) }

// A complaint lets everyone decrypt the sender's shares from one dealer.
type complaint struct {
	dealer        schema.MemberID
	decryptionKey edwards25519.Scalar
}

func (m *complaint) Wire(c *wire.Codec) {
	m.dealer.Wire(c)
	frost.WireScalar(c, &m.decryptionKey)
}

// An acknowledgement says that the sender's shares of the hashed dealings are valid and durable.
type acknowledgement struct {
	dealingsHash schema.Hash
}

func (m *acknowledgement) Wire(c *wire.Codec) { m.dealingsHash.Wire(c) }
