package transport

import (
	"testing"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/testing/wiretest"
)

func TestEveryHandshakeMessageFits(t *testing.T) {
	wiretest.RequireFits[wire.Message](t, maxControlFrameLength, new(announcement), new(greeting))
	const maxProtocolNameLength = 255
	wiretest.RequireFits(t, (maxProtocolNameLength-len(alpnTicketPrefix))*3/4, new(handshakeTicket))
	wiretest.RequireFits(t, (maxProtocolNameLength-len(alpnRelayTicketPrefix))*3/4, new(relayTicket))
}
