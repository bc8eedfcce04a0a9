package client_test

import (
	"testing"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/testing/mockcluster"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify/verifytest"
)

func commitBatches(log *verifytest.Log, batchCount int) {
	for range batchCount {
		log.Commit()
	}
}

func TestEnrollAcrossARecoveryChecksTheRecoveredLog(t *testing.T) {
	for name, test := range map[string]struct{ hasRecord, isTokenDropped bool }{
		"log outgrows the dropped head": {},
		"record replaces the head":      {hasRecord: true},
		"recovery drops the token":      {isTokenDropped: true},
	} {
		t.Run(name, func(t *testing.T) {
			ctx, cluster := startCluster(t)
			var dropped *verifytest.Log
			cluster.EditLog(func(log *verifytest.Log) { dropped = log.Fork() })
			token := client.NewToken(client.GenerateSigningKey(), dropped.Chain, dropped.Head.Tree)
			dropped.AppendRevocationList(1)
			if head := dropped.Commit(); test.isTokenDropped {
				token.Tree = head.Tree
			}
			commitBatches(dropped, 20)
			c := newClient(t, cluster, func(config *client.Config) { config.Chain, config.Head = dropped.Chain, dropped.Head })
			refuseDroppedSize := func(next mockcluster.Fault) mockcluster.Fault {
				return func(call mockcluster.Call) {
					if query, isQuery := call.Message.(*protocol.GetConsistency); isQuery && query.NewSize == dropped.Head.Size {
						call.Reply(mockcluster.Refuse(schema.Unavailable, "NewSize exceeds the committed size"))
					} else {
						next(call)
					}
				}
			}
			cluster.SetFault(refuseDroppedSize(serveCall), allMembers...)
			results := make(chan error, 1)
			go func() {
				_, err := c.Enroll(ctx, token, "host")
				results <- err
			}()
			waitUntil(ctx, t, "the client requests a proof", func() bool { return cluster.CountCalls(&protocol.GetConsistency{}) > 0 })

			if test.hasRecord {
				var record *schema.RecoveryRecord
				cluster.EditLog(func(log *verifytest.Log) { record = log.Recover(3, 4, 5) })
				cluster.SetFault(refuseDroppedSize(serveRecovery(record)), allMembers...)
				waitForRecovery(ctx, t, c)
			} else {
				cluster.EditLog(func(log *verifytest.Log) { commitBatches(log, 30) })
				cluster.SetFault(nil, allMembers...)
			}
			if err := <-results; test.isTokenDropped && !client.IsRejected(err, schema.Conflict) || !test.isTokenDropped && err != nil {
				t.Errorf("Enroll returned %v, expected a conflict for a dropped token and otherwise no error", err)
			}
		})
	}
}

// An expected failure: the recovered log has the token, so Enroll should succeed. See journal/bugs/recovery/restore-join-reports-false-conflict.md.
func TestKnownBugEnrollReportsAConflictWhileTheLogStallsAtTheDroppedSize(t *testing.T) {
	ctx, cluster := startCluster(t)
	var dropped *verifytest.Log
	var token *client.Token
	cluster.EditLog(func(log *verifytest.Log) {
		dropped, token = log.Fork(), client.NewToken(client.GenerateSigningKey(), log.Chain, log.Head.Tree)
		log.Append(&schema.PaddingEntry{})
		log.Commit()
		commitBatches(dropped, int(log.Size()-dropped.Size())+1) // EditLog adds a batch.
	})
	c := newClient(t, cluster, func(config *client.Config) { config.Chain, config.Head = dropped.Chain, dropped.Head })
	if _, err := c.Enroll(ctx, token, "host"); !client.IsRejected(err, schema.Conflict) {
		t.Fatalf("Enroll returned %v and no conflict, so the bug is fixed: invert this test, and remove the known issue", err)
	}
	cluster.EditLog(func(*verifytest.Log) {})
	if _, err := c.Enroll(ctx, token, "host"); err != nil {
		t.Errorf("Enroll returned %v after the log has grown, expected no error", err)
	}
}
