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

func TestRetryOfACertificateOfARetiredRootGetsItsReceipt(t *testing.T) {
	cluster, workload := bootForRotation(t)
	require(t, cluster.RunUntil(5*time.Second, "a certificate is issued", func() bool { return len(workload.Issued) > 0 }))
	workload.Interval = 0
	original := workload.Issued[0].Receipt
	startRootRotation(t, workload, "pending")
	require(t, workload.Administer(&schema.ActivateRoot{Root: 1}))
	require(t, workload.Administer(&schema.RetireRoot{Root: 0}))
	replica := cluster.Replicas[2]
	require(t, cluster.RunUntil(time.Minute, "the shares of root 0 are erased", func() bool { return !hasFirstRoot(replica.Node.CommittedView().Sharing()) }))
	replica.Crash() // This empties its cache of signatures.
	replica.Start()
	require(t, cluster.WaitUntilServing(10*time.Second, replica))

	entry, err := schema.ParseEntry(original.Entry)
	require(t, err)
	replies := sendHedge(replica, workload, schema.RequestOf(entry))
	require(t, cluster.RunUntil(time.Minute, "the request is answered", func() bool { return len(*replies) > 0 }))
	if committed, isCommitted := (*replies)[0].(*protocol.Committed); !isCommitted || committed.Receipt.Index != original.Index || len(committed.Signed) > 0 {
		t.Errorf("reply is %v, expected only a receipt for index %d", (*replies)[0], original.Index)
	}
}
