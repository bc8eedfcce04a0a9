package sim

import (
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
)

// sendHedge sends request on a new session. The replies do not include Accepted.
func sendHedge(replica *Replica, workload *Workload, request *schema.Request) (replies *[]protocol.Message) {
	replies = new([]protocol.Message)
	session := replica.Node.NewSession(schema.PublicKeyOf(workload.Key), func(frame protocol.Frame) {
		if _, isAccepted := frame.Message.(*protocol.Accepted); !isAccepted {
			*replies = append(*replies, frame.Message)
		}
	})
	session.Handle(protocol.Frame{CallID: 1, Message: &protocol.Hedge{Request: request.Marshal()}})
	return replies
}

func TestHedgeIsServedOnlyIfTheReplicasOwnQueueIsShort(t *testing.T) {
	cluster, workload := bootCluster(t)
	first, second := cluster.Replicas[3], cluster.Replicas[5]
	head := workload.head
	request, err := schema.NewRequest(workload.chain.GenesisHash(), workload.Key, schema.NextSequence(0, head.Size),
		head.Seal.Age+requestValidity, workload.buildIssue("hedged", 0))
	require(t, err)
	expectCertificate := func(replies *[]protocol.Message) {
		t.Helper()
		require(t, cluster.RunUntil(time.Second, "the hedge is answered", func() bool { return len(*replies) > 0 }))
		committed, isCommitted := (*replies)[0].(*protocol.Committed)
		if !isCommitted {
			t.Fatalf("reply is %v, expected a certificate", (*replies)[0])
		}
		_, err := workload.chain.VerifyCertificate(committed.Signed, &committed.Receipt, request)
		require(t, err)
	}

	firstReplies := sendHedge(first, workload, request)
	secondReplies := sendHedge(second, workload, request)
	expectCertificate(firstReplies)
	expectCertificate(secondReplies)

	// The request is now logged.
	replies := sendHedge(cluster.Replicas[2], workload, request)
	expectCertificate(replies)

	workload.Flood(first, 200)
	require(t, cluster.RunUntil(time.Second, "the backlog has arrived", func() bool { return first.Node.Status().QueuedRequests >= 128 }))
	replies = sendHedge(first, workload, request)
	if len(*replies) != 1 {
		t.Fatalf("a busy replica sent %d replies at once, expected a refusal", len(*replies))
	}
	if refused, isRefused := (*replies)[0].(*protocol.Refused); !isRefused || refused.Code != schema.Overloaded || refused.RetryAfter == 0 {
		t.Errorf("reply is %v, expected a refusal as overloaded with a RetryAfter", (*replies)[0])
	}
	require(t, cluster.RunFor(3*cluster.Network.MaxDelay)) // the backlog is now in proposals, which the leader controls
	expectCertificate(sendHedge(second, workload, request))
}
