package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/internal/names/delta"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
)

func TestSyncsOnManyConnectionsDelayNoOtherHost(t *testing.T) {
	const connectionCount, maxAheadCount = 2000, 2
	cluster, workload := bootCluster(t)
	hosts := enrollHostileHosts(t, workload, 2)
	flooding, correct := hosts[0], hosts[1]
	wholeTrie := &protocol.Sync{Payload: wire.Marshal(&names.SyncRequest{Held: &names.HeldSelection{Selectors: make([]delta.Selector, 1)}})}
	var served []*Client
	for _, host := range append(slices.Repeat([]*Client{flooding}, connectionCount), correct) {
		cluster.Replicas[0].Node.NewSession(schema.PublicKeyOf(host.Key), func(reply protocol.Frame) {
			if isType[*protocol.SyncReply](reply.Message) {
				served = append(served, host)
			}
		}).Handle(protocol.Frame{Message: wholeTrie})
	}
	require(t, cluster.RunFor(time.Second))
	if index := slices.Index(served, correct); index < 0 || index > maxAheadCount || len(served) > connectionCount/2 {
		t.Errorf("the correct host got reply %d of %d, expected at most %d of %d", index, len(served), maxAheadCount, connectionCount/2)
	}
}
