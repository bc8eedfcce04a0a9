package client_test

import (
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/testing/mockcluster"
	"github.com/lomafreight/septet/schema"
)

// onHedge returns a fault that handles Hedge, and treats other calls as fault does.
func onHedge(handle func(mockcluster.Call, *protocol.Hedge), fault mockcluster.Fault) mockcluster.Fault {
	return func(call mockcluster.Call) {
		if hedge, isHedge := call.Message.(*protocol.Hedge); isHedge {
			handle(call, hedge)
		} else {
			fault(call)
		}
	}
}

// Every estimate is long and no Submit commits, so only an early hedge can end the request.
func TestEarlyHedgeReachesAnHonestReplica(t *testing.T) {
	ctx, cluster := startCluster(t)
	serve := func(call mockcluster.Call, hedge *protocol.Hedge) {
		call.ServeAs((*protocol.Submit)(hedge), call.Reply)
	}
	discard := func(call mockcluster.Call, _ *protocol.Hedge) { call.Reply(&protocol.Accepted{}) }
	cluster.SetFault(onHedge(serve, claimWait(time.Minute)), allMembers...)
	cluster.SetFault(onHedge(discard, claimWait(time.Minute)), 1, 2)
	const clientCount = 12
	for range clientCount {
		c := newInformedClient(t, cluster)
		_, err := c.GetStatus(ctx) // so that no handshake makes a replica look silent
		expectNoError(t, err)
		_, err = issue(ctx, c, webInstance)
		expectNoError(t, err)
	}
	if count := cluster.CountCalls(&protocol.Hedge{}); count > 2*clientCount {
		t.Errorf("replicas received %d hedges, expected at most two for each of %d requests", count, clientCount)
	}
}

// Replicas of the first version refuse a Hedge as malformed, and a liar must not make that a rejection.
func TestRefusedEarlyHedgesAreNoRejection(t *testing.T) {
	ctx, cluster := startCluster(t)
	refuse := func(call mockcluster.Call, _ *protocol.Hedge) {
		call.Reply(mockcluster.Refuse(schema.Malformed, "unknown call"))
	}
	cluster.SetFault(onHedge(refuse, func(call mockcluster.Call) { call.Serve(call.Reply) }), allMembers...)
	cluster.SetFault(onSubmit(func(call mockcluster.Call) {
		call.Reply(&protocol.Accepted{})
		time.AfterFunc(80*time.Millisecond, func() { call.Reply(mockcluster.Refuse(schema.Malformed, "lie")) })
	}), 1)
	_, err := issue(ctx, newInformedClient(t, cluster), webInstance)
	expectNoError(t, err)
}
