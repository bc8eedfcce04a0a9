package names

import (
	"golang.org/x/mod/sumdb/tlog"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// A PeerMessage passes between replicas. Without an Attestation it asks for one.
type PeerMessage struct {
	NonceRoot   tlog.Hash
	Attestation *verify.Attestation
}

// Wire implements the canonical encoding.
func (m *PeerMessage) Wire(c *wire.Codec) {
	c.Version(schema.FormatVersion)
	c.Fixed(m.NonceRoot[:])
	wire.Optional(c, &m.Attestation)
}
