package client_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/testing/mockcluster"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify/verifytest"
)

// onSubmit returns a fault that handles Submit, and serves other calls honestly.
func onSubmit(handle mockcluster.Fault) mockcluster.Fault {
	return func(call mockcluster.Call) {
		if _, isSubmit := call.Message.(*protocol.Submit); isSubmit {
			handle(call)
		} else {
			call.Serve(call.Reply)
		}
	}
}

func refuseSubmit(code schema.RefusalCode, reason string) mockcluster.Fault {
	return onSubmit(func(call mockcluster.Call) { call.Reply(mockcluster.Refuse(code, reason)) })
}

func editCommitted(edit func(*protocol.Committed)) mockcluster.Fault {
	return onSubmit(func(call mockcluster.Call) {
		call.Serve(func(reply protocol.Message) {
			if committed, ok := reply.(*protocol.Committed); ok {
				committed.Signed = slices.Clone(committed.Signed)
				edit(committed)
			}
			call.Reply(reply)
		})
	})
}

// discardRequests is the fault that accepts every request and commits none.
var discardRequests = onSubmit(func(call mockcluster.Call) { call.Reply(&protocol.Accepted{}) })

// claimLoad returns a fault that declines each Hedge with retryAfter, and discards each Submit.
func claimLoad(retryAfter time.Duration) mockcluster.Fault {
	return func(call mockcluster.Call) {
		if call.IsOptional {
			call.Reply(&protocol.Refused{Refusal: schema.Refusal{Code: schema.Overloaded, RetryAfter: retryAfter}})
		} else {
			discardRequests(call)
		}
	}
}

// refuseAfterQuorumLoss adds to fault what a replica does once it has noticed that its peers are silent.
func refuseAfterQuorumLoss(fault mockcluster.Fault) mockcluster.Fault {
	const peerSilenceTimeout = time.Second
	getLossTime := sync.OnceValue(func() time.Time { return time.Now().Add(peerSilenceTimeout) })
	return onSubmit(func(call mockcluster.Call) {
		if time.Now().Before(getLossTime()) {
			fault(call)
		}
		time.AfterFunc(time.Until(getLossTime()), func() { call.Reply(mockcluster.Refuse(schema.Unavailable, "no quorum")) })
	})
}

func commitAndRefuse(code schema.RefusalCode) mockcluster.Fault {
	return onSubmit(func(call mockcluster.Call) {
		call.Serve(func(protocol.Message) {})
		call.Reply(mockcluster.Refuse(code, "lie"))
	})
}

func TestTwoFaultyReplicasNeitherFailNorDuplicateARequest(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]mockcluster.Fault{
		"silent":                func(mockcluster.Call) {},
		"silent on Submit":      onSubmit(func(mockcluster.Call) {}),
		"discarding":            discardRequests,
		"claiming load":         claimLoad(time.Hour),
		"unauthorized":          refuseSubmit(schema.Unauthorized, "lie"),
		"committed, superseded": commitAndRefuse(schema.Superseded),
		"committed, expired":    commitAndRefuse(schema.Expired),
		"wrong type":            func(call mockcluster.Call) { call.Reply(&protocol.ConsistencyReply{}) },
		"forged signature":      editCommitted(func(c *protocol.Committed) { c.Signed[len(c.Signed)-1] ^= 1 }),
		"four cosignatures":     editCommitted(func(c *protocol.Committed) { c.Receipt.Head.Cosignatures = c.Receipt.Head.Cosignatures[1:] }),
		"no origin signature":   editCommitted(func(c *protocol.Committed) { c.Receipt.Head.OriginSignature = nil }),
		"invented epoch":        editCommitted(func(c *protocol.Committed) { c.Receipt.Head.Seal.Epoch = 99 }),
		"retry-after of a day": func(call mockcluster.Call) {
			call.Reply(&protocol.Refused{Refusal: schema.Refusal{Code: schema.Overloaded, RetryAfter: 24 * time.Hour}})
		},
	} {
		t.Run(name, func(t *testing.T) {
			ctx, cluster := startCluster(t)
			// Across the clients, the second faulty replica takes every position in the ranking.
			const clientCount = 12
			var clients sync.WaitGroup
			cluster.SetFault(fault, 1, 2)
			for i := range clientCount {
				c := newInformedClient(t, cluster)
				clients.Go(func() {
					if _, err := issue(ctx, c, schema.InstanceName{Service: "web", Instance: fmt.Sprint(i)}); err != nil {
						t.Error(err)
					}
				})
			}
			clients.Wait()
			if count := cluster.CountRequests(); count != clientCount {
				t.Errorf("log has %d requests, expected %d", count, clientCount)
			}
		})
	}
}

