package pbft

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"time"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/schema"
)

// A Message is a *Proposal, *Vote, *Certificate, *ViewChange, *NewView, *Status, *Echo,
// *Checkpoint, *PayloadRequest or *PayloadReply.
type Message interface{ wire.Message }

var messageUnion = wire.NewUnion(map[uint8]Message{
	1: &Proposal{}, 2: &Vote{}, 3: &Certificate{}, 4: &ViewChange{}, 5: &NewView{},
	6: &Status{}, 7: &Echo{}, 8: &Checkpoint{}, 9: &PayloadRequest{}, 10: &PayloadReply{},
})

// An Envelope is what members send each other.
type Envelope struct {
	Epoch   uint64
	Message Message
}

// Wire implements the canonical encoding.
func (e *Envelope) Wire(c *wire.Codec) {
	c.Version(schema.FormatVersion)
	wire.Uint64(c, &e.Epoch)
	messageUnion.Code(c, &e.Message)
}

// EncodeMessage returns the input of Step for message.
func EncodeMessage(epoch uint64, message Message) []byte {
	return wire.Marshal(&Envelope{epoch, message})
}

// DecodeMessage is the inverse of EncodeMessage. The result aliases data.
func DecodeMessage(data []byte) (Envelope, error) {
	if len(data) > MaxMessageLength {
		return Envelope{}, fmt.Errorf("message has %d bytes, the maximum is %d", len(data), MaxMessageLength)
	}
	var envelope Envelope
	err := wire.Unmarshal(data, &envelope)
	return envelope, err
}

// PeekEpoch returns the epoch of an encoded message without decoding the rest.
func PeekEpoch(data []byte) (epoch uint64, ok bool) {
	if len(data) < 9 || data[0] != schema.FormatVersion {
		return 0, false
	}
	return binary.BigEndian.Uint64(data[1:]), true
}

// A Proposal is the leader's prepare vote together with its payload. Backups relay it.
type Proposal struct {
	Vote    Vote
	Payload []byte
}

// Wire implements the canonical encoding.
func (p *Proposal) Wire(c *wire.Codec) {
	p.Vote.Wire(c)
	c.Bytes(&p.Payload, MaxPayloadLength)
}

// A Checkpoint is a stable checkpoint. A receiver uses Slot only if it is the slot of Proof.
type Checkpoint struct {
	Slot  uint64
	Proof []byte
}

// Wire implements the canonical encoding.
func (p *Checkpoint) Wire(c *wire.Codec) {
	wire.Uint64(c, &p.Slot)
	c.Bytes(&p.Proof, MaxProofLength)
}

// A ViewChange tells the leader of Vote.View what the sender may have helped to decide.
type ViewChange struct {
	Vote Vote
	// Proof proves the checkpoint at Vote.Slot. It is empty for the epoch's starting checkpoint.
	Proof []byte
	// Prepared holds the latest prepared certificates above the checkpoint, in slot order. It may end
	// with a reservation: the sender's prepare vote in its highest slot, without endorsements.
	Prepared []Certificate
}

// Wire implements the canonical encoding.
func (v *ViewChange) Wire(c *wire.Codec) {
	v.Vote.Wire(c)
	c.Bytes(&v.Proof, MaxProofLength)
	wire.List(c, &v.Prepared, SlotCapacity)
}

// HashBody returns the value of Vote.Digest.
func (v *ViewChange) HashBody() schema.Hash {
	return sha256.Sum256(wire.Marshal(&ViewChange{Proof: v.Proof, Prepared: v.Prepared}))
}

// A NewView starts Vote.View. Each member derives the carried-over slots from the view changes
// itself. The leader signs it and any member may relay it.
type NewView struct {
	Vote        Vote
	ViewChanges []ViewChange
}

// Wire implements the canonical encoding.
func (v *NewView) Wire(c *wire.Codec) {
	v.Vote.Wire(c)
	wire.List(c, &v.ViewChanges, schema.MaxMembers)
}

// HashBody returns the value of Vote.Digest.
func (v *NewView) HashBody() schema.Hash {
	return sha256.Sum256(wire.Marshal(&NewView{ViewChanges: v.ViewChanges}))
}

// SlotFlags says what the sender of a Status holds for one slot.
type SlotFlags uint8

// The flags. Votes are those of the Status's recipient, in the Status's view.
const (
	HasPrepare SlotFlags = 1 << iota
	HasCommit
	HasDecision
)

// A Status is a periodic heartbeat. The recipient answers with an Echo and with what the sender lacks.
type Status struct {
	View       uint64
	Active     bool
	Checkpoint uint64
	// Slots describes the slots from Checkpoint+1 on. Omitted ones have no flags.
	Slots []SlotFlags
	// Complaint is set for as long as the sender complains about View. One about the next view makes the Status an
	// advance complaint, which gets no answer.
	Complaint *Vote
	// SentAt is a reading of the sender's clock.
	SentAt time.Duration
}

// Wire implements the canonical encoding.
func (s *Status) Wire(c *wire.Codec) {
	wire.Uint64(c, &s.View)
	c.Bool(&s.Active)
	wire.Uint64(c, &s.Checkpoint)
	wire.Slice(c, &s.Slots, SlotCapacity, wire.Uint8[SlotFlags])
	wire.Optional(c, &s.Complaint)
	wire.Int64(c, &s.SentAt)
}

// An Echo returns the SentAt of a Status, which measures the round-trip time.
type Echo struct {
	SentAt time.Duration
}

// Wire implements the canonical encoding.
func (e *Echo) Wire(c *wire.Codec) { wire.Int64(c, &e.SentAt) }

// A PayloadRequest asks any member for a payload.
type PayloadRequest struct {
	Slot   uint64
	Digest schema.Hash
}

// Wire implements the canonical encoding.
func (r *PayloadRequest) Wire(c *wire.Codec) {
	wire.Uint64(c, &r.Slot)
	r.Digest.Wire(c)
}

// A PayloadReply answers a PayloadRequest.
type PayloadReply struct {
	PayloadRequest
	Payload []byte
}

// Wire implements the canonical encoding.
func (r *PayloadReply) Wire(c *wire.Codec) {
	r.PayloadRequest.Wire(c)
	c.Bytes(&r.Payload, MaxPayloadLength)
}
