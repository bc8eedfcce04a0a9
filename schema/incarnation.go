package schema

import (
	"errors"

	"github.com/lomafreight/septet/internal/base/wire"
)

// The operations in this file need state version 4.

// An IncarnationID is the log index of the OpenIncarnation by which a process has announced itself. Zero is none.
type IncarnationID int64

// Wire implements the canonical encoding.
func (id *IncarnationID) Wire(c *Codec) { wire.Int64(c, id) }

// codeOptionalIncarnation codes nothing for zero. A service name follows it, and none has the marker as its length.
func codeOptionalIncarnation(c *Codec, id *IncarnationID) {
	codeUnlessZero(c, id, "\xfe", wire.Int64)
}

// codeUnlessZero codes marker and *value, or nothing for zero. The next field must not start with marker.
func codeUnlessZero[T ~int64 | ~uint64 | ~uint16](c *Codec, value *T, marker string, codeValue func(*Codec, *T)) {
	isPresent := *value != 0
	if c.Marker(&isPresent, marker); isPresent {
		if codeValue(c, value); *value == 0 {
			c.Fail(errors.New("optional field is 0, expected it to be omitted"))
		}
	} else if c.Decoding() {
		*value = 0
	}
}

// AgentProcess is the Process of an agent. Its first incarnation adopts the endpoints that follow the heartbeats of the
// host itself, which state versions 2 and 3 have left.
const AgentProcess = "agent"

// OpenIncarnation starts an incarnation, whose registrations resolve while it sends heartbeats. Its host signs it.
type OpenIncarnation struct {
	removalPriority
	// Process is a label. A host has at most one incarnation with each.
	Process string
	// Nonce lets the process recognize its incarnation after an unknown outcome.
	Nonce uint64
	// Predecessor must be the host's incarnation of Process, or 0 if there is none. The new incarnation
	// ends it and adopts its registrations.
	Predecessor IncarnationID `json:",omitempty"`
	// Rank is the first incarnation that the running process has opened, or 0 if this is that one. A name
	// shows the live registration with the highest rank, and an unhealthy one only if none is healthy.
	Rank IncarnationID `json:",omitempty"`
}

// Wire implements the canonical encoding.
func (o *OpenIncarnation) Wire(c *Codec) {
	c.String(&o.Process, MaxLabelLength)
	wire.Uint64(c, &o.Nonce)
	o.Predecessor.Wire(c)
	o.Rank.Wire(c)
}

// MaxIncarnationsPerPoll keeps the length of the bitmap of a vote within one byte.
const MaxIncarnationsPerPoll = 2000

// An IncarnationPoll asks the members which incarnations have sent no heartbeat.
type IncarnationPoll struct {
	Epoch uint64
	// NonceDigest commits to a recent nonce of each voter, so that all votes describe one instant.
	NonceDigest Hash
	// LogSize exceeds the ID of each polled incarnation. A later one that has the same index is not polled.
	LogSize int64
	Indexes IndexSet
}

// Wire implements the canonical encoding.
func (p *IncarnationPoll) Wire(c *Codec) {
	wire.Uint64(c, &p.Epoch)
	p.NonceDigest.Wire(c)
	wire.Int64(c, &p.LogSize)
	p.Indexes.Code(c, MaxIncarnationsPerPoll)
}

// Digest returns what the votes sign.
func (p *IncarnationPoll) Digest() Hash { return wire.Hash([]byte("incarnation-poll"), p) }

// MarkIncarnationsDown ends each incarnation that a quorum of Votes names, which takes its endpoints out of
// their services. A member signs it.
type MarkIncarnationsDown struct {
	controlPriority
	Poll  IncarnationPoll
	Votes SilenceVotes
}

// Wire implements the canonical encoding.
func (o *MarkIncarnationsDown) Wire(c *Codec) {
	o.Poll.Wire(c)
	wire.List(c, (*[]SilenceVote)(&o.Votes), MaxMembers)
}
