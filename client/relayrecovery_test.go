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

// A relay refuses every sync from a dropped head. r3 serves as the relay, since it answers the same calls. The links
// after the recovery are dated before the dropped ones.
func TestClientOfARelayLeavesADroppedBranch(t *testing.T) {
	ctx, cluster := startCluster(t)
	var dropped *verifytest.Log
	var expectedEpoch uint64
	cluster.EditLog(func(log *verifytest.Log) {
		dropped = log.Fork()
		dropped.Time += 60_000
		dropped.RotateKey(2) // The recovery's members have not seen this link.
		log.DropBranch(dropped)
		log.RotateKey(4)
		log.RotateKey(5)
		expectedEpoch = log.Chain.Epoch()
	})
	cluster.SetFault(func(call mockcluster.Call) {
		if _, isSync := call.Message.(*protocol.Sync); isSync {
			call.Reply(mockcluster.Refuse(schema.Unavailable, "the client's head is unknown"))
		} else {
			serveCall(call)
		}
	}, 3)
	c := newClient(t, cluster, func(config *client.Config) {
		config.Chain, config.Head, config.Relays = dropped.Chain, dropped.Head, cluster.Addresses[2:3]
		config.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
			if address != cluster.Addresses[2] {
				return nil, errors.New("connection refused")
			}
			return new(net.Dialer).DialContext(ctx, network, address)
		}
	})
	waitUntil(ctx, t, "the client has the recovered chain", func() bool {
		_, _ = c.Resolve(ctx, client.Query{Service: "web"})
		return c.Chain().Generation() == 1 && c.Chain().Epoch() == expectedEpoch && c.Head().Tree != dropped.Head.Tree
	})
}
