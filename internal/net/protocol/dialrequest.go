package protocol

import (
	"fmt"
	"time"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/schema"
)

const (
	// DialGrantPeriod is how long a grant lasts. A host key or a source address takes one from a reserve in that time.
	DialGrantPeriod = 30 * time.Second
	// MinDialRetryDelay is the least DialResponse.RetryAfter.
	MinDialRetryDelay = 500 * time.Millisecond
	// MaxDialRetryDelay is the greatest DialResponse.RetryAfter.
	MaxDialRetryDelay = time.Minute
)

// A DialRequest is how a host with relays asks a replica for a connection. It is a datagram, which no heartbeat equals in length,
// and then the ticket in the ClientHello of that connection. See journal/fallback-design.md.
type DialRequest struct {
	Purpose DialPurpose
	// IsGranted is set in a ticket if the replica has granted the datagram. Otherwise the replica decides about the ticket.
	IsGranted bool
	Nonce     uint64
	// Cookie is that of the replica's last DialResponse, or 0. It proves that the sender receives datagrams at its source address.
	Cookie uint64
	// HostKey may be zero. Tag proves it, and is the result of heartbeat.Key.ComputeDialTag.
	HostKey schema.PublicKey
	Tag     DialTag
}

// A DialTag is a MAC of a DialPurpose. A replay only obtains the grant for the same host.
type DialTag [8]byte

// A DialPurpose selects the budget of a grant.
type DialPurpose uint8

// The values of DialPurpose.
const (
	// DialForCalls is for calls that can wait.
	DialForCalls DialPurpose = iota
	// DialForSyncs is for syncs without a nonce, and for other calls that a replica answers during an outage.
	DialForSyncs
	// DialForRefreshes is for syncs with a nonce.
	DialForRefreshes
	// DialForExpiry is for a host that is about to lose a certificate, or to be marked down.
	DialForExpiry
	// DialPurposeCount is the number of purposes.
	DialPurposeCount
)

// IsForSyncs reports whether p draws on the budget of resolvers.
func (p DialPurpose) IsForSyncs() bool { return p == DialForSyncs || p == DialForRefreshes }

// A DialResponse answers the DialRequest with Nonce, and is shorter than it.
type DialResponse struct {
	Decision      DialDecision
	Nonce, Cookie uint64
	// RetryAfter is the time until the host may repeat a refused request. It has whole milliseconds.
	RetryAfter time.Duration
}

// A DialDecision is a replica's decision about a DialRequest.
type DialDecision uint8

// The values of DialDecision.
const (
	// DialUnavailable says that the replica is starting, or lacks a quorum that the purpose needs.
	DialUnavailable DialDecision = iota
	DialGranted
	// DialDeclined says that the budget has no grant for the sender.
	DialDeclined
	// DialNeedsCookie says that it has one for a request with the response's Cookie.
	DialNeedsCookie
	// DialUnverified says that it has one for HostKey, and that Tag is not under the replica's current signing key.
	DialUnverified
)

// dialRequestPrefix keeps a response from being parsed as a request.
const dialRequestPrefix = 0x64696132 // "dia2"

// Wire implements wire.Message.
func (r *DialRequest) Wire(c *wire.Codec) {
	prefix := uint32(dialRequestPrefix)
	wire.Uint32(c, &prefix)
	wire.Uint8(c, &r.Purpose)
	c.Bool(&r.IsGranted)
	wire.Uint64(c, &r.Nonce)
	wire.Uint64(c, &r.Cookie)
	c.Fixed(r.HostKey[:])
	c.Fixed(r.Tag[:])
	if prefix != dialRequestPrefix || r.Purpose >= DialPurposeCount {
		c.Fail(fmt.Errorf("dial request has the prefix %#x and the purpose %d", prefix, r.Purpose))
	}
}

// Wire implements wire.Message.
func (r *DialResponse) Wire(c *wire.Codec) {
	wire.Uint8(c, &r.Decision)
	wire.Uint64(c, &r.Nonce)
	wire.Uint64(c, &r.Cookie)
	milliseconds := uint16(r.RetryAfter.Milliseconds())
	wire.Uint16(c, &milliseconds)
	r.RetryAfter = time.Duration(milliseconds) * time.Millisecond
	if r.Decision > DialUnverified {
		c.Fail(fmt.Errorf("dial response has the unknown decision %d", r.Decision))
	}
}

// AnswerDialRequest returns nil unless payload is a DialRequest or a DialProbe, and only then calls decide.
func AnswerDialRequest(payload []byte, decide func(*DialRequest) DialResponse) []byte {
	if request := new(DialRequest); wire.Unmarshal(payload, request) == nil {
		response := decide(request)
		response.Nonce = request.Nonce
		return wire.Marshal(&response)
	}
	var probe DialProbe
	if wire.Unmarshal(payload, &probe) != nil {
		return nil
	}
	response := decide(&DialRequest{Purpose: probe.Purpose, Cookie: probe.Cookie})
	return wire.Marshal(&DialAnswer{Decision: response.Decision, Nonce: probe.Nonce, Cookie: response.Cookie})
}
