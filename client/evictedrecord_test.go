package client_test

import (
	"fmt"
	"testing"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/testing/mockcluster"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify/verifytest"
)

// Only the first record replaces the client's links, and the latest MaxRecoveryRecords omit it.
func TestClientFetchesAnEvictedRecordThatDropsItsLink(t *testing.T) {
	for _, droppedLinkCount := range []int{1, 3} {
		t.Run(fmt.Sprint(droppedLinkCount, "DroppedLinks"), func(t *testing.T) {
			ctx, cluster := startCluster(t)
			var dropped *verifytest.Log
			var records []schema.RecoveryRecord
			cluster.EditLog(func(log *verifytest.Log) {
				dropped = log.Fork()
				for range droppedLinkCount {
					dropped.RotateKey(2)
				}
				log.Time = dropped.Time + 1
				for range protocol.MaxRecoveryRecords + 1 {
					records = append(records, *log.Recover(3, 4, 5))
				}
			})
			cluster.SetFault(func(call mockcluster.Call) {
				request, isRecoveries := call.Message.(*protocol.GetRecoveries)
				if !isRecoveries {
					serveCall(call)
					return
				}
				end := len(records)
				for request.EndEpoch > 0 && end > 0 && records[end-1].Terms.Epoch >= request.EndEpoch {
					end--
				}
				call.Reply(&protocol.RecoveriesReply{Records: records[max(0, end-protocol.MaxRecoveryRecords):end]})
			}, allMembers...)
			c := newClient(t, cluster, func(config *client.Config) { config.Chain = dropped.Chain })
			waitUntil(ctx, t, "the client has the chain of the recovered log", func() bool {
				_, err := c.GetHead(ctx)
				return err == nil && c.Chain().Epoch() > records[len(records)-1].Terms.Epoch && !c.Chain().IsDroppedBy(&records[0])
			})
		})
	}
}