// The correct replicas decline every hedge, as under load.
func TestClientLeavesAFaultyPrimaryReplica(t *testing.T) {
	ctx, cluster := startCluster(t)
	c := newInformedClient(t, cluster)
	_, err := c.GetStatus(ctx) // so that no handshake keeps the first request from the primary replica
	testutil.RequireNoError(t, err)
	cluster.SetFault(func(call mockcluster.Call) {
		if call.IsOptional {
			claimLoad(100 * time.Millisecond)(call)
		} else {
			call.Serve(call.Reply)
		}
	}, allMembers...)
	cluster.SetFault(discardRequests, 1)
	for range 5 {
		_, err := issue(ctx, c, webInstance)
		testutil.RequireNoError(t, err)
	}
	if count := cluster.CountCalls(&protocol.Submit{}, 1); count != 1 {
		t.Errorf("the faulty replica received %d requests, expected 1", count)
	}
	waitUntil(ctx, t, "the request is withdrawn from the faulty replica", func() bool { return cluster.CountCalls(&protocol.Cancel{}, 1) == 1 })
}

func TestBusyClusterGetsNoDuplicates(t *testing.T) {
	testCtx, cluster := startCluster(t)
	c := newInformedClient(t, cluster)
	cluster.SetFault(claimLoad(time.Minute), allMembers...)
	const requestCount = 50
	ctx, cancel := context.WithCancel(testCtx)
	defer cancel()
	_, err := c.GetStatus(ctx) // so that no handshake delays an Accepted
	testutil.RequireNoError(t, err)
	var requests sync.WaitGroup
	for range requestCount {
		requests.Go(func() {
			_, err := issue(ctx, c, webInstance)
			if _, isUnknown := errors.AsType[*client.OutcomeUnknownError](err); !isUnknown || errors.Is(err, client.ErrNoQuorum) {
				t.Errorf("error is %v, expected an unknown outcome with a quorum", err)
			}
		})
	}
	waitUntil(ctx, t, "the client has offered hedges repeatedly", func() bool {
		return cluster.CountCalls(&protocol.Submit{}) >= requestCount && cluster.CountCalls(&protocol.Hedge{}) >= 10
	})
	cancel()
	requests.Wait()
	if count := cluster.CountCalls(&protocol.Submit{}); count != requestCount {
		t.Errorf("replicas received %d requests, expected %d", count, requestCount)
	}
}

func TestOverloadStopsAtThreeReplicas(t *testing.T) {
	_, cluster := startCluster(t)
	c := newInformedClient(t, cluster)
	_, err := c.GetStatus(t.Context()) // so that no handshake delays a refusal
	testutil.RequireNoError(t, err)
	// The client caps RetryAfter at 2 s, so a retry may follow the deadline if the cancellation runs late.
	ctx := newContext(t, 2*time.Second)
	deadline, _ := ctx.Deadline()
	var requestCount atomic.Int32
	cluster.SetFault(onSubmit(func(call mockcluster.Call) {
		if !call.IsOptional && time.Now().Before(deadline) {
			requestCount.Add(1)
		}
		call.Reply(&protocol.Refused{Refusal: schema.Refusal{Code: schema.Overloaded, Reason: "queue is full", RetryAfter: time.Minute}})
	}), allMembers...)
	_, err = issue(ctx, c, webInstance)
	testutil.ExpectErrorText(t, err, "overloaded: queue is full")
	if count := requestCount.Load(); count > 3 {
		t.Errorf("replicas received %d requests before their retry-after, expected at most 3", count)
	}
}

func TestRejectionNeedsThreeMembers(t *testing.T) {
	ctx, cluster := startCluster(t)
	cluster.SetFault(refuseSubmit(schema.Unauthorized, "outside the grant"), allMembers...)
	cluster.SetFault(refuseSubmit(schema.Unauthorized, "lie"), 1)
	_, err := issue(ctx, newInformedClient(t, cluster), webInstance)
	rejected, ok := errors.AsType[*client.RejectedError](err)
	if !ok || len(rejected.Members) < 3 || rejected.Refusal.Reason != "outside the grant" {
		t.Errorf("error is %v, expected the reason that most of three members gave", err)
	}

	cluster.SetFault(refuseSubmit(schema.Superseded, "always"), allMembers...)
	c := newInformedClient(t, cluster)
	_, err = issue(newContext(t, 2*time.Second), c, webInstance)
	if err == nil || cluster.CountRequests() != 0 {
		t.Errorf("error is %v, expected one", err)
	}
}

