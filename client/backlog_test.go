package client_test

import (
	"context"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/testing/mockcluster"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify/verifytest"
)

// reportBacklog returns a fault that never commits, and backs its estimate with reports that name
// reporters and are signed by signers.
func reportBacklog(cluster *mockcluster.Cluster, reporters, signers [2]schema.MemberID) mockcluster.Fault {
	reply := &protocol.EstimateReply{EstimatedWait: 2 * protocol.MinReportedWait}
	cluster.EditLog(func(log *verifytest.Log) {
		for i, id := range reporters {
			report := protocol.BacklogReport{Member: id, Size: log.Head.Size, Wait: reply.EstimatedWait}
			report.Signature = schema.Sign(log.Keys[signers[i]], report.SignedMessage(cluster.GenesisHash))
			reply.Backlogs = append(reply.Backlogs, report)
		}
	})
	return func(call mockcluster.Call) {
		if _, isProbe := call.Message.(*protocol.GetEstimate); isProbe {
			call.Reply(reply)
		} else {
			claimWait(time.Minute)(call)
		}
	}
}

func TestBacklogReportsKeepARequestAtItsReplica(t *testing.T) {
	testCtx, cluster := startCluster(t)
	c := newInformedClient(t, cluster)
	_, err := c.GetStatus(testCtx) // so that no handshake delays an Accepted
	expectNoError(t, err)
	// The others are busy too, so a probe that a slow machine causes does not end the request.
	cluster.SetFault(claimWait(time.Minute), allMembers...)
	cluster.SetFault(reportBacklog(cluster, [2]schema.MemberID{2, 3}, [2]schema.MemberID{2, 3}), 1)
	ctx, cancel := context.WithCancel(testCtx)
	ended := make(chan error, 1)
	go func() {
		_, err := issue(ctx, c, webInstance)
		ended <- err
	}()
	const checkCount = 8
	waitUntil(ctx, t, "the home replica has been probed repeatedly", func() bool { return cluster.CountCalls(&protocol.GetEstimate{}, 1) >= checkCount })
	if count := cluster.CountCalls(&protocol.GetEstimate{}, allMembers[1:]...); count >= checkCount/2 {
		t.Errorf("other replicas were probed %d times in %d checks", count, checkCount)
	}
	cancel()
	expectError(t, <-ended, "unknown")
}

func TestInvalidBacklogReportsDoNotHoldARequest(t *testing.T) {
	for name, members := range map[string][2][2]schema.MemberID{
		"forged":           {{2, 3}, {2, 1}},
		"one member twice": {{2, 2}, {2, 2}},
		"its own":          {{1, 2}, {1, 2}},
	} {
		t.Run(name, func(t *testing.T) {
			ctx, cluster := startCluster(t)
			c := newInformedClient(t, cluster)
			cluster.SetFault(reportBacklog(cluster, members[0], members[1]), 1)
			_, err := issue(ctx, c, webInstance)
			expectNoError(t, err)
			// Valid reports would hold the request for 30 s, with a probe every half second.
			if count := cluster.CountCalls(&protocol.GetEstimate{}, 1); count > 20 {
				t.Errorf("the lying replica was probed %d times", count)
			}
		})
	}
}
