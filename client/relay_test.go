package client_test

import (
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/testing/mockcluster"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
)

// Any f+1 replicas include a stale one, which still admits the key.
func TestStaleReplicaCannotAdmitAKeyToARelay(t *testing.T) {
	ctx, cluster := startCluster(t)
	setReply := func(account schema.Hash, age time.Duration, ids []schema.MemberID) {
		cluster.SetFault(func(call mockcluster.Call) {
			if _, isCheck := call.Message.(*protocol.GetKeyAccounts); isCheck {
				call.Reply(&protocol.KeyAccountsReply{Accounts: []schema.Hash{account}, Age: age})
			} else {
				call.Serve(call.Reply)
			}
		}, ids...)
	}
	setReply(schema.Hash{1}, time.Minute, allMembers[:5])
	setReply(schema.Hash{}, time.Hour, allMembers[5:])
	c := newClient(t, cluster).GetInner()
	testutil.RequireNoError(t, c.EnsureChain(ctx))

	for _, minAge := range []time.Duration{time.Minute, time.Hour} {
		var accounts []schema.Hash
		waitUntil(ctx, t, "a check succeeds", func() bool {
			results := make(chan []schema.Hash, 1)
			c.Post(func() {
				c.Core().NewUpstream().CheckKeys([]schema.PublicKey{{1}}, minAge, func(accounts []schema.Hash, _ error) { results <- accounts })
			})
			select {
			case accounts = <-results:
			case <-ctx.Done():
			}
			return accounts != nil
		})
		if isAdmitted := accounts[0] != (schema.Hash{}); isAdmitted != (minAge == time.Minute) {
			t.Errorf("isAdmitted = %v for minAge %v", isAdmitted, minAge)
		}
	}
}
