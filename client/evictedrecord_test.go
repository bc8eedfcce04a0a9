package client_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/testing/mockcluster"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify/verifytest"
)

func serveRecordPages(records []schema.RecoveryRecord) mockcluster.Fault {
	return func(call mockcluster.Call) {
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
	}
}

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
			cluster.SetFault(serveRecordPages(records), allMembers...)
			c := newClient(t, cluster, func(config *client.Config) { config.Chain = dropped.Chain })
			waitUntil(ctx, t, "the client has the chain of the recovered log", func() bool {
				_, err := c.GetHead(ctx)
				return err == nil && c.Chain().Epoch() > records[len(records)-1].Terms.Epoch && !c.Chain().IsDroppedBy(&records[0])
			})
		})
	}
}

// The client's chain extends without an error, so only the records show a loss.
func TestClientAppliesEvictedRecordsWithoutADroppedLink(t *testing.T) {
	ctx, cluster := startCluster(t)
	var records []schema.RecoveryRecord
	cluster.EditLog(func(log *verifytest.Log) {
		for range 2*protocol.MaxRecoveryRecords + 1 {
			log.Time++
			records = append(records, *log.Recover(3, 4, 5))
		}
	})
	cluster.SetFault(serveRecordPages(records), allMembers...)
	c := newClient(t, cluster)
	waitUntil(ctx, t, "the client has applied every record", func() bool {
		_, err := c.GetHead(ctx)
		return err == nil && c.CountRecoveries() == len(records)
	})
	if !slices.EqualFunc(c.GetInner().Core().Trust.BuildRecoveriesReply().Records, records[len(records)-protocol.MaxRecoveryRecords:],
		func(a, b schema.RecoveryRecord) bool { return a.Terms.Epoch == b.Terms.Epoch }) {
		t.Error("ListRecoveries differs from the latest MaxRecoveryRecords records")
	}
}
