package client_test

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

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

// refuseSenderIDs returns a fault that replies with refusal to each Register or Issue that has a sender ID.
func (r *senderRecorder) refuseSenderIDs(refusal *schema.Refusal) mockcluster.Fault {
	return func(call mockcluster.Call) {
		var request schema.Request
		var options *schema.EndpointOptions
		if submit, isSubmit := call.Message.(*protocol.Submit); isSubmit && wire.Unmarshal(submit.Request, &request) == nil {
			switch operation := request.Operation.(type) {
			case *schema.Register:
				options = operation.Options
			case *schema.Issue:
				options = operation.Options
			}
		}
		if options.Get().Sender != 0 {
			call.Reply(&protocol.Refused{Refusal: *refusal})
			return
		}
		r.recordCall(call)
	}
}

func TestEndpointFollowsItsHostAtTheSenderLimit(t *testing.T) {
	const address = "192.0.2.1:80"
	for _, caller := range []string{"Register", "Issue", "Identity"} {
		t.Run(caller, func(t *testing.T) {
			ctx, cluster := startCluster(t)
			cluster.EditLog(func(log *verifytest.Log) { log.StateVersion = 3 })
			var recorder senderRecorder
			refusal := schema.Refuse(schema.SenderLimit, "arbitrary reason")
			cluster.SetFault(recorder.refuseSenderIDs(refusal), allMembers...)
			c := newClient(t, cluster, func(config *client.Config) { config.SendHeartbeats = true })
			switch caller {
			case "Register":
				testutil.RequireNoError(t, getError(c.Register(ctx, webInstance, address)))
			case "Issue":
				testutil.RequireNoError(t, getError(c.Issue(ctx, client.IssueRequest{Name: webInstance, PublicKey: client.GenerateSigningKey().Public(), Address: address})))
			case "Identity":
				cluster.SetFault(recorder.refuseSenderIDs(protocol.MarkForwarded(refusal)), allMembers...)
				identity := testutil.Must(c.NewIdentity(client.IdentityConfig{Name: webInstance, Address: address}))
				testutil.RequireNoError(t, getError(identity.WaitForCredential(ctx)))
			}
			waitUntil(ctx, t, "a heartbeat counts for the host", func() bool { return recorder.heartbeatSender.Load()&uint64(heartbeat.HostFlag) != 0 })
		})
	}
}

// The request with the sender ID may still commit, so the one without it must have the same sequence number and expiry.
func TestDirectCallFallsBackAfterAnUnconfirmedSenderLimit(t *testing.T) {
	const address = "192.0.2.1:80"
	for _, test := range []struct{ isIssue, isSuperseded bool }{{false, false}, {true, false}, {false, true}, {true, true}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			ctx, cluster := startCluster(t)
			cluster.EditLog(func(log *verifytest.Log) { log.StateVersion = 3 })
			var recorder senderRecorder
			var first atomic.Pointer[schema.Request]
			refuseSenderIDs := recorder.refuseSenderIDs(protocol.MarkForwarded(schema.Refuse(schema.SenderLimit, "arbitrary reason")))
			cluster.SetFault(func(call mockcluster.Call) {
				request := new(schema.Request)
				if submit, isSubmit := call.Message.(*protocol.Submit); isSubmit && wire.Unmarshal(submit.Request, request) == nil {
					first.CompareAndSwap(nil, request)
					if expected := first.Load(); request.Sequence != expected.Sequence || request.Expiry != expected.Expiry {
						t.Errorf("sequence number and expiry are %d and %v, expected %d and %v", request.Sequence, request.Expiry, expected.Sequence, expected.Expiry)
					} else if test.isSuperseded && request.Signature != expected.Signature {
						call.Reply(mockcluster.Refuse(schema.Superseded, "the first request has committed"))
						return
					}
				}
				refuseSenderIDs(call)
			}, allMembers...)
			c := newClient(t, cluster, func(config *client.Config) { config.SendHeartbeats = true })
			var err error
			if test.isIssue {
				_, err = c.Issue(ctx, client.IssueRequest{Name: webInstance, PublicKey: client.GenerateSigningKey().Public(), Address: address})
			} else {
				_, err = c.Register(ctx, webInstance, address)
			}
			if test.isSuperseded {
				if unknown, isUnknown := errors.AsType[*client.OutcomeUnknownError](err); !isUnknown || unknown.Request.Signature != first.Load().Signature {
					t.Fatalf("error is %v, expected an unknown outcome of the first request", err)
				}
				return
			}
			testutil.RequireNoError(t, err)
			waitUntil(ctx, t, "a heartbeat counts for the host", func() bool { return recorder.heartbeatSender.Load()&uint64(heartbeat.HostFlag) != 0 })
		})
	}
}

