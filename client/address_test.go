package client_test

import (
	"context"
	"net"
	"slices"
	"testing"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/verify/verifytest"
)

// dropDials returns a DialContext that never connects to addresses, and replaces those in aliases.
func dropDials(addresses []string, aliases map[string]string) func(context.Context, string, string) (net.Conn, error) {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		if slices.Contains(addresses, address) {
			<-ctx.Done()
			return nil, ctx.Err()
		}
		if target, isAlias := aliases[address]; isAlias {
			address = target
		}
		return new(net.Dialer).DialContext(ctx, network, address)
	}
}

func expectEveryStatus(ctx context.Context, t *testing.T, c *client.Client) {
	t.Helper()
	statuses, err := c.GetStatus(ctx)
	testutil.RequireNoError(t, err)
	for _, status := range statuses {
		if status.Err != nil {
			t.Errorf("%s has the error %q, expected a status", status.Member.Name, status.Err)
		}
	}
}

func TestStatusFindsTheMembersThroughOneConfiguredAddress(t *testing.T) {
	ctx, cluster := startCluster(t)
	c := newClient(t, cluster, func(config *client.Config) {
		cluster.EditLog(func(log *verifytest.Log) { config.Chain = log.Chain })
		for _, id := range allMembers {
			config.Replicas = []string{cluster.Move(id)}
		}
		config.DialContext = dropDials(cluster.Addresses, nil)
	})
	expectEveryStatus(ctx, t, c)
}

func TestStatusReachesMembersAtAddressesThatAreOnlyConfigured(t *testing.T) {
	ctx, cluster := startCluster(t)
	c := newClient(t, cluster, func(config *client.Config) {
		cluster.EditLog(func(log *verifytest.Log) { config.Chain = log.Chain })
		aliases := map[string]string{}
		config.Replicas = nil
		for _, address := range cluster.Addresses {
			aliases["moved-"+address], config.Replicas = address, append(config.Replicas, "moved-"+address)
		}
		config.DialContext = dropDials(cluster.Addresses, aliases)
	})
	expectEveryStatus(ctx, t, c)
}

func TestStatusReportsALoggedAddressAtWhichAMemberDoesNotAnswer(t *testing.T) {
	ctx, cluster := startCluster(t)
	wrongAddress := cluster.Addresses[0]
	c := newClient(t, cluster, func(config *client.Config) {
		cluster.EditLog(func(log *verifytest.Log) { config.Chain = log.Chain })
		aliases := map[string]string{}
		config.Replicas = nil
		for _, address := range cluster.Addresses {
			aliases["alias-"+address], config.Replicas = address, append(config.Replicas, "alias-"+address)
		}
		config.DialContext = dropDials([]string{wrongAddress}, aliases)
	})
	for range 2 { // The second call finds open connections.
		for _, status := range testutil.Must(c.GetStatus(ctx)) {
			if isWrong := status.Member.Address == wrongAddress; status.Err != nil || (status.AddressErr != nil) != isWrong {
				t.Errorf("%s has Err %v and AddressErr %v, expected no Err, and an AddressErr only at %s", status.Member.Name, status.Err, status.AddressErr, wrongAddress)
			}
		}
	}
}

func TestStatusReachesAMemberAtTheLoggedAddressOfAnother(t *testing.T) {
	ctx, cluster := startCluster(t)
	first, second := cluster.Addresses[0], cluster.Addresses[1]
	c := newClient(t, cluster, func(config *client.Config) {
		config.Chain, config.Replicas = nil, []string{"moved-" + first}
		config.DialContext = dropDials([]string{second}, map[string]string{"moved-" + first: first, first: second})
	})
	expectEveryStatus(ctx, t, c)
}
