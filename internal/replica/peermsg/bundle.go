package peermsg

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"github.com/klauspost/compress/s2"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/consensus/pbft"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

// A Bundle is a Forward to Leader that every member receives. If Leader is 0, its requests are stalled: members
// verify them in advance, and acknowledge them to all, since any may lead next.
type Bundle struct {
	Leader   schema.MemberID
	Requests [][]byte
}

const (
	// maxBundleExpansion bounds the work that a received byte can cause. A sender pads a bundle that compresses better.
	maxBundleExpansion = 3
	maxBundleLength    = MaxForwardedRequests * schema.MaxRequestLength
)

type requestList [][]byte

func (l *requestList) Wire(c *wire.Codec) {
	wire.ByteStrings(c, (*[][]byte)(l), MaxForwardedRequests, schema.MaxRequestLength)
}

// Wire implements wire.Message, with Requests as a Snappy block. That is not canonical, so nothing hashes it.
func (m *Bundle) Wire(c *wire.Codec) {
	var block, padding []byte
	if !c.Decoding() {
		encoded, err := wire.Encode((*requestList)(&m.Requests))
		c.Fail(err)
		block = s2.EncodeSnappyBetter(nil, encoded)
		padding = make([]byte, max(len(encoded)/maxBundleExpansion-len(block), 0))
	}
	m.Leader.Wire(c)
	c.Bytes(&block, maxBundleLength)
	c.Bytes(&padding, maxBundleLength)
	if c.Decoding() && c.Err() == nil {
		c.Fail(m.decompressRequests(block, len(block)+len(padding)))
	}
}

func (m *Bundle) decompressRequests(block []byte, paddedLength int) error {
	if length, _ := s2.DecodedLen(block); length/maxBundleExpansion > paddedLength || length > maxPayloadLength { // Decode reports an invalid length.
		return fmt.Errorf("bundle of %d bytes decompresses to %d, expected at most %d times as many and at most %d", paddedLength, length, maxBundleExpansion, maxPayloadLength)
	}
	encoded, err := s2.Decode(nil, block)
	if err != nil {
		return err
	}
	return wire.Unmarshal(encoded, (*requestList)(&m.Requests))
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
	c.LimitElements(2*state.MaxBatchRequests + 1) // the segments and the inline requests of one batch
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
