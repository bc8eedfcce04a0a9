package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/host/peers"
	"github.com/lomafreight/septet/internal/net/protocol"
)

func TestRelayRefusesACallWhoseReplyExceedsAFrame(t *testing.T) {
	cluster, workload := bootWithRelays(t, 0)
	for _, length := range []int{protocol.MaxReplyLength, protocol.MaxReplyLength + 1} {
		cluster.Relays[0].FilterReply = func(call, reply protocol.Message) protocol.Message {
			if _, isStatusCall := call.(*protocol.GetStatus); isStatusCall {
				return &protocol.Committed{Signed: make([]byte, length)}
			}
			return reply
		}
		var outcome error
		workload.Peers.NewRelay(cluster.Relays[0].Address).Connect().Call(workload.Lifetime, &protocol.GetStatus{}, func(_ protocol.Message, err error) { outcome = err })
		require(t, cluster.RunUntil(time.Second, "the call has failed", func() bool { return outcome != nil }))
		if refusal := peers.GetRefusal(outcome); refusal == nil || !strings.Contains(refusal.Reason, "cannot encode the reply") {
			t.Errorf("a reply of %d bytes gave the error %q, expected a refusal that names its length", length, outcome)
		}
	}
}
