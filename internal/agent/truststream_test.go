package agent

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/agent/claimapi"
	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/testing/mockcluster"
)

func TestTrustStreamSendsNoCRLThatAQuorumHasNotConfirmed(t *testing.T) {
	t.Parallel()
	cluster, directory := mockcluster.Start(t, time.Hour), makeShortDirectory(t)
	refuseCalls(cluster, func(message protocol.Message) bool {
		return !hasType[*protocol.GetChain](message) && !hasType[*protocol.GetRevocationList](message)
	})
	host := &config.Host{
		StateDirectory: directory, Agent: config.Agent{APISocket: filepath.Join(directory, "socket")},
		Claims: []config.ClaimRule{{User: strconv.Itoa(os.Geteuid()), Services: []string{"job"}, MaxInstances: 1}},
	}
	a := newTestAgent(host, newTestClient(t, cluster, client.GenerateSigningKey()))
	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	running.Go(func() {
		if err := a.run(ctx); err != nil {
			t.Error(err)
		}
	})
	var hasFiles atomic.Bool
	running.Go(func() {
		for ctx.Err() == nil { // The socket may not exist yet.
			err := claimapi.NewClient(host.Agent.APISocket).FollowTrust(ctx, &claimapi.Request{Service: "job", Instance: "a"}, func(map[string]string) { hasFiles.Store(true) })
			if _, isRefusal := errors.AsType[*claimapi.StatusError](err); isRefusal {
				t.Error(err)
				return
			}
			time.Sleep(10 * time.Millisecond)
		}
	})

	waitUntil(t, "the wait for a quorum ends with one replica's CRL", func() bool { return a.client.GetHeldRevocationList() != nil && !a.client.IsConfirmingList() })
	time.Sleep(time.Second)
	if hasFiles.Load() {
		t.Error("the stream has sent a CRL without a quorum")
	}
	refuseCalls(cluster, func(protocol.Message) bool { return false })
	waitUntil(t, "the stream sends the confirmed CRL", hasFiles.Load)
}
