package client_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/testing/mockcluster"
	"github.com/lomafreight/septet/schema"
)

// The other replicas claim a backlog for as long as the test runs, so no estimate justifies a hedge
// before the test's timeout.
func TestHostLeavesAReplicaThatAnswersNothingInABusyCluster(t *testing.T) {
	ctx, cluster := startCluster(t)
	c := newInformedClient(t, cluster)
	_, err := c.GetStatus(ctx) // so that no handshake makes a replica look silent
	expectNoError(t, err)
	const requestCount, backlog = 100, 25 * time.Second
	cluster.SetFault(func(call mockcluster.Call) {
		if _, isProbe := call.Message.(*protocol.GetEstimate); isProbe {
			claimWait(backlog)(call)
		} else {
			call.Serve(call.Reply)
		}
	}, allMembers...)
	cluster.SetFault(claimWait(backlog), 1)
	var requests sync.WaitGroup
	for i := range requestCount {
		requests.Go(func() {
			if _, err := c.Register(ctx, schema.InstanceName{Service: "web", Instance: fmt.Sprint(i)}, "10.0.0.1:1"); err != nil {
				t.Error(err)
			}
		})
	}
	requests.Wait()
	if cluster.CountCalls(&protocol.Cancel{}, 1) == 0 {
		t.Error("no request was withdrawn from the faulty replica")
	}
}
