package sim

import (
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
)

// With two false refusals, that of a lagging replica would complete a rejection.
func TestLaggingReplicaDoesNotRejectAValidRequest(t *testing.T) {
	cluster, workload := bootCluster(t)
	lagging, oldHead := cluster.Replicas[6], workload.head
	workload.Avoid(lagging)
	cluster.Network.Intercept = func(_, to *Replica, payload []byte) [][]byte {
		if to == lagging {
			return nil
		}
		return [][]byte{payload}
	}
	require(t, workload.Administer(&schema.SetGroup{Group: "late", Grant: schema.Grant{Services: []string{"late"}, MaxInstances: 1, OperationsPerMinute: 60}}))
	submitToken := func(group string) protocol.Message {
		operation := &schema.CreateToken{TokenKey: schema.PublicKeyOf(cluster.GenerateKey()), Group: group, Lifetime: time.Hour, MaxUses: 1}
		request, err := schema.NewRequest(workload.chain.GenesisHash(), cluster.AdminKeys[0], schema.NextSequence(0, oldHead.Size), oldHead.Seal.Age+requestValidity, operation)
		require(t, err)
		request.Approve(workload.chain.GenesisHash(), cluster.AdminKeys[1])
		replies := sendHedge(lagging, workload, request)
		require(t, cluster.RunUntil(5*time.Second, "the request is answered", func() bool { return len(*replies) > 0 }))
		return (*replies)[0]
	}
	if !lagging.IsServing() {
		t.Fatalf("%s has already noticed that it lags", lagging.Name)
	}
	if refused, isRefused := submitToken("late").(*protocol.Refused); !isRefused || !refused.Code.Temporary() {
		t.Errorf("the lagging replica's refusal is %v, expected a temporary one", refused)
	}

	cluster.Network.Intercept = nil
	require(t, cluster.RunFor(5*time.Second))
	if refused, isRefused := submitToken("absent").(*protocol.Refused); !isRefused || refused.Code != schema.NotFound {
		t.Errorf("the current replica's refusal is %v, expected NotFound", refused)
	}
}
