package client_test

import (
	"sync/atomic"
	"testing"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/internal/names/heartbeat"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/state/nametrie"
	"github.com/lomafreight/septet/internal/testing/mockcluster"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify/verifytest"
)

// A senderRecorder holds the sender fields of the latest Register and heartbeat, and the marks that were cleared.
type senderRecorder struct {
	endpointSender, heartbeatSender atomic.Uint64
	hasMarkHostUp, hasMarkSenderUp  atomic.Bool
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
		case *schema.MarkHostUp:
			r.hasMarkHostUp.Store(true)
		case *schema.MarkSenderUp:
			r.hasMarkSenderUp.Store(true)
		}
	}
}

func TestProgramTakesASenderIDAndStillMaintainsItsHostAfterTheUpgrade(t *testing.T) {
	ctx, cluster := startCluster(t)
	cluster.EditLog(func(log *verifytest.Log) { log.StateVersion = 2 })
	var recorder senderRecorder
	cluster.SetFault(recorder.recordCall, allMembers...)
	hostKey := client.GenerateSigningKey()
	c := newClient(t, cluster, func(config *client.Config) { config.HostKey, config.SendHeartbeats = hostKey, true })
	identity := testutil.Must(c.NewIdentity(client.IdentityConfig{Name: webInstance, Address: "192.0.2.1:80"}))
	testutil.RequireNoError(t, getError(identity.WaitForCredential(ctx)))

	cluster.EditLog(func(log *verifytest.Log) { log.StateVersion = 3 })
	waitUntil(ctx, t, "the identity registers with a sender ID", func() bool { return recorder.endpointSender.Load() != 0 })
	sender := schema.SenderID(recorder.endpointSender.Load())
	waitUntil(ctx, t, "a heartbeat counts for the sender and the host", func() bool { return recorder.heartbeatSender.Load() == uint64(sender^heartbeat.HostFlag) })

	for _, marked := range []schema.SenderID{0, sender} {
		mark := &schema.Register{Name: nametrie.GetDownSenderName(schema.PublicKeyOf(hostKey), marked), Address: "192.0.2.1:80"}
		testutil.RequireNoError(t, getError(newClient(t, cluster).Execute(ctx, mark, hostKey)))
	}
	waitUntil(ctx, t, "the client clears both marks", func() bool { return recorder.hasMarkHostUp.Load() && recorder.hasMarkSenderUp.Load() })
}
