package names

import (
	"golang.org/x/mod/sumdb/tlog"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/names/changes"
	"github.com/lomafreight/septet/internal/state/trie"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// maxRoundSize bounds the nonces of one round, and so the length of a DigestRequest.
const maxRoundSize = 1 << 13

// A PeerMessage passes between replicas, and concerns the round that has NonceRoot. It has at most one
// other field. With none it asks for an Attestation.
type PeerMessage struct {
	NonceRoot      tlog.Hash
	Attestation    *verify.Attestation
	DigestRequest  *DigestRequest
	DigestResponse *DigestResponse
}

// Wire implements the canonical encoding.
func (m *PeerMessage) Wire(c *wire.Codec) {
	c.Version(schema.FormatVersion)
	c.Fixed(m.NonceRoot[:])
	wire.Optional(c, &m.Attestation)
	wire.Optional(c, &m.DigestRequest)
	wire.Optional(c, &m.DigestResponse)
}

// A DigestRequest asks a member to sign the results of an attested round, under the head that has Size and NameRoot.
type DigestRequest struct {
	Size         int64
	NameRoot     schema.Hash
	Attestations []verify.Attestation
	// Nonces holds the leaves of the round's tree, and Bases the name roots from which its resolvers start.
	Nonces, Bases []schema.Hash
	Definitions   []Definition
	Queries       []DigestQuery
}

// Wire implements the canonical encoding.
func (r *DigestRequest) Wire(c *wire.Codec) {
	wire.Int64(c, &r.Size)
	r.NameRoot.Wire(c)
	wire.List(c, &r.Attestations, schema.MaxMembers)
	wire.List(c, &r.Nonces, maxRoundSize)
	wire.List(c, &r.Bases, maxRoundSize)
	wire.List(c, &r.Definitions, maxRoundSize)
	wire.List(c, &r.Queries, maxRoundSize)
}

// A DigestQuery is one resolver's part of a DigestRequest.
type DigestQuery struct {
	NonceIndex, BaseIndex uint16
	SelectionID           uint64
}

// Wire implements the canonical encoding.
func (q *DigestQuery) Wire(c *wire.Codec) {
	wire.Uint16(c, &q.NonceIndex)
	wire.Uint16(c, &q.BaseIndex)
	wire.Uint64(c, &q.SelectionID)
}

// A Definition gives a selection the ID by which its sender refers to it. It replaces the selection with
// ParentID. If that is 0, it starts from the empty selection of Sample.
type Definition struct {
	ID, ParentID uint64
	Sample       trie.Sample
	Add, Remove  []trie.Selector
}

// Wire implements the canonical encoding.
func (d *Definition) Wire(c *wire.Codec) {
	wire.Uint64(c, &d.ID)
	wire.Uint64(c, &d.ParentID)
	if d.ParentID == 0 {
		d.Sample.Wire(c)
	}
	wire.List(c, &d.Add, changes.MaxSelectors)
	wire.List(c, &d.Remove, changes.MaxSelectors)
}

func (d *Definition) countSelectors() int { return len(d.Add) + len(d.Remove) }

// A DigestResponse has the IDs of the selections that the member lacks, or else its signature.
type DigestResponse struct {
	MissingIDs []uint64
	Signature  schema.Signature
}

// Wire implements the canonical encoding.
func (r *DigestResponse) Wire(c *wire.Codec) {
	wire.Slice(c, &r.MissingIDs, maxRoundSize, wire.Uint64)
	r.Signature.Wire(c)
}
