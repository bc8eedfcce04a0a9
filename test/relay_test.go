package test

import (
	"crypto/ed25519"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/miekg/dns"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/cli/devcluster"
	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/internal/config/clientconfig"
	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/net/transport"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/test/harness"
)

const relayPortOffset, relayStatusPortOffset = 50, 51

func waitForRelay(t *testing.T, cluster *harness.Cluster, path, pattern string) {
	t.Helper()
	harness.WaitUntil(t, "the relay's "+path+" matches "+pattern, func() error {
		statusCode, body, err := fetchURL("http://" + cluster.Address(relayStatusPortOffset) + path)
		if err == nil && (statusCode != http.StatusOK || !regexp.MustCompile(pattern).Match(body)) {
			err = fmt.Errorf("status %d: %s", statusCode, body)
		}
		return err
	})
}

func startReadyRelay(t *testing.T, cluster *harness.Cluster, configFlag string) *devcluster.Process {
	process := harness.StartProcess(t, filepath.Join(t.TempDir(), "relay.log"), harness.BuildProgram(t, "septet"),
		"relay", configFlag, "--listen", cluster.Address(relayPortOffset), "--status-listen", cluster.Address(relayStatusPortOffset))
	waitForRelay(t, cluster, "/readyz", "ok")
	return process
}

// requireSyncAuthorization sends the relay a valid sync as the holder of key, which may be nil. The connection stays open.
func requireSyncAuthorization(t *testing.T, address string, key ed25519.PrivateKey, isAuthorized bool) {
	t.Helper()
	conn, err := transport.Dial(harness.NewContext(t), address, key)
	harness.Check(t, err)
	t.Cleanup(conn.Close)
	request := &protocol.Sync{Payload: wire.Marshal(&names.SyncRequest{Held: new(names.HeldSelection)})}
	harness.WaitUntil(t, "the relay gives a final answer", func() error {
		harness.Check(t, conn.Send(wire.Marshal(&protocol.Frame{CallID: 1, Message: request})))
		payload, err := conn.Receive()
		harness.Check(t, err)
		var frame protocol.Frame
		harness.Check(t, wire.Unmarshal(payload, &frame))
		refused, isRefused := frame.Message.(*protocol.Refused)
		if isRefused && refused.Code.Temporary() {
			return &refused.Refusal
		}
		if isRefused == isAuthorized || isRefused && refused.Code != schema.Unauthorized {
			t.Fatalf("reply is %+v for a key with isAuthorized %t", frame.Message, isAuthorized)
		}
		return nil
	})
}

func TestAgentResolvesThroughARelay(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{})
	address := cluster.Address(relayPortOffset)
	harness.WriteFile(t, cluster.HostConfigPath(), fmt.Sprintf("relays = [%q]\n", address)+harness.ReadFile(t, cluster.HostConfigPath()))
	relay := startReadyRelay(t, cluster, "--config="+cluster.HostConfigPath())
	cluster.StartReadyAgent()
	cluster.WaitForDNS("billing.svc", dns.RcodeNameError)
	cluster.RunSeptet("name", "register", "billing", "--instance", "b1", "--address", "10.0.0.1:443").Expect(0)
	cluster.WaitForDNS("billing.svc", dns.RcodeSuccess)
	waitForRelay(t, cluster, "/metrics", "septet_relay_syncs_total [1-9]")

	if _, metrics, err := fetchURL(cluster.AgentStatusURL() + "/metrics"); err != nil || !regexp.MustCompile(`septet_agent_dials_total{peer="relay"} [1-9]`).Match(metrics) {
		t.Errorf("the agent's metrics count no dial of a relay, with error %v:\n%s", err, metrics)
	}

	requireSyncAuthorization(t, address, nil, false)
	requireSyncAuthorization(t, address, ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), false)

	relay.Kill()
	cluster.RunSeptet("name", "deregister", "billing", "--instance", "b1").Expect(0)
	cluster.WaitForDNS("billing.svc", dns.RcodeNameError)

	relay = startReadyRelay(t, cluster, "--config="+cluster.HostConfigPath())
	waitForRelay(t, cluster, "/metrics", "septet_relay_syncs_total [1-9]")
	harness.Check(t, relay.Stop())
}

func TestRelayWritesADeletedStateFileAgain(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{})
	startReadyRelay(t, cluster, "--config="+cluster.HostConfigPath())
	host, err := config.LoadHost(cluster.HostConfigPath())
	harness.Check(t, err)
	stateFile := clientconfig.Build(host, nil).StateFile
	for range 3 { // The first writes may be those of the start.
		harness.WaitUntil(t, "the state file exists", func() error { return os.Remove(stateFile) })
	}
}

func TestRelayDeniesARetiredKeyWhenItAdmitsTheNextKey(t *testing.T) {
	t.Parallel()
	cluster, tokenPath := harness.StartCluster(t, devcluster.Options{}), filepath.Join(t.TempDir(), "relays.token")
	cluster.RunSeptet("group", "set", "relays", "--service", "unused").Expect(0)
	cluster.RunSeptet("token", "create", "relays", "--out", tokenPath).Expect(0)
	configFlag, result := joinHost(t, cluster, tokenPath, "relay")
	result.Expect(0)
	startReadyRelay(t, cluster, configFlag)
	host, err := config.LoadHost(cluster.HostConfigPath())
	harness.Check(t, err)
	oldKey, err := config.LoadPrivateKey(host.HostKeyFile)
	harness.Check(t, err)
	address, newKey := cluster.Address(relayPortOffset), client.GenerateSigningKey()
	requireSyncAuthorization(t, address, oldKey, true)
	receipt, err := cluster.OpenClient().RotateHostKey(harness.NewContext(t), newKey)
	harness.Check(t, err)
	observer := cluster.OpenClient()
	harness.WaitUntil(t, "every replica has the rotation", func() error { // One replica suffices to admit a key.
		members, err := observer.GetStatus(harness.NewContext(t))
		for _, member := range members {
			if member.Status == nil || member.Status.Size <= receipt.Index {
				return fmt.Errorf("status is %+v, expected a size above %d", member.Status, receipt.Index)
			}
		}
		return err
	})
	requireSyncAuthorization(t, address, newKey, true)
	// The connection of oldKey is idle, so no periodic check denies it.
	waitForRelay(t, cluster, "/metrics", "septet_relay_denied_keys_total 1\n")
}
