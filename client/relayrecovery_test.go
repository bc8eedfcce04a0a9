package client_test

import (
	"testing"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/net/protocol"
)

// r3 serves as the relay, since it answers the same calls.
func TestClientAsksItsRelayForRecoveries(t *testing.T) {
	ctx, cluster := startCluster(t)
	c := newClient(t, cluster, func(config *client.Config) { config.Relays = cluster.Addresses[2:3] })
	waitUntil(ctx, t, "the relay has answered a sync", func() bool {
		_, err := c.Resolve(ctx, client.Query{Service: "web"})
		return err == nil && cluster.CountCalls(&protocol.Sync{}, 3) > 0
	})
	cluster.RotateKey(5)
	earlierCount := cluster.CountCalls(&protocol.GetRecoveries{}, 3)
	waitUntil(ctx, t, "the relay is asked after the next epoch", func() bool {
		_, err := c.Resolve(ctx, client.Query{Service: "web"})
		return err == nil && cluster.CountCalls(&protocol.GetRecoveries{}, 3) > earlierCount
	})
}
