package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/host/peers"
	"github.com/lomafreight/septet/internal/host/submit"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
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

func TestRelayForwardsNoBytesThatItHasNotVerified(t *testing.T) {
	cluster, workload := bootWithRelays(t, 0)
	operation := &schema.Register{Name: schema.InstanceName{Service: "billing", Instance: "padded"}, Address: "10.0.0.1:443"}
	request, err := schema.NewRequest(cluster.Genesis.Hash(), workload.Key, schema.NextSequence(0, workload.head.Size), workload.head.Seal.Age+requestValidity, operation)
	require(t, err)
	var committed *protocol.Committed
	workload.Call(cluster.Replicas[0], &protocol.Submit{Request: request.Marshal()}, func(reply protocol.Message, _ error) { committed, _ = reply.(*protocol.Committed) })
	require(t, cluster.RunUntil(5*time.Second, "the request has committed", func() bool { return committed != nil }))
	committed.Signed = []byte("padding")
	require(t, submit.VerifyForwarded(cluster.Relays[0].Client.Trust, committed.Receipt.Head.Seal.Epoch, request.Marshal(), committed))
	if committed.Signed != nil {
		t.Errorf("the verified reply has the bytes %q, expected none", committed.Signed)
	}
}
