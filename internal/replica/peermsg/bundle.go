package peermsg

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/consensus/admission"
	"github.com/lomafreight/septet/internal/consensus/pbft"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

// A Bundle is a Forward to Leader that every member receives.
type Bundle struct {
	Leader   schema.MemberID
	Requests [][]byte
}

// Wire implements wire.Message.
func (m *Bundle) Wire(c *wire.Codec) {
	m.Leader.Wire(c)
	wire.ByteStrings(c, &m.Requests, admission.WindowRequests, schema.MaxRequestLength)
}

// HashRequests returns the digest by which other messages name the bundle.
func (m *Bundle) HashRequests() schema.Hash {
	hash, length := sha256.New(), make([]byte, 4)
	for _, request := range m.Requests {
		binary.BigEndian.PutUint32(length, uint32(len(request)))
		hash.Write(length)
		hash.Write(request)
	}
	return schema.Hash(hash.Sum(nil))
}

// BundleStored tells a bundle's Leader that a CompactProposal to the sender may refer to it.
type BundleStored struct{ Digest schema.Hash }

// Wire implements wire.Message.
func (m *BundleStored) Wire(c *wire.Codec) { m.Digest.Wire(c) }

// A CompactProposal is a pbft.Proposal of a state.Batch, without the requests that the recipient holds.
type CompactProposal struct {
	Vote     pbft.Vote
	Proposer schema.MemberID
	Time     schema.Timestamp
	Segments []Segment
}

// Wire implements wire.Message.
func (m *CompactProposal) Wire(c *wire.Codec) {
	m.Vote.Wire(c)
	m.Proposer.Wire(c)
	m.Time.Wire(c)
	wire.List(c, &m.Segments, state.MaxBatchRequests+1)
}

// A Segment stands for Count requests of Bundle from index Start on, followed by Inline.
type Segment struct {
	Bundle       schema.Hash
	Start, Count uint16
	Inline       [][]byte
}

// Wire implements wire.Message.
func (s *Segment) Wire(c *wire.Codec) {
	s.Bundle.Wire(c)
	wire.Uint16(c, &s.Start)
	wire.Uint16(c, &s.Count)
	wire.ByteStrings(c, &s.Inline, state.MaxBatchRequests, schema.MaxRequestLength)
}
