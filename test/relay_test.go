package test

import (
	"crypto/ed25519"
	"fmt"
	"net/http"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/miekg/dns"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/cli/devcluster"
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

// requireUnauthorizedSync sends the relay a valid sync as the holder of key, which may be nil.
func requireUnauthorizedSync(t *testing.T, address string, key ed25519.PrivateKey) {
	t.Helper()
	conn, err := transport.Dial(harness.NewContext(t), address, key)
	harness.Check(t, err)
	defer conn.Close()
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
		if !isRefused || refused.Code != schema.Unauthorized {
			t.Fatalf("reply is %+v, expected the refusal %v", frame.Message, schema.Unauthorized)
		}
		return nil
	})
}

func TestAgentResolvesThroughARelay(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{})
	address := cluster.Address(relayPortOffset)
	harness.WriteFile(t, cluster.HostConfigPath(), fmt.Sprintf("relays = [%q]\n", address)+harness.ReadFile(t, cluster.HostConfigPath()))
	startRelay := func() *devcluster.Process {
		process := harness.StartProcess(t, filepath.Join(t.TempDir(), "relay.log"), harness.BuildProgram(t, "septet"),
			"relay", "--config", cluster.HostConfigPath(), "--listen", address, "--status-listen", cluster.Address(relayStatusPortOffset))
		waitForRelay(t, cluster, "/readyz", "ok")
		return process
	}
	relay := startRelay()
	cluster.StartReadyAgent()
	cluster.WaitForDNS("billing.svc", dns.RcodeNameError)
	cluster.RunSeptet("name", "register", "billing", "--instance", "b1", "--address", "10.0.0.1:443").Expect(0)
	cluster.WaitForDNS("billing.svc", dns.RcodeSuccess)
	waitForRelay(t, cluster, "/metrics", "septet_relay_syncs_total [1-9]")

	requireUnauthorizedSync(t, address, nil)
	requireUnauthorizedSync(t, address, ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))

	relay.Kill()
	cluster.RunSeptet("name", "deregister", "billing", "--instance", "b1").Expect(0)
	cluster.WaitForDNS("billing.svc", dns.RcodeNameError)

	relay = startRelay()
	waitForRelay(t, cluster, "/metrics", "septet_relay_syncs_total [1-9]")
	harness.Check(t, relay.Stop())
}
