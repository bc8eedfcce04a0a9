//go:build linux

package workloads

import (
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/client/hostconfig"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/test/harness"
)

// The simulator checks the bound of 30 s. Here no lease lapses, and only a bare quorum runs.
func TestDeadHostsLeaveDNSAndReturn(t *testing.T) {
	cluster, _ := startCluster(t, 6*time.Hour)
	live, killed, paused := joinHost(t, cluster, "live", "dc1"), joinHost(t, cluster, "killed", "dc2"), joinHost(t, cluster, "paused", "dc3")
	// After the reboot of its host, this workload accepts connections without answering.
	var isHung atomic.Bool
	workload := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		if isHung.Load() {
			<-request.Context().Done()
		}
	}))
	t.Cleanup(func() { killed.agent.Kill(); workload.Close() })
	live.configureAgent(formatService("shop", "a", "192.0.2.1:443") + formatService("checked", "a", "192.0.2.1:445"))
	killed.configureAgent(formatService("shop", "b", "192.0.2.2:443") + formatService("single", "a", "192.0.2.2:444") +
		formatService("checked", "b", "192.0.2.2:445") + "health = {http = '" + workload.URL + "', interval = '1m', timeout = '1m'}\n")
	paused.configureAgent(formatService("shop", "c", "192.0.2.3:443"))
	for _, h := range []*host{live, killed, paused} {
		h.startReadyAgent()
	}
	killed.runSeptet("name", "register", "shop", "--instance", "manual", "--address", "192.0.2.4:443").Expect(0)
	waitForAddresses(t, "shop.svc", "192.0.2.1", "192.0.2.2", "192.0.2.3", "192.0.2.4")
	waitForAddresses(t, "checked.svc", "192.0.2.1", "192.0.2.2")

	cluster.KillReplicas(6, 7)
	start := time.Now()
	killed.agent.Kill()
	paused.agent.Pause()
	waitForAddresses(t, "shop.svc", "192.0.2.1", "192.0.2.4")
	t.Logf("withdrawn after %v", time.Since(start))
	waitForAddresses(t, "single.svc", "192.0.2.2")

	start = time.Now()
	isHung.Store(true)
	killed.startAgent()
	paused.agent.Resume()
	waitForAddresses(t, "shop.svc", "192.0.2.1", "192.0.2.2", "192.0.2.3", "192.0.2.4")
	t.Logf("restored after %v", time.Since(start))
	live.runSeptet("name", "lookup", "checked", "--withdrawn").Expect(0, "192.0.2.2:445")
}

// startProgram registers an instance of shop through a client with the key of h.
func (h *host) startProgram(instance, address string) *client.Client {
	config, err := hostconfig.Load(h.getPath("septet.toml"))
	harness.Check(h.t, err)
	config.SendHeartbeats = true
	program, err := client.New(config)
	harness.Check(h.t, err)
	h.t.Cleanup(program.Close)
	_, err = program.Register(h.t.Context(), schema.InstanceName{Service: "shop", Instance: instance}, address)
	harness.Check(h.t, err)
	return program
}

// cloneHost returns a host with the key of h in another directory.
func (h *host) cloneHost() *host {
	clone := joinHost(h.t, h.cluster, "clone", "dc1")
	clone.baseConfig = strings.ReplaceAll(h.baseConfig, h.directory, clone.directory)
	harness.Check(h.t, os.WriteFile(clone.getPath("host.key"), []byte(harness.ReadFile(h.t, h.getPath("host.key"))), 0o600))
	return clone
}

func TestProcessesWithOneHostKeyKeepOnlyTheirOwnEndpoints(t *testing.T) {
	cluster, _ := startCluster(t, 6*time.Hour)
	shared := joinHost(t, cluster, "shared", "dc1")
	shared.configureAgent(formatService("shop", "a", "192.0.2.1:443"))
	shared.startReadyAgent()
	shared.startProgram("live", "192.0.2.3:443")
	closed := shared.startProgram("closed", "192.0.2.4:443")
	waitForAddresses(t, "shop.svc", "192.0.2.1", "192.0.2.3", "192.0.2.4")

	closed.Close()
	shared.agent.Kill()
	waitForAddresses(t, "shop.svc", "192.0.2.3")
}

func TestEndpointStaysWhenOtherProcessesThatRegisteredItEnd(t *testing.T) {
	cluster, _ := startCluster(t, 6*time.Hour)
	shared := joinHost(t, cluster, "shared", "dc1")
	shared.configureAgent(formatService("shop", "a", "192.0.2.1:443"))
	shared.startReadyAgent()
	shared.startProgram("live", "192.0.2.2:443")
	waitForAddresses(t, "shop.svc", "192.0.2.1", "192.0.2.2")
	shared.startProgram("a", "192.0.2.1:443").Close()
	for index := range 5 {
		if worker := shared.startProgram("workers", "192.0.2.3:443"); index != 3 {
			worker.Close()
		}
	}
	// This process ends last, so its endpoint leaves no earlier than the other processes are marked.
	last := shared.startProgram("last", "192.0.2.4:443")
	waitForAddresses(t, "shop.svc", "192.0.2.1", "192.0.2.2", "192.0.2.3", "192.0.2.4")
	last.Close()
	waitForAddresses(t, "shop.svc", "192.0.2.1", "192.0.2.2", "192.0.2.3")
}

func TestMovedAgentChangesAndWithdrawsItsEndpointsWithoutARefusal(t *testing.T) {
	cluster, _ := startCluster(t, 6*time.Hour)
	original := joinHost(t, cluster, "original", "dc1")
	removed, changed := formatService("shop", "a", "192.0.2.1:443"), formatService("moved", "a", "192.0.2.2:443")
	original.configureAgent(removed + formatService("moved", "a", "192.0.2.1:443"))
	original.startReadyAgent()
	original.startProgram("live", "192.0.2.3:443")
	waitForAddresses(t, "shop.svc", "192.0.2.1", "192.0.2.3")
	waitForAddresses(t, "moved.svc", "192.0.2.1")

	moved := original.cloneHost()
	original.agent.Kill()
	moved.configureAgent(removed + changed)
	moved.startReadyAgent()
	waitForAddresses(t, "moved.svc", "192.0.2.2")
	moved.configureAgent(changed)
	harness.Check(t, syscall.Kill(moved.agent.PID(), syscall.SIGHUP))
	waitForAddresses(t, "shop.svc", "192.0.2.3")
	if log := harness.ReadFile(t, moved.getPath("agent.log")); strings.Contains(log, schema.Conflict.String()) {
		t.Errorf("the moved agent has logged a conflict, expected none:\n%s", log)
	}
}
