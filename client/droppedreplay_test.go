package client_test

import (
	"context"
	"testing"
	"time"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/testing/mockcluster"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify/verifytest"
)

func serveCall(call mockcluster.Call) { call.Serve(call.Reply) }

// replaceReply returns a fault that answers each message of type M with reply, and passes the others to next.
func replaceReply[M protocol.Message](reply protocol.Message, next mockcluster.Fault) mockcluster.Fault {
	return func(call mockcluster.Call) {
		if _, isReplaced := call.Message.(M); isReplaced {
			call.Reply(reply)
		} else {
			next(call)
		}
	}
}

func waitForRecovery(ctx context.Context, t *testing.T, c *client.Client) {
	waitUntil(ctx, t, "the client has applied the recovery", func() bool {
		_, err := c.GetHead(ctx)
		return err == nil && c.Chain().Generation() > 0
	})
}

// dropRequest returns the receipt of request on a branch that a recovery drops.
func dropRequest(cluster *mockcluster.Cluster, request *schema.Request) (reply *protocol.Committed) {
	cluster.EditLog(func(log *verifytest.Log) {
		dropped := log.Fork()
		index := dropped.Append(&schema.ChangeEntry{Request: *request})
		dropped.Commit()
		reply = &protocol.Committed{Receipt: *dropped.BuildReceipt(index)}
		log.DropBranch(dropped)
	})
	return reply
}

func TestResubmissionIgnoresAReceiptOfADroppedBranch(t *testing.T) {
	ctx, cluster := startCluster(t)
	request := testutil.Must(newClient(t, cluster).Prepare(ctx, &schema.RenewEnrolment{}, time.Hour, client.GenerateSigningKey()))
	dropped := dropRequest(cluster, request)
	cluster.SetFault(replaceReply[*protocol.Submit](dropped, serveCall), 1, 2)
	cluster.SetFault(func(call mockcluster.Call) {
		if _, isSubmit := call.Message.(*protocol.Submit); isSubmit {
			time.AfterFunc(100*time.Millisecond, func() { call.Reply(mockcluster.Refuse(schema.Superseded, "the request precedes a recovery")) })
		} else {
			serveCall(call)
		}
	}, allMembers[2:]...)
	if _, err := newInformedClient(t, cluster).Submit(ctx, request); !client.IsRejected(err, schema.Superseded) {
		t.Errorf("Submit returned error %v, expected a rejection as superseded", err)
	}
}

func TestCallAcrossARecoveryIgnoresAReceiptOfTheDroppedBranch(t *testing.T) {
	ctx, cluster := startCluster(t)
	c, unavailable := newClient(t, cluster), mockcluster.Refuse(schema.Unavailable, "no quorum")
	request := testutil.Must(c.Prepare(ctx, &schema.RenewEnrolment{}, time.Hour, client.GenerateSigningKey()))
	cluster.SetFault(replaceReply[*protocol.Submit](unavailable, serveCall), allMembers...)
	receipts := make(chan *schema.Receipt, 1)
	go func() {
		receipt, _ := c.Submit(ctx, request)
		receipts <- receipt
	}()
	waitUntil(ctx, t, "the request is sent", func() bool { return countSubmissions(cluster) > 0 })
	dropped := dropRequest(cluster, request)
	waitForRecovery(ctx, t, c)

	cluster.SetFault(replaceReply[*protocol.Submit](dropped, serveCall), 2, 3)
	earlierCount := countSubmissions(cluster, 2, 3)
	waitUntil(ctx, t, "a liar has replayed the receipt", func() bool { return len(receipts) > 0 || countSubmissions(cluster, 2, 3) > earlierCount })
	cluster.SetFault(nil, allMembers[3:]...)
	if receipt := <-receipts; receipt == nil || receipt.Head.Tree == dropped.Receipt.Head.Tree {
		t.Error("Submit returned no receipt or the dropped one, expected one of the recovered log")
	}
}

func countSubmissions(cluster *mockcluster.Cluster, ids ...schema.MemberID) int {
	return cluster.CountCalls(&protocol.Submit{}, ids...) + cluster.CountCalls(&protocol.Hedge{}, ids...)
}

// replayDroppedRevocationList revokes serial number 1, and makes members 1 and 2 serve a CRL of a dropped branch that
// lacks it. The dropped CRL has the higher index, which is possible before state version 3.
func replayDroppedRevocationList(cluster *mockcluster.Cluster) {
	var reply *protocol.Committed
	cluster.EditLog(func(log *verifytest.Log) {
		dropped := log.Fork()
		for range 10 {
			dropped.Commit()
		}
		index, der := dropped.AppendRevocationList()
		dropped.Commit()
		reply = &protocol.Committed{Receipt: *dropped.BuildReceipt(index), Signed: der}
	})
	cluster.Revoke(1)
	cluster.EditLog(func(log *verifytest.Log) {
		for log.Size() < reply.Receipt.Head.Size {
			log.Commit()
		}
	})
	cluster.RotateKey(7)
	cluster.SetFault(serveRevocationList(&reply.Receipt, reply.Signed), 1, 2)
}

func TestDroppedRevocationListDoesNotReplaceTheAnnouncedOne(t *testing.T) {
	ctx, cluster := startCluster(t)
	replayDroppedRevocationList(cluster)
	list, err := newInformedClient(t, cluster).GetRevocationList(ctx)
	testutil.RequireNoError(t, err)
	if !list.IsSerialRevoked(1) {
		t.Errorf("the CRL at index %d lacks the revoked serial number 1", list.Receipt.Index)
	}
}

// No sync announces the CRL to a client without a key, so it takes the largest index among a quorum's.
func TestDroppedRevocationListIsNotTheLatestWithoutAnAnnouncement(t *testing.T) {
	const attemptCount = 20 // In one attempt, the five correct members may reply first.
	ctx, cluster := startCluster(t)
	var fault mockcluster.Fault
	cluster.EditLog(func(log *verifytest.Log) {
		dropped := log.Fork()
		commitBatches(dropped, 10)
		index, der := dropped.AppendRevocationList()
		dropped.Commit()
		fault = serveRevocationList(dropped.BuildReceipt(index), der)
		log.DropBranch(dropped)
	})
	cluster.SetFault(fault, 1, 2)
	cluster.Revoke(1)
	for range attemptCount {
		list, err := newClient(t, cluster, func(config *client.Config) { config.HostKey = nil }).GetRevocationList(ctx)
		testutil.RequireNoError(t, err)
		if !list.IsSerialRevoked(1) {
			t.Fatalf("the CRL at index %d lacks the revoked serial number 1", list.Receipt.Index)
		}
	}
}

// The link and the CRL each suffice.
func TestIdentityReplacesACertificateThatARecoveryDrops(t *testing.T) {
	for name, hasLink := range map[string]bool{"link": true, "CRL": false} {
		t.Run(name, func(t *testing.T) {
			ctx, cluster := startCluster(t)
			var kept *verifytest.Log
			cluster.EditLog(func(log *verifytest.Log) { kept = log.Fork() })
			identity := startIdentity(ctx, t, newClient(t, cluster), client.IdentityConfig{Name: webInstance})
			first := identity.Credential()
			if hasLink {
				cluster.EditLog(func(log *verifytest.Log) {
					kept.DropBranch(log)
					*log = *kept
				})
			} else {
				cluster.Revoke(first.Receipt.Index)
			}
			waitUntil(ctx, t, "the certificate is replaced", func() bool { return identity.Credential() != first })
		})
	}
}
