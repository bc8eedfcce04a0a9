package peers

import (
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/net/protocol"
)

const (
	// probeRetryDelay stands in for the RetryAfter that a declined protocol.DialProbe lacks.
	probeRetryDelay = 8 * time.Second
	// A replica that has answered a probe gets no protocol.DialRequest for probeFormatLifetime, within which it may be upgraded.
	probeFormatLifetime = time.Minute
)

// exchangeProbe is the dialExchange with a replica that implements only state version 4.
func (p *Peer) exchangeProbe(scope *sched.Scope, purpose protocol.DialPurpose, receive func(*protocol.DialResponse)) {
	e := p.set.env
	probe := protocol.DialProbe{Purpose: protocol.DialForCalls, Nonce: e.Random.Uint64(), Cookie: p.grant.cookie}
	if purpose.IsForSyncs() {
		probe.Purpose = protocol.DialForSyncs
	}
	p.set.config.Network.SendDatagram(scope, p.address, wire.Marshal(&probe), func(payload []byte) {
		var answer protocol.DialAnswer
		if wire.Unmarshal(payload, &answer) != nil || answer.Nonce != probe.Nonce {
			return
		}
		if e.Now() >= p.grant.probesUntil {
			p.grant.probesUntil = e.Now() + probeFormatLifetime
		}
		response := &protocol.DialResponse{Decision: answer.Decision, Cookie: answer.Cookie, RetryAfter: probeRetryDelay}
		if answer.Decision == protocol.DialUnavailable && probe.Purpose == protocol.DialForSyncs {
			response.RetryAfter = time.Second
		}
		receive(response)
	})
}
