package blocking

import (
	"math"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/net/calling"
	"github.com/lomafreight/septet/internal/testing/mockcluster"
	"github.com/lomafreight/septet/verify/verifytest"
)

func TestOnlyRelaysAndTheFirstThreeReplicasKeepTheirConnections(t *testing.T) {
	cluster := mockcluster.Start(t, time.Hour)
	var config Config
	cluster.EditLog(func(log *verifytest.Log) { config.GenesisHash, config.Chain = log.Chain.GenesisHash(), log.Chain })
	c, err := New(config)
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	ranked, relay := c.replicas.rankReplicas(), &replica{client: c, address: cluster.Addresses[0], isRelay: true}
	if only := ranked[3].connect(); only.syncChain(t.Context()) != nil || only.getIdleTimeout() != math.MaxInt64 {
		t.Errorf("the only connection has idle timeout %v, expected none", only.getIdleTimeout())
	}
	if err := ranked[0].connect().syncChain(t.Context()); err != nil {
		t.Fatal(err)
	}
	for r, expected := range map[*replica]time.Duration{ranked[0]: math.MaxInt64, ranked[2]: standbyTimeout, ranked[3]: idleCheckInterval, relay: standbyTimeout} {
		opened := r.connect()
		err := opened.syncChain(t.Context())
		if state, timeout := r.getConnectionState(), opened.getIdleTimeout(); err != nil || state != calling.Connected || timeout != expected {
			t.Errorf("%s has error %v, state %d and idle timeout %v, expected a connection with %v", r.getName(), err, state, timeout, expected)
		}
	}
}
