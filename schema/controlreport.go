package schema

import (
	"crypto/sha256"
	"slices"

	"github.com/lomafreight/septet/internal/base/wire"
)

// reportedControlVersion is the first state version in which members sign ControlReports.
const reportedControlVersion = 5

// A ControlReport is a member's statement that its latest control record was in force at the log size Size.
type ControlReport struct {
	Member    MemberID
	Size      int64
	Signature Signature
}

// Wire implements the canonical encoding.
func (r *ControlReport) Wire(c *Codec) {
	r.Member.Wire(c)
	wire.Int64(c, &r.Size)
	r.Signature.Wire(c)
}

// Message returns what the member signs for control under the signing domain of its generation.
func (r ControlReport) Message(domain Hash, control *ControlRecord) []byte {
	r.Signature = Signature{}
	digest := sha256.Sum256(wire.Marshal(control))
	return SignedMessage("control-report", domain, slices.Concat(wire.Marshal(&r), digest[:]))
}

// HasReports reports whether every program that can have the record signs and accepts ControlReports.
func (r *ControlRecord) HasReports() bool { return r.Parameters.StateVersion >= reportedControlVersion }

// WireControlReports codes reports at the end of a message, and nothing for an empty list.
func WireControlReports(c *Codec, reports *[]ControlReport) {
	wire.MarkedList(c, reports, "\xff", func() { wire.List(c, reports, MaxMembers) })
}
