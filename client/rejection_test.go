package client_test

import (
	"bytes"
	"errors"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/testing/mockcluster"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify/verifytest"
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
			cluster.EditLog(func(log *verifytest.Log) { log.StateVersion = 4 }) // A later version would cancel the request.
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

func TestRejectionAwaitsAReplicaThatAnotherCallHasAbandoned(t *testing.T) {
	ctx, cluster := startCluster(t)
	var receivedCount atomic.Int64
	abandoned := make(chan struct{})
	newFault := func(servesOtherCall bool) mockcluster.Fault {
		return onSubmit(func(call mockcluster.Call) {
			if submit, _ := call.Message.(*protocol.Submit); !bytes.Contains(submit.Request, []byte("192.0.2.1:80")) {
				if servesOtherCall {
					call.Serve(call.Reply)
				}
				return
			}
			call.Reply(&protocol.Accepted{})
			receivedCount.Add(1)
			go func() {
				<-abandoned
				call.Reply(mockcluster.Refuse(schema.Conflict, "refused at admission"))
			}()
		})
	}
	cluster.SetFault(newFault(false), 1)
	cluster.SetFault(newFault(true), allMembers[1:]...)
	c, results := newInformedClient(t, cluster), make(chan error, 1)
	go func() { results <- getError(c.Register(ctx, webInstance, "192.0.2.1:80")) }()
	waitUntil(ctx, t, "f+1 replicas have the request", func() bool { return receivedCount.Load() >= 3 })
	// The first result abandons the home replica, which ignores these calls. The loop has processed it before the second.
	for _, instance := range []string{"first", "second"} {
		testutil.RequireNoError(t, getError(c.Register(ctx, schema.InstanceName{Service: "web", Instance: instance}, "192.0.2.2:80")))
	}
	close(abandoned)
	if err := <-results; !client.IsRejected(err, schema.Conflict) {
		t.Errorf("error is %v, expected a rejection with the code %v", err, schema.Conflict)
	}
}
