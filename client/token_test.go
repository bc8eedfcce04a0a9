package client_test

import (
	"testing"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/testing/mockcluster"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify/verifytest"
)

func commitBatches(log *verifytest.Log, batchCount int) {
	for range batchCount {
		log.Commit()
	}
}

func TestEnrollAcrossARecoveryChecksTheRecoveredLog(t *testing.T) {
	for name, isTokenDropped := range map[string]bool{"kept token": false, "dropped token": true} {
		t.Run(name, func(t *testing.T) {
			ctx, cluster := startCluster(t)
			var dropped *verifytest.Log
			cluster.EditLog(func(log *verifytest.Log) { dropped = log.Fork() })
			token := client.NewToken(client.GenerateSigningKey(), dropped.Chain, dropped.Head.Tree)
			dropped.AppendRevocationList(1)
			if head := dropped.Commit(); isTokenDropped {
				token.Tree = head.Tree
			}
			commitBatches(dropped, 20)
			c := newClient(t, cluster, func(config *client.Config) { config.Chain, config.Head = dropped.Chain, dropped.Head })
			cluster.SetFault(replaceReply[*protocol.GetConsistency](mockcluster.Refuse(schema.Unavailable, "NewSize exceeds the committed size"), serveCall), allMembers...)
			results := make(chan error, 1)
			go func() {
				_, err := c.Enroll(ctx, token, "host")
				results <- err
			}()
			waitUntil(ctx, t, "the client requests a proof", func() bool { return cluster.CountCalls(&protocol.GetConsistency{}) > 0 })

			cluster.EditLog(func(log *verifytest.Log) { log.DropBranch(dropped) })
			cluster.SetFault(nil, allMembers...)
			if err := <-results; isTokenDropped && !client.IsRejected(err, schema.Conflict) || !isTokenDropped && err != nil {
				t.Errorf("Enroll returned %v, expected a conflict for a dropped token and otherwise no error", err)
			}
		})
	}
}

// The client has just seen the dropped head, and the recovered log does not grow.
func TestEnrollWithADroppedHeadReportsNoConflict(t *testing.T) {
	ctx, cluster := startCluster(t)
	var dropped *verifytest.Log
	var token *client.Token
	cluster.EditLog(func(log *verifytest.Log) {
		dropped, token = log.Fork(), client.NewToken(client.GenerateSigningKey(), log.Chain, log.Head.Tree)
		commitBatches(dropped, 3)
		log.DropBranch(dropped)
	})
	c := newClient(t, cluster, func(config *client.Config) { config.Chain, config.Head = dropped.Chain, dropped.Head })
	_, err := c.Enroll(ctx, token, "host")
	testutil.RequireNoError(t, err)
}
