package client_test

import (
	"context"
	"errors"
	"net"
	"testing"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/testing/mockcluster"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify/verifytest"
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

// A relay refuses every sync from a dropped head, so only the record shows that the client lacks an epoch.
func TestClientFetchesTheEpochOfARelaysRecovery(t *testing.T) {
	ctx, cluster := startCluster(t)
	var earlier *verifytest.Log
	var record *schema.RecoveryRecord
	cluster.EditLog(func(log *verifytest.Log) {
		earlier = log.Fork()
		log.RotateKey(2)
		record = log.Recover(3, 4, 5)
	})
	cluster.SetFault(func(call mockcluster.Call) {
		if _, isSync := call.Message.(*protocol.Sync); isSync {
			call.Reply(mockcluster.Refuse(schema.Unavailable, "the client's head is unknown"))
		} else {
			serveRecordPages([]schema.RecoveryRecord{*record})(call)
		}
	}, 3)
	c := newClient(t, cluster, func(config *client.Config) {
		config.Chain, config.Relays = earlier.Chain, cluster.Addresses[2:3]
		config.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
			if address != cluster.Addresses[2] {
				return nil, errors.New("connection refused")
			}
			return new(net.Dialer).DialContext(ctx, network, address)
		}
	})
	waitUntil(ctx, t, "the client has applied the record", func() bool {
		_, _ = c.Resolve(ctx, client.Query{Service: "web"})
		return c.CountRecoveries() == 1
	})
}
