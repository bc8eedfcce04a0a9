package protocol

import (
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/schema"
)

// GetRegistrations asks for a page of what is committed for one process of a host. It needs an enrolled key.
type GetRegistrations struct {
	HostKey schema.PublicKey
	Process string
	// First is zero, or the Next of the previous registry.Page.
	First schema.Hash
	// MinSize is the size of the oldest acceptable head.
	MinSize int64
}

// Wire implements wire.Message.
func (m *GetRegistrations) Wire(c *wire.Codec) {
	m.HostKey.Wire(c)
	c.String(&m.Process, schema.MaxLabelLength)
	m.First.Wire(c)
	wire.Int64(c, &m.MinSize)
}

// RegistrationsReply answers GetRegistrations.
type RegistrationsReply struct {
	Head schema.Head
	// Page is the input of registry.CheckPage.
	Page []byte
}

// Wire implements wire.Message.
func (m *RegistrationsReply) Wire(c *wire.Codec) {
	m.Head.Wire(c)
	c.Bytes(&m.Page, MaxReplyLength)
}

// MaxHeartbeatRows admits a row under the current and the previous key of each member.
const MaxHeartbeatRows = 2 * schema.MaxMembers

// A HeartbeatRow shows one member that an incarnation is alive. Package heartbeat defines it, and its HeartbeatAck.
type HeartbeatRow [24]byte

// Wire implements wire.Message.
func (r *HeartbeatRow) Wire(c *wire.Codec) { c.Fixed(r[:]) }

// A HeartbeatAck is a member's answer to a HeartbeatRow, or zero if it has given none.
type HeartbeatAck [12]byte

// Wire implements wire.Message.
func (a *HeartbeatAck) Wire(c *wire.Codec) { c.Fixed(a[:]) }

// An AddressedRow is a row with the member that can verify it.
type AddressedRow struct {
	Member schema.MemberID
	Row    HeartbeatRow
}

// Wire implements wire.Message.
func (r *AddressedRow) Wire(c *wire.Codec) {
	r.Member.Wire(c)
	r.Row.Wire(c)
}

// Heartbeat asks the server to deliver each row to its member. It needs an enrolled key.
type Heartbeat struct {
	Rows []AddressedRow
}

// Wire implements wire.Message.
func (m *Heartbeat) Wire(c *wire.Codec) { wire.List(c, &m.Rows, MaxHeartbeatRows) }

// MaxColumnLength rows fit in MaxCallLength.
const MaxColumnLength = 5400

// HeartbeatColumn carries the rows of many processes to the member that can verify them. It needs an enrolled key.
type HeartbeatColumn struct {
	Rows []HeartbeatRow
}

// Wire implements wire.Message.
func (m *HeartbeatColumn) Wire(c *wire.Codec) { wire.List(c, &m.Rows, MaxColumnLength) }

// HeartbeatReply answers Heartbeat and HeartbeatColumn, with one acknowledgement for each row.
type HeartbeatReply struct {
	Acks []HeartbeatAck
}

// Wire implements wire.Message.
func (m *HeartbeatReply) Wire(c *wire.Codec) { wire.List(c, &m.Acks, MaxColumnLength) }
