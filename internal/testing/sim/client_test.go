package sim

import (
	"bytes"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
)

func TestRetryThroughEveryReplicaReturnsTheOriginalEntry(t *testing.T) {
	cluster, workload := bootCluster(t)
	original := workload.Issued[0].Receipt
	entry, err := schema.ParseEntry(original.Entry)
	require(t, err)
	logged, _ := entry.(*schema.CertificateEntry)
	pendingCount := len(cluster.Replicas)
	for _, replica := range cluster.Replicas {
		workload.Call(replica, &protocol.Submit{Request: logged.Request.Marshal()}, func(reply protocol.Message, err error) {
			require(t, err)
			committed, _ := reply.(*protocol.Committed)
			if committed.Receipt.Index != original.Index || !bytes.Equal(committed.Receipt.Entry, original.Entry) {
				t.Errorf("%s returns entry %d, expected %d", replica.Name, committed.Receipt.Index, original.Index)
			}
			_, err = workload.chain.VerifyCertificate(committed.Signed, &committed.Receipt, &logged.Request)
			require(t, err)
			pendingCount--
		})
	}
	require(t, cluster.RunUntil(time.Second, "every replica has answered", func() bool { return pendingCount == 0 }))
}

// Any number of connections without an enrolled key share one bound, and displace no host.
func TestOverloadIsRefusedWithARetryDelay(t *testing.T) {
	cluster, workload := bootCluster(t)
	entry := cluster.Replicas[3]
	const connectionCount, callCount = 60, 1100
	refusedCount := 0
	for connection := range connectionCount {
		session := entry.Node.NewSession(schema.PublicKey{}, func(frame protocol.Frame) {
			if refused, isRefused := frame.Message.(*protocol.Refused); isRefused && refused.Code == schema.Overloaded && refused.RetryAfter > 0 {
				refusedCount++
			}
		})
		for call := range callCount {
			session.Handle(protocol.Frame{CallID: 1, Message: &protocol.Submit{Request: []byte{byte(connection), byte(call), byte(call >> 8)}}})
		}
	}
	if queued := entry.Node.Status().QueuedRequests; queued > 50_010 || refusedCount < connectionCount*callCount-50_000 {
		t.Errorf("%d requests are queued and %d were refused, expected at most 50,000 queued", queued, refusedCount)
	}
	workload.Prefer(entry)
	requireProgress(t, workload, time.Second)
}
