package client_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/testing/mockcluster"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
)

func TestCallWaitsForItsQuotaWithOneRequest(t *testing.T) {
	ctx, cluster := startCluster(t)
	var hasQuota atomic.Bool
	var refusalCount atomic.Int64
	releases := map[string]bool{}
	cluster.SetFault(func(call mockcluster.Call) {
		var request schema.Request
		if submit, isSubmit := call.Message.(*protocol.Submit); isSubmit && wire.Unmarshal(submit.Request, &request) == nil {
			if release, isRelease := request.Operation.(*schema.Release); isRelease && !hasQuota.Load() {
				if release.Name == webInstance {
					if releases[string(submit.Request)] = true; len(releases) > 1 {
						t.Error("the call has signed a second request")
					}
				}
				refusalCount.Add(1)
				call.Reply(&protocol.Refused{Refusal: *protocol.RefuseFor(time.Second, schema.QuotaExceeded, "arbitrary reason")})
				return
			}
		}
		call.Serve(call.Reply)
	}, allMembers...)
	c, released := newClient(t, cluster), make(chan error, 1)
	go func() { released <- getError(c.Release(ctx, webInstance)) }()
	waitUntil(ctx, t, "the request is sent again", func() bool { return refusalCount.Load() > mockcluster.MemberCount })
	other := schema.InstanceName{Service: "web", Instance: "other"}
	testutil.RequireNoError(t, getError(c.Register(ctx, other, "192.0.2.1:80")))
	hasQuota.Store(true)
	if testutil.RequireNoError(t, <-released); cluster.CountRequests() != 2 {
		t.Errorf("the log has %d requests, expected 2", cluster.CountRequests())
	}
}
