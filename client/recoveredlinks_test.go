package client_test

import (
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/testing/mockcluster"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
	"github.com/lomafreight/septet/verify/verifytest"
)

// rotateKeyForBothBranches returns the link of a rotation, cosigned by the members 3 to 7.
func rotateKeyForBothBranches(log *verifytest.Log, id schema.MemberID) schema.EpochLink {
	before := log.Fork()
	link := log.RotateKey(id)
	link.Boundary.Cosignatures = nil
	for cosigner := schema.MemberID(3); cosigner <= 7; cosigner++ {
		link.Boundary.Cosignatures = append(link.Boundary.Cosignatures, before.Cosign(&link.Boundary, cosigner))
	}
	return link
}

// Member 2 has rotated in the lost entries, and has given the client links of both branches.
func TestClientRepairsAChainWithLinksOfBothBranches(t *testing.T) {
	for name, mixLinks := range map[string]func(log, dropped *verifytest.Log) *verify.Chain{
		"dropped link after the recovery": func(log, dropped *verifytest.Log) *verify.Chain {
			defer log.RotateKey(3)
			return testutil.Must(log.Chain.Extend([]schema.EpochLink{rotateKeyForBothBranches(dropped, 2)}))
		},
		"recovered links after a dropped one": func(log, dropped *verifytest.Log) *verify.Chain {
			return testutil.Must(dropped.Chain.Extend([]schema.EpochLink{rotateKeyForBothBranches(log, 3), log.RotateKey(4), log.RotateKey(5)}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			ctx, cluster := startCluster(t)
			var record *schema.RecoveryRecord
			var mixed *verify.Chain
			var expected []schema.EpochLink
			cluster.EditLog(func(log *verifytest.Log) {
				dropped := log.Fork()
				dropped.RotateKey(2)
				record = log.Recover(3, 4, 5, 6, 7)
				log.Time++
				mixed = mixLinks(log, dropped)
				expected = log.Chain.LinksFrom(0)
			})
			requireChainRepair(ctx, t, cluster, record, mixed, expected)
		})
	}
}

// The client has a dropped link and then links that retire the endorsing keys. Their times do not identify the branch.
func TestClientRepairsAChainDespiteClockSkew(t *testing.T) {
	for name, offsets := range map[string]struct{ dropped, recovered schema.Timestamp }{
		"dropped link is dated after the recovery":      {dropped: 3000, recovered: 2500},
		"recovered links are dated before the recovery": {dropped: 0, recovered: 1000},
	} {
		t.Run(name, func(t *testing.T) {
			ctx, cluster := startCluster(t)
			var record *schema.RecoveryRecord
			var mixed, expected *verify.Chain
			cluster.EditLog(func(log *verifytest.Log) {
				dropped, recoveryTime := log.Fork(), log.Time+2000
				dropped.Time += offsets.dropped
				dropped.RotateKey(2)
				log.Time += offsets.recovered
				record = log.RecoverAtTime(recoveryTime, 0, 3, 4, 5, 6, 7)
				mixed = testutil.Must(dropped.Chain.Extend([]schema.EpochLink{rotateKeyForBothBranches(log, 3), log.RotateKey(4), log.RotateKey(5)}))
				expected = log.Chain
			})
			requireChainRepair(ctx, t, cluster, record, mixed, expected.LinksFrom(0))
		})
	}
}

// An expected failure: the client should also replace the dropped link if a leader has backdated the recovered ones, but
// a relay supplies no consistency proof. See journal/bugs/recovery/clock-skew-blocks-chain-repair.md.
func TestKnownBugBackdatedLinksKeepAClientOfARelayOnADroppedLink(t *testing.T) {
	for name, isBackdated := range map[string]bool{"correct leader": false, "backdating leader": true} {
		t.Run(name, func(t *testing.T) {
			ctx, cluster := startCluster(t)
			var record *schema.RecoveryRecord
			var mixed *verify.Chain
			cluster.EditLog(func(log *verifytest.Log) {
				dropped, recoveryTime := log.Fork(), log.Time+2000
				dropped.RotateKey(2)
				record = log.RecoverAtTime(recoveryTime, 0, 3, 4, 5, 6, 7)
				if !isBackdated {
					log.Time = recoveryTime + 1
				}
				mixed = testutil.Must(dropped.Chain.Extend([]schema.EpochLink{rotateKeyForBothBranches(log, 3), log.RotateKey(4), log.RotateKey(5)}))
			})
			c := newClient(t, cluster, func(config *client.Config) { config.Chain = mixed })
			err := c.RepairChainFromRelay(ctx, cluster.Impersonate(nil), record)
			_, isProofMissing := errors.AsType[*verify.MissingProofError](err)
			if isDropped := c.Chain().IsDroppedBy(record); !isBackdated && isDropped {
				t.Errorf("the repair returned %v, expected it to replace the dropped link", err)
			} else if isBackdated && (!isDropped || !isProofMissing) {
				t.Errorf("the repair returned %v and no missing proof, so the bug is fixed: invert this test, and remove the known issue", err)
			}
		})
	}
}

// requireChainRepair serves record to a client with the chain mixed, and waits until its links equal expected.
func requireChainRepair(ctx context.Context, t *testing.T, cluster *mockcluster.Cluster, record *schema.RecoveryRecord, mixed *verify.Chain, expected []schema.EpochLink) {
	t.Helper()
	cluster.SetFault(func(call mockcluster.Call) {
		if _, isRecoveries := call.Message.(*protocol.GetRecoveries); isRecoveries {
			call.Reply(&protocol.RecoveriesReply{Records: []schema.RecoveryRecord{*record}})
		} else {
			call.Serve(call.Reply)
		}
	}, 1, 2, 3, 4, 5, 6, 7)
	c := newClient(t, cluster, func(config *client.Config) { config.Chain = mixed })
	waitUntil(ctx, t, "the client has the chain of the recovered log", func() bool {
		_, err := c.GetHead(ctx)
		return err == nil && slices.EqualFunc(c.Chain().LinksFrom(0), expected, func(a, b schema.EpochLink) bool { return a.Boundary.Tree == b.Boundary.Tree })
	})
}