// This is an expected failure: it passes only while the bug shows. No endpoint of the program follows the host's mark,
// so no heartbeat should count for the host. See journal/bugs/endpoints/sender-limit-keeps-dead-agent.md.
func TestKnownBugHostHeartbeatsOutliveTheSenderLimit(t *testing.T) {
	const address = "192.0.2.1:80"
	ctx, cluster := startCluster(t)
	cluster.EditLog(func(log *verifytest.Log) { log.StateVersion = 3 })
	callContext, cancelCall := context.WithCancel(ctx)
	defer cancelCall()
	cluster.SetFault(func(call mockcluster.Call) {
		if _, isSubmit := call.Message.(*protocol.Submit); isSubmit {
			call.Serve = func(func(protocol.Message)) { cancelCall() } // The fallback does not commit.
		}
		new(senderRecorder).refuseSenderIDs(schema.Refuse(schema.SenderLimit, "arbitrary reason"))(call)
	}, allMembers...)
	c := newClient(t, cluster, func(config *client.Config) { config.SendHeartbeats = true })
	if _, err := c.Register(callContext, webInstance, address); !errors.As(err, new(*client.OutcomeUnknownError)) {
		t.Fatalf("error of Register is %v, expected an unknown outcome", err)
	}
	var recorder senderRecorder
	cluster.SetFault(recorder.recordCall, allMembers...)
	testutil.RequireNoError(t, getError(c.Register(ctx, webInstance, address)))
	if recorder.awaitNewHeartbeat(ctx, t)&heartbeat.HostFlag == 0 {
		t.Error("the heartbeat has no HostFlag, so the bug is fixed: invert this test, and remove the known issue")
	}
}

// awaitNewHeartbeat returns the sender field of a heartbeat that was created after the call.
func (r *senderRecorder) awaitNewHeartbeat(ctx context.Context, t *testing.T) schema.SenderID {
	for range 2 { // The first heartbeat may have been created earlier.
		r.heartbeatSender.Store(0)
		waitUntil(ctx, t, "a heartbeat has a sender ID", func() bool { return r.heartbeatSender.Load() != 0 })
	}
	return schema.SenderID(r.heartbeatSender.Load())
}

func TestConflictCausesNoRequestWithoutSenderID(t *testing.T) {
	const address = "192.0.2.1:80"
	ctx, cluster := startCluster(t)
	cluster.EditLog(func(log *verifytest.Log) { log.StateVersion = 3 })
	var recorder senderRecorder
	cluster.SetFault(recorder.refuseSenderIDs(schema.Refuse(schema.Conflict, "the request has already committed")), allMembers...)
	cluster.SetFault(recorder.refuseSenderIDs(schema.Refuse(schema.SenderLimit, "false refusal")), allMembers[:2]...)
	c := newClient(t, cluster, func(config *client.Config) { config.SendHeartbeats = true })
	if _, err := c.Register(ctx, webInstance, address); !client.IsRejected(err, schema.Conflict) {
		t.Errorf("error of Register is %v, expected a Conflict", err)
	}
	request := client.IssueRequest{Name: webInstance, PublicKey: client.GenerateSigningKey().Public(), Address: address}
	if _, err := c.Issue(ctx, request); !client.IsRejected(err, schema.Conflict) {
		t.Errorf("error of Issue is %v, expected a Conflict", err)
	}
}

func TestUnrelatedConflictStartsNoHeartbeatsForTheHost(t *testing.T) {
	ctx, cluster := startCluster(t)
	cluster.EditLog(func(log *verifytest.Log) { log.StateVersion = 3 })
	cluster.SetFault(func(call mockcluster.Call) {
		if _, isSubmit := call.Message.(*protocol.Submit); isSubmit {
			call.Reply(mockcluster.Refuse(schema.Conflict, "the instance belongs to another host"))
			return
		}
		call.Serve(call.Reply)
	}, allMembers...)
	c := newClient(t, cluster, func(config *client.Config) { config.SendHeartbeats = true })
	if _, err := c.Register(ctx, webInstance, "192.0.2.1:80"); client.FindRejection(err) == nil {
		t.Fatalf("error of Register is %v, expected a rejection", err)
	}
	var recorder senderRecorder
	cluster.SetFault(recorder.recordCall, allMembers...)
	if sender := recorder.awaitNewHeartbeat(ctx, t); sender&heartbeat.HostFlag != 0 {
		t.Errorf("the heartbeat's sender is %v, expected no HostFlag", sender)
	}
}