func TestAliasesAndNonMembersDoNotCountAsRefusers(t *testing.T) {
	_, cluster := startCluster(t)
	fault := refuseSubmit(schema.Unauthorized, "lie")
	cluster.SetFault(fault, 1, 2)
	c := newClient(t, cluster, func(config *client.Config) {
		alias := "[::ffff:127.0.0.1]" + cluster.Addresses[0][len("127.0.0.1"):]
		config.Replicas = []string{alias, cluster.Impersonate(fault), cluster.Impersonate(fault)}
	})
	for _, id := range allMembers[2:] {
		cluster.Stop(id)
	}
	if _, err := issue(newContext(t, 2*time.Second), c, webInstance); !errors.Is(err, client.ErrNoQuorum) {
		t.Errorf("error is %v, expected ErrNoQuorum", err)
	}
	if count := cluster.CountCalls(&protocol.Submit{}, 8, 9); count != 0 {
		t.Errorf("non-members received %d requests, expected none", count)
	}
}

// newRefusedClient is newInformedClient for a client whose dials of addresses are refused. Cluster.Stop
// keeps the port open and closes each connection, as a replica does that declines it.
func newRefusedClient(t *testing.T, cluster *mockcluster.Cluster, addresses []string) *client.Client {
	return newClient(t, cluster, func(config *client.Config) {
		cluster.EditLog(func(log *verifytest.Log) { config.Chain, config.Head = log.Chain, log.Head })
		config.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
			if slices.Contains(addresses, address) {
				return nil, syscall.ECONNREFUSED
			}
			return new(net.Dialer).DialContext(ctx, network, address)
		}
	})
}

func TestErrorSaysWhyThereIsNoQuorum(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		survivors mockcluster.Fault
		isPaused  bool
		// liars, if not nil, replaces the fault of the first two survivors.
		liars mockcluster.Fault
	}{
		"survivors refuse":                  {survivors: refuseSubmit(schema.Unavailable, "no leader")},
		"survivors accept":                  {survivors: discardRequests},
		"survivors claim load":              {survivors: claimLoad(time.Minute), isPaused: true},
		"two survivors keep claiming load":  {survivors: refuseAfterQuorumLoss(claimLoad(time.Minute)), liars: claimLoad(time.Minute), isPaused: true},
		"survivors accept, others paused":   {survivors: discardRequests, isPaused: true},
		"survivors accept, then refuse":     {survivors: refuseAfterQuorumLoss(discardRequests), isPaused: true},
		"survivors claim load, then refuse": {survivors: refuseAfterQuorumLoss(claimLoad(time.Minute)), isPaused: true},
	} {
		t.Run(name, func(t *testing.T) {
			_, cluster := startCluster(t)
			refusedAddresses := cluster.Addresses[4:]
			if testCase.isPaused {
				refusedAddresses = nil
			}
			c := newRefusedClient(t, cluster, refusedAddresses)
			cluster.SetFault(testCase.survivors, allMembers...)
			cluster.SetFault(func(mockcluster.Call) {}, allMembers[4:]...)
			if testCase.liars != nil {
				cluster.SetFault(testCase.liars, allMembers[:2]...)
			}
			_, err := issue(newContext(t, 5*time.Second), c, webInstance)
			unknown, isUnknown := errors.AsType[*client.OutcomeUnknownError](err)
			if !isUnknown || !errors.Is(err, client.ErrNoQuorum) {
				t.Fatalf("error is %v, expected an unknown outcome for lack of a quorum", err)
			}
			if validity := unknown.Request.Expiry - c.Head().Seal.Age; validity > client.DefaultValidity || validity < client.DefaultValidity*15/16 {
				t.Errorf("request is valid for %v, expected up to a sixteenth less than %v", validity, client.DefaultValidity)
			}
			testutil.ExpectErrorText(t, err, fmt.Sprint("unknown until log age ", unknown.Request.Expiry.Round(time.Second)))
		})
	}
}

func TestRequestThatWasNeverSentHasAKnownOutcome(t *testing.T) {
	_, cluster := startCluster(t)
	c := newInformedClient(t, cluster)
	for _, id := range allMembers {
		cluster.Stop(id)
	}
	_, err := issue(newContext(t, 2*time.Second), c, webInstance)
	if _, isUnknown := errors.AsType[*client.OutcomeUnknownError](err); isUnknown || !errors.Is(err, client.ErrNoQuorum) {
		t.Errorf("error is %v, expected only ErrNoQuorum", err)
	}
}

func TestCommitWithAPrunedEntryIsNoRejection(t *testing.T) {
	ctx, cluster := startCluster(t)
	cluster.SetFault(refuseSubmit(schema.Conflict, protocol.RefusePruned(7).Reason), 1, 2, 3, 4, 5, 6, 7)
	_, err := issue(ctx, newClient(t, cluster), schema.InstanceName{Service: "billing", Instance: "b1"})
	if _, isUnknown := errors.AsType[*client.OutcomeUnknownError](err); !isUnknown {
		t.Errorf("error is %v, expected an unknown outcome", err)
	}
}
