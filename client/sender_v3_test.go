package client_test

import (
	"errors"
	"sync/atomic"
	"testing"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/state/nametrie"
	"github.com/lomafreight/septet/internal/testing/mockcluster"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify/verifytest"
)

// A senderRecorder holds the sender fields of the latest Register and heartbeat, and whether a mark was cleared.
type senderRecorder struct {
	endpointSender, heartbeatSender atomic.Uint64
	hasMarkSenderUp                 atomic.Bool
}

func (r *senderRecorder) recordCall(call mockcluster.Call) {
	defer call.Serve(call.Reply)
	switch message := call.Message.(type) {
	case *protocol.Sync:
		var request names.SyncRequest
		if wire.Unmarshal(message.Payload, &request) == nil && request.Preimage != nil {
			r.heartbeatSender.Store(uint64(request.Preimage.Heartbeats[0].GetSender()))
		}
	case *protocol.Submit:
		var request schema.Request
		if wire.Unmarshal(message.Request, &request) != nil {
			return
		}
		switch operation := request.Operation.(type) {
		case *schema.Register:
			r.endpointSender.Store(uint64(operation.Options.Get().Sender))
		case *schema.MarkSenderUp:
			r.hasMarkSenderUp.Store(true)
		}
	}
}

func TestProgramSendsHeartbeatsAndClearsItsMarkUnderStateVersion3(t *testing.T) {
	ctx, cluster := startCluster(t)
	cluster.EditLog(func(log *verifytest.Log) { log.StateVersion = 3 })
	var recorder senderRecorder
	cluster.SetFault(recorder.recordCall, allMembers...)
	hostKey := client.GenerateSigningKey()
	c := newClient(t, cluster, func(config *client.Config) { config.HostKey = hostKey })
	identity := testutil.Must(c.NewIdentity(client.IdentityConfig{Name: webInstance}))
	testutil.RequireNoError(t, getError(identity.WaitForCredential(ctx)))
	testutil.RequireNoError(t, identity.SetAddress("192.0.2.1:80"))
	waitUntil(ctx, t, "the identity registers with a sender ID", func() bool { return recorder.endpointSender.Load() != 0 })
	sender := schema.SenderID(recorder.endpointSender.Load())
	waitUntil(ctx, t, "a heartbeat counts for the sender alone", func() bool { return recorder.heartbeatSender.Load() == uint64(sender) })

	mark := &schema.Register{Name: nametrie.GetDownSenderName(schema.PublicKeyOf(hostKey), sender), Address: "192.0.2.1:80"}
	testutil.RequireNoError(t, getError(newClient(t, cluster).Execute(ctx, mark, hostKey)))
	waitUntil(ctx, t, "the client clears the mark", recorder.hasMarkSenderUp.Load)
}

// A second request, under the mark of the host, would keep a dead agent's endpoints, and hide the outcome of the first.
func TestCallAtTheSenderLimitSendsOneRequest(t *testing.T) {
	ctx, cluster := startCluster(t)
	cluster.EditLog(func(log *verifytest.Log) { log.StateVersion = 3 })
	cluster.SetFault(func(call mockcluster.Call) {
		var request schema.Request
		if submit, isSubmit := call.Message.(*protocol.Submit); isSubmit && wire.Unmarshal(submit.Request, &request) == nil {
			if request.Operation.(*schema.Register).Options.Get().Sender != 0 {
				call.Reply(&protocol.Refused{Refusal: *protocol.MarkForwarded(schema.Refuse(schema.SenderLimit, "arbitrary reason"))})
				return
			}
		}
		call.Serve(call.Reply)
	}, allMembers...)
	c := newClient(t, cluster, func(config *client.Config) { config.SendHeartbeats = true })
	_, err := c.Register(ctx, webInstance, "192.0.2.1:80")
	unknown, isUnknown := errors.AsType[*client.OutcomeUnknownError](err)
	if !isUnknown || cluster.CountRequests() != 0 {
		t.Fatalf("the error is %v after %d entries, expected an unknown outcome and none", err, cluster.CountRequests())
	}

	var recorder senderRecorder
	cluster.SetFault(recorder.recordCall, allMembers...)
	first := testutil.Must(c.Submit(ctx, unknown.Request))
	if second := testutil.Must(newClient(t, cluster).Submit(ctx, unknown.Request)); second.Index != first.Index || cluster.CountRequests() != 1 {
		t.Errorf("another client gets index %d of %d entries, expected the only one, %d", second.Index, cluster.CountRequests(), first.Index)
	}
	waitUntil(ctx, t, "a heartbeat counts for the sender alone", func() bool { return recorder.heartbeatSender.Load() == recorder.endpointSender.Load() })
}
