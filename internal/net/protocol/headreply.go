package protocol

import "github.com/lomafreight/septet/schema"

// A HeadReply is verified under a head, whose epoch the caller may have to fetch first.
type HeadReply interface {
	Message
	GetHead() *schema.Head
	// MeasureContent returns the length of its byte strings. Its other fields take a few KiB at most.
	MeasureContent() int
}

// GetHead implements HeadReply.
func (m *Committed) GetHead() *schema.Head { return &m.Receipt.Head }

// MeasureContent implements HeadReply.
func (m *Committed) MeasureContent() int {
	return len(m.Receipt.Entry) + len(m.Signed) + len(m.Publication.Bundle) + len(m.Publication.SecondList)
}

// GetHead implements HeadReply.
func (m *RegistrationsReply) GetHead() *schema.Head { return &m.Head }

// MeasureContent implements HeadReply.
func (m *RegistrationsReply) MeasureContent() int { return len(m.Page) }

// GetHead implements HeadReply.
func (m *CheckpointReply) GetHead() *schema.Head { return &m.Head }

// MeasureContent implements HeadReply.
func (*CheckpointReply) MeasureContent() int { return 0 }

// GetHead implements HeadReply.
func (m *GrantReply) GetHead() *schema.Head { return &m.Head }

// MeasureContent implements HeadReply.
func (m *GrantReply) MeasureContent() int { return len(m.Proof) }

// GetHead implements HeadReply.
func (m *StateChunkReply) GetHead() *schema.Head { return &m.Head }

// MeasureContent implements HeadReply.
func (m *StateChunkReply) MeasureContent() int { return len(m.Chunk) }
