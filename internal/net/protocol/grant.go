package protocol

import (
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/schema"
)

// GetGrant asks what the caller's key is granted. It needs an enrolled key.
type GetGrant struct {
	// MinSize is the size of the oldest acceptable head.
	MinSize int64
}

// Wire implements wire.Message.
func (m *GetGrant) Wire(c *wire.Codec) { wire.Int64(c, &m.MinSize) }

// GrantReply answers GetGrant.
type GrantReply struct {
	Head schema.Head
	// Proof is the argument of state.CheckGrant.
	Proof []byte
}

// Wire implements wire.Message.
func (m *GrantReply) Wire(c *wire.Codec) {
	m.Head.Wire(c)
	c.Bytes(&m.Proof, MaxReplyLength)
}
