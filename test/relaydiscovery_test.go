package test

import (
	"context"
	"errors"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/miekg/dns"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/client/hostconfig"
	"github.com/lomafreight/septet/internal/cli/devcluster"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/test/harness"
)

func TestHostsDiscoverOnlyAGrantedRelay(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{})
	address := cluster.Address(relayPortOffset)
	relay := harness.StartProcess(t, filepath.Join(t.TempDir(), "relay.log"), cluster.Executable,
		"relay", "--config", cluster.HostConfigPath(), "--listen", address, "--status-listen", cluster.Address(relayStatusPortOffset))
	cluster.StartReadyAgent()
	harness.WaitUntil(t, "the relay reports that a wildcard is no grant", func() error {
		if log := relay.ReadLogTail(10); !strings.Contains(log, "not granted service _relay") {
			return errors.New(log)
		}
		return nil
	})
	waitForRelay(t, cluster, "/metrics", "(?s)septet_relay_registered 0.*septet_relay_syncs_total 0")

	cluster.RunSeptet("group", "set", devcluster.HostGroup, "--service=*,_relay", "--network=0.0.0.0/0").Expect(0)
	waitForRelay(t, cluster, "/metrics", "(?s)septet_relay_registered 1.*septet_relay_syncs_total [1-9]")
	cluster.RunSeptet("name", "lookup", "_relay.dc1").Expect(0, address)
	cluster.RunSeptet("name", "register", "billing", "--instance", "b1", "--address", "10.0.0.1:443").Expect(0)
	cluster.WaitForDNS("billing.svc", dns.RcodeSuccess)

	config, err := hostconfig.Load(cluster.HostConfigPath())
	harness.Check(t, err)
	config.DialContext = func(ctx context.Context, network, destination string) (net.Conn, error) {
		if destination != address {
			return nil, errors.New("only the relay is reachable")
		}
		return new(net.Dialer).DialContext(ctx, network, destination)
	}
	harness.WaitUntil(t, "a restarted host looks up a name without a replica", func() error {
		restarted, err := client.New(config)
		harness.Check(t, err)
		defer restarted.Close()
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		_, err = restarted.Lookup(ctx, "billing")
		return err
	})

	tokenPath := filepath.Join(t.TempDir(), "token")
	cluster.RunSeptet("token", "create", devcluster.HostGroup, "--out", tokenPath).Expect(0)
	token, err := client.ParseToken(string(testutil.Must(os.ReadFile(tokenPath))))
	harness.Check(t, err)
	config.HostKey, config.StateFile = client.GenerateSigningKey(), ""
	joining, err := client.New(config)
	harness.Check(t, err)
	defer joining.Close()
	_, err = joining.Enroll(harness.NewContext(t), token, "joining")
	harness.Check(t, err)
	_, err = joining.Register(harness.NewContext(t), schema.InstanceName{Service: "billing", Instance: "b2"}, "10.0.0.2:443")
	harness.Check(t, err)
	if dialCount := joining.Stats().Dials; dialCount != 1 {
		t.Errorf("a host with only a token has dialled %d times, expected only its relay", dialCount)
	}
	waitForRelay(t, cluster, "/metrics", `septet_relay_requests_total{outcome="committed"} [1-9]`)

	harness.Check(t, relay.Stop())
	answer, err := cluster.OpenClient().LookupAll(harness.NewContext(t), "_relay.dc1")
	if err != nil || len(answer.Endpoints) > 0 {
		t.Errorf("relays are %v with error %v, expected none after the relay has stopped", answer.Endpoints, err)
	}
}
