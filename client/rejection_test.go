package client_test

import (
	"errors"
	"sync"
	"testing"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/testing/mockcluster"
	"github.com/lomafreight/septet/schema"
)

func TestRejectionIsUnknownWhileAReplicaMayHaveForwardedTheRequest(t *testing.T) {
	t.Parallel()
	unavailable := schema.Refuse(schema.Unavailable, "no quorum")
	for name, test := range map[string]struct {
		// firstReply is that of the home replica, or nil. The others refuse with code once it has the request.
		firstReply protocol.Message
		code       schema.RefusalCode
		isUnknown  bool
	}{
		"no result":                     {nil, schema.Conflict, true},
		"no quorum after forwarding":    {&protocol.Refused{Refusal: *protocol.MarkForwarded(unavailable)}, schema.Unauthorized, true},
		"invalid after forwarding":      {&protocol.Refused{Refusal: *protocol.MarkForwarded(schema.Refuse(schema.NotFound, "gone"))}, schema.NotFound, true},
		"no quorum before forwarding":   {&protocol.Refused{Refusal: *unavailable}, schema.Conflict, false},
		"no result for a malformed one": {nil, schema.Malformed, false},
	} {
		t.Run(name, func(t *testing.T) {
			ctx, cluster := startCluster(t)
			var once sync.Once
			received := make(chan struct{})
			cluster.SetFault(onSubmit(func(call mockcluster.Call) {
				call.Reply(&protocol.Accepted{})
				if test.firstReply != nil {
					call.Reply(test.firstReply)
				}
				once.Do(func() { close(received) })
			}), 1)
			cluster.SetFault(onSubmit(func(call mockcluster.Call) {
				go func() {
					<-received
					call.Reply(mockcluster.Refuse(test.code, "refused at admission"))
				}()
			}), allMembers[1:]...)
			_, err := newInformedClient(t, cluster).Register(ctx, webInstance, "192.0.2.1:80")
			if _, isUnknown := errors.AsType[*client.OutcomeUnknownError](err); isUnknown != test.isUnknown || client.IsRejected(err, test.code) == isUnknown {
				t.Errorf("error is %v, expected isUnknown %t and otherwise a rejection", err, test.isUnknown)
			}
			if rejection := client.FindRejection(err); rejection == nil || rejection.Refusal.Code != test.code {
				t.Errorf("FindRejection returns %v, expected the code %v", rejection, test.code)
			}
		})
	}
}