func TestSilentReplicaLeavesTimeForTheFallbackAtTheSenderLimit(t *testing.T) {
	ctx, cluster := startCluster(t)
	cluster.EditLog(func(log *verifytest.Log) { log.StateVersion = 3 })
	refuseSenderIDs := new(senderRecorder).refuseSenderIDs(schema.Refuse(schema.SenderLimit, "arbitrary reason"))
	var hasDroppedSubmit atomic.Bool
	cluster.SetFault(func(call mockcluster.Call) {
		if _, isSubmit := call.Message.(*protocol.Submit); !isSubmit || hasDroppedSubmit.Swap(true) {
			refuseSenderIDs(call)
		}
	}, allMembers...)
	c := newClient(t, cluster, func(config *client.Config) { config.SendHeartbeats = true })
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second) // rejectionTimeout
	defer cancel()
	testutil.RequireNoError(t, getError(c.Register(ctx, webInstance, "192.0.2.1:80")))
}

// commitFirstRequestAfterFallback cancels a Register during its fallback, and then commits its first request.
// It returns the client and the error of that call, and the receipt of the first request.
func commitFirstRequestAfterFallback(ctx context.Context, t *testing.T, cluster *mockcluster.Cluster) (*client.Client, *client.OutcomeUnknownError, *schema.Receipt) {
	cluster.EditLog(func(log *verifytest.Log) { log.StateVersion = 3 })
	callContext, cancelCall := context.WithCancel(ctx)
	defer cancelCall()
	var firstRequest atomic.Pointer[schema.Request]
	var isFirstCommitted atomic.Bool
	refuseSenderIDs := new(senderRecorder).refuseSenderIDs(protocol.MarkForwarded(schema.Refuse(schema.SenderLimit, "arbitrary reason")))
	cluster.SetFault(func(call mockcluster.Call) {
		if submit, isSubmit := call.Message.(*protocol.Submit); isSubmit {
			request := testutil.Must(schema.ParseRequest(submit.Request))
			if firstRequest.CompareAndSwap(nil, request); request.Signature != firstRequest.Load().Signature {
				if !isFirstCommitted.Load() {
					cancelCall() // The fallback does not commit.
					return
				}
			} else if callContext.Err() == nil {
				refuseSenderIDs(call)
				return
			}
		}
		call.Serve(call.Reply)
	}, allMembers...)
	c := newClient(t, cluster, func(config *client.Config) { config.SendHeartbeats = true })
	_, err := c.Register(callContext, webInstance, "192.0.2.1:80")
	unknown, isUnknown := errors.AsType[*client.OutcomeUnknownError](err)
	if !isUnknown {
		t.Fatalf("error of Register is %v, expected an unknown outcome", err)
	}
	// Another client commits the first request, as a replica that has forwarded it would.
	receipt := testutil.Must(newClient(t, cluster).Submit(ctx, firstRequest.Load()))
	isFirstCommitted.Store(true)
	return c, unknown, receipt
}

func TestSubmitOfAFallbackReturnsTheEntryOfTheFirstRequest(t *testing.T) {
	ctx, cluster := startCluster(t)
	c, unknown, expected := commitFirstRequestAfterFallback(ctx, t, cluster)
	receipt, err := c.Submit(ctx, unknown.Request)
	testutil.RequireNoError(t, err)
	if receipt.Index != expected.Index {
		t.Errorf("index of the receipt is %d, expected %d", receipt.Index, expected.Index)
	}
}

// Replicas return these codes instead of Superseded after a key rotation, a revocation or a change of the instance's owner.
func TestSubmitOfARefusedFallbackReturnsTheEntryOfTheFirstRequest(t *testing.T) {
	ctx, cluster := startCluster(t)
	c, unknown, expected := commitFirstRequestAfterFallback(ctx, t, cluster)
	for _, code := range []schema.RefusalCode{schema.Unauthorized, schema.Conflict} {
		cluster.SetFault(func(call mockcluster.Call) {
			if submit, isSubmit := call.Message.(*protocol.Submit); isSubmit && testutil.Must(schema.ParseRequest(submit.Request)).Signature == unknown.Request.Signature {
				call.Reply(mockcluster.Refuse(code, "arbitrary reason"))
			} else {
				call.Serve(call.Reply)
			}
		}, allMembers...)
		if receipt, err := c.Submit(ctx, unknown.Request); err != nil || receipt.Index != expected.Index {
			t.Errorf("with the code %v, Submit returned %+v and %v, expected the index %d", code, receipt, err, expected.Index)
		}
	}
}
