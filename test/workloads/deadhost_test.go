//go:build linux

package workloads

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"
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
