package rsaissuer

import (
	"testing"

	"github.com/lomafreight/septet/internal/net/transport"
	"github.com/lomafreight/septet/internal/testing/wiretest"
)

func TestEveryRSAMessageFitsInAPayload(t *testing.T) {
	const envelopeLength = 64
	wiretest.RequireFits(t, transport.MaxPeerPayloadLength-envelopeLength, messages.NewVariants()...)
}
