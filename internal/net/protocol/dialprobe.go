package protocol

import (
	"fmt"
	"time"

	"github.com/lomafreight/septet/internal/base/wire"
)

// DialGrantPeriod is the time in which a source address gets one grant from a replica's reserve. A host therefore
// uses its grants for that long.
const DialGrantPeriod = 30 * time.Second

// A DialProbe is a datagram by which a host with relays asks a replica for a dial grant. No heartbeat has its length.
type DialProbe struct {
	Purpose DialPurpose
	Nonce   uint64
	// Cookie is that of the replica's last DialAnswer, or 0. It proves that the sender receives datagrams at its source address.
	Cookie uint64
}

// A DialPurpose selects the budget of a grant.
type DialPurpose uint8

// The values of DialPurpose.
const (
	DialForCalls DialPurpose = iota
	DialForSyncs
)

// A DialAnswer answers the DialProbe with Nonce, and is no longer than it.
type DialAnswer struct {
	Decision      DialDecision
	Nonce, Cookie uint64
}

// A DialDecision is a replica's decision about a DialProbe.
type DialDecision uint8

// The values of DialDecision.
const (
	// DialUnavailable says that the replica is starting, or, for calls, lacks a quorum.
	DialUnavailable DialDecision = iota
	DialGranted
	// DialDeclined says that the budget has no grant for the source address.
	DialDeclined
	// DialNeedsCookie says that it has one for a probe with the answer's Cookie.
	DialNeedsCookie
)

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

// AnswerDialProbe returns nil unless payload is a DialProbe, and only then calls decide.
func AnswerDialProbe(payload []byte, decide func(DialProbe) (decision DialDecision, cookie uint64)) []byte {
	var probe DialProbe
	if wire.Unmarshal(payload, &probe) != nil {
		return nil
	}
	answer := DialAnswer{Nonce: probe.Nonce}
	answer.Decision, answer.Cookie = decide(probe)
	return wire.Marshal(&answer)
}
