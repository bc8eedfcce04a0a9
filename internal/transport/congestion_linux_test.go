package transport

import (
	"errors"
	"testing"
	"time"
)

func TestOnlyUndeliveredOutputIsCongestion(t *testing.T) {
	t.Parallel()
	n, service := newEchoNode(t)
	startNodes(n)
	reply := make([]byte, 16*sampleByteCount)
	reader, accepted := n.dialAsClient(nil), <-service.accepted
	for range 20 {
		requireNoError(t, accepted.Send(reply))
		_, err := reader.Receive()
		requireNoError(t, err)
		time.Sleep(minSampleInterval)
	}
	if time.Sleep(maxDeliveryDelay); n.IsCongested() {
		t.Fatal("server is congested, although its client has received every reply")
	}
	waitUntil(t, "clients that do not read make the server congested", func() bool {
		n.dialAsClient(nil)
		requireNoError(t, (<-service.accepted).Send(reply))
		time.Sleep(2 * minSampleInterval)
		return n.IsCongested()
	})
	_, err := DialSpeculatively(t.Context(), n.entry.Addresses[0], generateKey())
	if !errors.Is(err, ErrHandshakeRefused) || errors.Is(err, ErrRateLimited) {
		t.Fatalf("speculative dial returned %v, expected the refusal of a saturated replica", err)
	}
}
