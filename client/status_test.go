package client_test

import (
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/testing/mockcluster"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify/verifytest"
)

func TestStatusFollowsTheEpochThatAMemberReports(t *testing.T) {
	ctx, cluster := startCluster(t)
	var epoch uint64
	c := newClient(t, cluster, func(config *client.Config) {
		cluster.EditLog(func(log *verifytest.Log) {
			config.Chain = log.Chain
			log.EndEpoch(func(next *schema.Membership) { next.Members = next.Members[:6] })
			epoch = log.Chain.Epoch()
		})
	})
	// The first poll yields no chain, as over a link that is too slow for it.
	var hasReported atomic.Bool
	cluster.SetFault(func(call mockcluster.Call) {
		if _, isStatus := call.Message.(*protocol.GetStatus); isStatus {
			hasReported.Store(true)
			call.Reply(&protocol.StatusReply{JSON: fmt.Appendf(nil, `{"epoch":%d}`, epoch)})
		} else if hasReported.Load() {
			call.Serve(call.Reply)
		} else {
			call.Reply(mockcluster.Refuse(schema.Overloaded, "no chain yet"))
		}
	}, allMembers...)
	if statuses := testutil.Must(c.GetStatus(ctx)); len(statuses) != 6 || c.Chain().Epoch() != epoch {
		t.Errorf("the status covers %d members of epoch %d, expected 6 of epoch %d", len(statuses), c.Chain().Epoch(), epoch)
	}
	cluster.EditLog(func(*verifytest.Log) { epoch++ })
	if statuses := testutil.Must(c.GetStatus(ctx)); len(statuses) != 6 {
		t.Errorf("with an epoch that no member proves, the status covers %d members, expected 6", len(statuses))
	}
}
