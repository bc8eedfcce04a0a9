package transport

import (
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/testing/testutil"
)

func TestOnlyUndeliveredOutputIsCongestion(t *testing.T) {
	t.Parallel()
	n, service := newEchoNode(t)
	startNodes(n)
	reply := make([]byte, 1<<20)
	sendReply := func(key ed25519.PrivateKey, isEnrolled bool) *ReplicaConn {
		conn, accepted := n.dialAsClient(key), <-service.accepted
		if isEnrolled {
			accepted.EnableSampling(accepted.PeerKey().String())
		}
		testutil.RequireNoError(t, accepted.Send(reply))
		time.Sleep(20 * time.Millisecond)
		return conn
	}
	stalledKey := generateKey()
	for i := range 12 {
		sendReply(stalledKey, true)
		sendReply(generateKey(), false)
		if i%3 == 0 {
			_, err := sendReply(generateKey(), true).Receive()
			testutil.RequireNoError(t, err)
		}
	}
	time.Sleep(maxDeliveryDelay)
	if n.IsCongested() {
		t.Fatal("server is congested, although only one enrolled key has not received its replies")
	}
	waitUntil(t, "clients that do not read make the server congested", func() bool {
		sendReply(generateKey(), true)
		return n.IsCongested()
	})
}
