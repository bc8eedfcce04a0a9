package peers_test

import (
	"math"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/host/blocking"
	"github.com/lomafreight/septet/internal/host/peers"
	"github.com/lomafreight/septet/internal/net/calling"
	"github.com/lomafreight/septet/internal/testing/mockcluster"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/verify/verifytest"
)

// startClient returns a client that has the chain of cluster, and its replicas in the order of preference.
func startClient(t *testing.T, cluster *mockcluster.Cluster, config blocking.Config) (c *blocking.Client, ranked []*peers.Peer) {
	cluster.EditLog(func(log *verifytest.Log) { config.GenesisHash, config.Chain = log.Chain.GenesisHash(), log.Chain })
	c = testutil.Must(blocking.New(config))
	t.Cleanup(c.Close)
	testutil.RequireNoError(t, c.RunOnLoop(func() { ranked = c.Core().Peers.RankReplicas() }))
	return c, ranked
}

// useConnection makes a call to peer, and returns the idle timeout of its connection afterwards.
func useConnection(t *testing.T, c *blocking.Client, peer *peers.Peer) time.Duration {
	return testutil.Must(blocking.Await(t.Context(), c, func(scope *sched.Scope, done func(time.Duration, error)) {
		opened := peer.Connect()
		opened.Session.SyncChain(scope, func(err error) {
			if state := peer.GetConnectionState(); state != calling.Connected {
				t.Errorf("%s has state %d, expected a connection", peer.GetAddress(), state)
			}
			done(opened.GetIdleTimeout(), err)
		})
	}))
}

func TestOnlyRelaysAndTheFirstThreeReplicasKeepTheirConnections(t *testing.T) {
	cluster := mockcluster.Start(t, time.Hour)
	c, ranked := startClient(t, cluster, blocking.Config{})
	if timeout := useConnection(t, c, ranked[3]); timeout != math.MaxInt64 {
		t.Errorf("the only connection has idle timeout %v, expected none", timeout)
	}
	useConnection(t, c, ranked[0])
	for peer, expected := range map[*peers.Peer]time.Duration{
		ranked[0]: math.MaxInt64, ranked[2]: peers.StandbyTimeout, ranked[3]: peers.IdleCheckInterval, c.Core().Peers.NewRelay(cluster.Addresses[0]): peers.StandbyTimeout,
	} {
		if timeout := useConnection(t, c, peer); timeout != expected {
			t.Errorf("%s has idle timeout %v, expected %v", peer.GetAddress(), timeout, expected)
		}
	}
}
