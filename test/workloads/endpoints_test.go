//go:build linux

package workloads

import (
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/miekg/dns"

	"github.com/lomafreight/septet/internal/agent/credentials"
	"github.com/lomafreight/septet/internal/cli/devcluster"
	"github.com/lomafreight/septet/test/harness"
)

// waitForAddresses waits until name, such as "shop.svc", has exactly the expected sorted addresses.
// With none, it waits for NXDOMAIN.
func waitForAddresses(t *testing.T, name string, expected ...string) {
	t.Helper()
	harness.WaitUntil(t, fmt.Sprintf("%s resolves to %q", name, expected), func() error {
		addresses, err := net.DefaultResolver.LookupHost(t.Context(), name+"."+devcluster.Domain+".")
		if failure, ok := errors.AsType[*net.DNSError](err); ok && failure.IsNotFound {
			err = nil
		}
		slices.Sort(addresses)
		if err == nil && !slices.Equal(addresses, expected) {
			err = fmt.Errorf("it resolves to %q", addresses)
		}
		return err
	})
}

func testHealthChecksWithdrawAndRestore(t *testing.T, cluster *harness.Cluster) {
	const address = "127.0.0.1:8080"
	h := joinHost(t, cluster, "health", "dc1")
	h.configureAgent(formatService("tcp-checked", "a", address) + "health = {tcp = '" + address + "', interval = '200ms'}\n" +
		formatService("http-checked", "a", address) + "health = {http = 'http://" + address + "/health', interval = '200ms'}\n")
	h.startReadyAgent()
	var statusCode atomic.Int32
	for range 2 {
		waitForAddresses(t, "tcp-checked.svc")
		waitForAddresses(t, "http-checked.svc")
		listener, err := net.Listen("tcp", address)
		harness.Check(t, err)
		statusCode.Store(http.StatusOK)
		go func() {
			_ = http.Serve(listener, http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) { response.WriteHeader(int(statusCode.Load())) }))
		}()
		waitForAddresses(t, "http-checked.svc", "127.0.0.1")
		statusCode.Store(http.StatusServiceUnavailable)
		waitForAddresses(t, "http-checked.svc")
		waitForAddresses(t, "tcp-checked.svc", "127.0.0.1")
		listener.Close()
	}
	waitForAddresses(t, "tcp-checked.svc")
}

// The absence outlasts the certificate, the lease, the stored CRL and every member's signing key.
func testAgentRecoversAfterLongAbsence(t *testing.T, cluster *harness.Cluster) {
	h := joinHost(t, cluster, "absent", "dc1")
	h.configureAgent(formatService("archive", "a", "192.0.2.1:443"))
	h.startReadyAgent()
	waitForAddresses(t, "archive.svc", "192.0.2.1")
	h.agent.Kill()
	for number := 1; number <= devcluster.ReplicaCount; number++ {
		epoch := cluster.GetStatus().Epoch
		h.runAsAdmin("member", "rotate", devcluster.ReplicaName(number)).Expect(0)
		cluster.WaitForStatus("the signing key is rotated", func(status harness.Status) bool { return status.Epoch > epoch })
	}
	waitForAddresses(t, "archive.svc")
	time.Sleep(time.Until(h.loadCertificate("archive").NotAfter.Add(time.Second)))

	// At its first claim to be ready, the agent has replaced the certificate and the endpoint.
	h.startReadyAgent()
	if notAfter := h.loadCertificate("archive").NotAfter; time.Now().After(notAfter) {
		t.Errorf("the agent is ready with a certificate that expired at %v", notAfter)
	}
	h.runSeptet("name", "lookup", "archive").Expect(0, "192.0.2.1:443")
	h.runSeptet("cert", "verify", h.getPath("archive-tls")).Expect(0)
}

func testRevocation(t *testing.T, cluster *harness.Cluster) {
	harness.RequirePrograms(t, "openssl")
	observer := joinHost(t, cluster, "observer", "dc1")
	observer.configureAgent(formatService("shop", "observer", ""))
	observer.startReadyAgent()
	var group sync.WaitGroup
	for _, object := range []string{"cert", "instance", "host"} {
		group.Go(func() {
			t.Run(object, func(t *testing.T) {
				name := "revoked-" + object
				h := joinHost(t, cluster, name, "dc1")
				h.configureAgent(formatService(name, "a", "192.0.2.1:443"))
				h.startReadyAgent()
				waitForAddresses(t, name+".svc", "192.0.2.1")
				certificate := h.loadCertificate(name)
				h.runAsAdmin(append([]string{object, "revoke", name}, map[string][]string{
					"cert":     {"--instance", "a", "--serial", fmt.Sprintf("%04X", certificate.SerialNumber)},
					"instance": {"--instance", "a"},
				}[object]...)...).Expect(0)

				observer.forTest(t).runSeptet("name", "lookup", name).Expect(exitNotFound)
				harness.WriteFile(t, observer.getPath(name+".pem"), string(credentials.EncodeCertificate(certificate)))
				verify := getManualBlock(t, "openssl", "peer.pem", name+".pem")
				harness.WaitUntil(t, "OpenSSL refuses the certificate", func() error { return observer.forTest(t).runScript(verify).Match(2, "certificate revoked") })
				h.waitForAgent("renewal or registration failed")
				h.waitForAgent("the certificate is revoked")
				h.runSeptet("cert", "issue", name, "--instance", "a", "--out", t.TempDir()).Expect(exitRejected)
				waitForAddresses(t, name+".svc")
			})
		})
	}
	group.Wait()
	observer.runScript(getManualBlock(t, "openssl", "peer.pem", "shop-tls/cert.pem")).Expect(0, "OK")
}

func testIdleConnectionsWithdrawNoEndpoint(t *testing.T, cluster *harness.Cluster) {
	const fileLimit, dnsAddress, acmeAddress = 256, "127.0.0.1:6053", "127.0.0.1:6054"
	var probeCount atomic.Int64
	workload := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { probeCount.Add(1) }))
	defer workload.Close()
	h := joinHost(t, cluster, "idle", "dc1")
	h.configureAgent(fmt.Sprintf("dns_listen = %q\nacme_listen = %q\n%shealth = {http = %q, interval = '100ms'}\n",
		dnsAddress, acmeAddress, formatService("idle", "a", "127.0.0.1:80"), workload.URL))
	h.agent = h.startScript("agent", fmt.Sprintf("ulimit -n %d; exec septet agent", fileLimit))
	h.waitForAgent("")
	for _, address := range []string{h.statusAddress, dnsAddress, acmeAddress} {
		for range fileLimit {
			connection, err := net.Dial("tcp", address)
			harness.Check(t, err)
			defer connection.Close()
		}
	}
	query := new(dns.Msg).SetQuestion("idle.svc."+devcluster.Domain+".", dns.TypeA)
	_, _, err := (&dns.Client{Net: "tcp", Timeout: harness.Timeout}).Exchange(query, dnsAddress)
	harness.Check(t, err)
	probeCount.Store(0)
	harness.WaitUntil(t, "the agent probes ten more times", func() error {
		if count := probeCount.Load(); count < 10 {
			return fmt.Errorf("it has probed %d times", count)
		}
		return nil
	})
	if log := harness.ReadFile(t, h.agent.LogPath); strings.Contains(log, syscall.EMFILE.Error()) {
		t.Errorf("the agent ran out of descriptors:\n%s", log)
	}
	waitForAddresses(t, "idle.svc", "127.0.0.1")
}
