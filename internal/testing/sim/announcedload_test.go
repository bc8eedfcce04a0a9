package sim

import (
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/schema"
)

// Peers take the announced load for a backlog, during which they grant few dials.
func TestAnnouncedLoadOmitsRefusedRequests(t *testing.T) {
	const requestCount = 512
	cluster, workload := bootCluster(t)
	host, replica := enrollHostileHosts(t, workload, 1)[0], cluster.Replicas[3]
	workload.Interval = 0
	require(t, cluster.RunFor(time.Second))
	var announced *peermsg.Announce
	cluster.Network.Intercept = func(from, to *Replica, payload []byte) [][]byte {
		message, _ := decodePayload(payload)
		announce, isAnnounce := message.(*peermsg.Announce)
		if isAnnounce && from == replica {
			announced = announce
		}
		if to == replica && !isAnnounce { // The refusals then wait for the confirmation of the replica's head.
			return nil
		}
		return [][]byte{payload}
	}
	for index := range requestCount {
		ungranted := workload.buildIssue("ungranted", index)
		request, err := schema.NewRequest(host.chain.GenesisHash(), host.Key, schema.NextSequence(0, host.head.Size), host.head.Seal.Age+requestValidity, ungranted)
		require(t, err)
		host.Call(replica, &protocol.Submit{Request: request.Marshal()}, func(protocol.Message, error) {})
	}
	require(t, cluster.RunFor(200*time.Millisecond))
	announced = nil
	require(t, cluster.RunUntil(time.Second, "the replica announces its load", func() bool { return announced != nil }))
	if unansweredCount := replica.Node.Status().QueuedRequests; unansweredCount != requestCount || announced.Load != 0 {
		t.Errorf("the announced load is %d with %d unanswered requests, expected 0 with %d", announced.Load, unansweredCount, requestCount)
	}
}
