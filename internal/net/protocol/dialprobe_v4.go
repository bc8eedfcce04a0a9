package protocol

import (
	"fmt"

	"github.com/lomafreight/septet/internal/base/wire"
)

// A DialProbe is the DialRequest of the programs that implement only state version 4.
type DialProbe struct {
	// Purpose is DialForCalls or DialForSyncs.
	Purpose       DialPurpose
	Nonce, Cookie uint64
}

// A DialAnswer answers the DialProbe with Nonce, and is no longer than it.
type DialAnswer struct {
	// Decision is not DialUnverified.
	Decision      DialDecision
	Nonce, Cookie uint64
}

// dialProbePrefix keeps an answer from being parsed as a probe.
const dialProbePrefix = 0x6469616c // "dial"

// Wire implements wire.Message.
func (p *DialProbe) Wire(c *wire.Codec) {
	prefix := uint32(dialProbePrefix)
	wire.Uint32(c, &prefix)
	wire.Uint8(c, &p.Purpose)
	wire.Uint64(c, &p.Nonce)
	wire.Uint64(c, &p.Cookie)
	if prefix != dialProbePrefix || p.Purpose > DialForSyncs {
		c.Fail(fmt.Errorf("dial probe has the prefix %#x and the purpose %d", prefix, p.Purpose))
	}
}

// Wire implements wire.Message.
func (a *DialAnswer) Wire(c *wire.Codec) {
	wire.Uint8(c, &a.Decision)
	wire.Uint64(c, &a.Nonce)
	wire.Uint64(c, &a.Cookie)
	if a.Decision > DialNeedsCookie {
		c.Fail(fmt.Errorf("dial answer has the unknown decision %d", a.Decision))
	}
}
