package sim

import (
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/internal/state"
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

func TestLaggingReplicaDoesNotRejectAValidRead(t *testing.T) {
	cluster, workload := bootCluster(t)
	lagging, oldHost, newHost, token := cluster.Replicas[6], enrollHostileHosts(t, workload, 1)[0], cluster.NewClient(), cluster.GenerateKey()
	require(t, workload.Administer(&schema.CreateToken{TokenKey: schema.PublicKeyOf(token), Group: "hostile", Lifetime: time.Hour, MaxUses: 1}))
	workload.Avoid(lagging)
	deliverMessages := holdMessages(cluster, func(_, to *Replica, _ peermsg.Message) bool { return to == lagging })
	require(t, workload.Commit(&schema.Enroll{Host: "late", Datacenter: "dc0", HostKey: schema.PublicKeyOf(newHost.Key)}, token, newHost.Key))
	if !lagging.IsServing() {
		t.Fatalf("%s has already noticed that it lags", lagging.Name)
	}
	pendingCount := 0
	// An expected code of 0 stands for a result.
	startRead := func(client *Client, call protocol.Message, expected schema.RefusalCode) {
		pendingCount++
		lagging.Node.NewSession(schema.PublicKeyOf(client.Key), func(reply protocol.Frame) {
			pendingCount--
			if refused, isRefused := reply.Message.(*protocol.Refused); isRefused != (expected != 0) || isRefused && refused.Code != expected {
				t.Errorf("%T has the reply %v, expected the code %v", call, reply.Message, expected)
			}
		}).Handle(protocol.Frame{Message: call})
	}
	awaitReplies := func() {
		require(t, cluster.RunUntil(5*time.Second, "the reads are answered", func() bool { return pendingCount == 0 }))
	}
	startRead(newHost, &protocol.GetReceipt{}, 0)
	startRead(oldHost, &protocol.GetReceipt{Index: workload.head.Size - 1}, 0)
	deliverMessages()
	awaitReplies()

	getChunk := &protocol.GetStateChunk{Cursor: wire.Marshal(new(state.SnapshotCursor))}
	startRead(cluster.NewClient(), &protocol.GetReceipt{}, schema.Unauthorized)
	startRead(newHost, &protocol.GetReceipt{Index: 1 << 30}, schema.NotFound)
	startRead(oldHost, getChunk, schema.Unauthorized)
	awaitReplies()

	holdMessages(cluster, func(_, to *Replica, _ peermsg.Message) bool { return to == lagging })
	startRead(cluster.NewClient(), &protocol.GetReceipt{}, schema.Unavailable)
	startRead(oldHost, getChunk, schema.Unavailable)
	awaitReplies()
}
