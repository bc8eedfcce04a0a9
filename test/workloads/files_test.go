//go:build linux

package workloads

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lomafreight/septet/internal/cli/devcluster"
	"github.com/lomafreight/septet/test/harness"
)

// nginxConfig keeps every file of nginx in its prefix. The tests run as root of their namespace.
const nginxConfig = `daemon off; user root; pid nginx.pid; error_log stderr info;
events {}
http {
	access_log off;
	client_body_temp_path tmp; proxy_temp_path tmp; fastcgi_temp_path tmp; uwsgi_temp_path tmp; scgi_temp_path tmp;
	%s
}
`

func testNginxServesMutualTLSAcrossRenewals(t *testing.T, cluster *harness.Cluster) {
	harness.RequirePrograms(t, "nginx", "curl", "python3", "java")
	const url, greeting, renewalCount = "https://shop.svc." + devcluster.Domain + ":8443/", "hello, CN=frontend.svc." + devcluster.Domain + "\n", 3
	h := joinManualHost(t, cluster, "nginx")
	h.configureAgent(getManualBlock(t, "files-config") + getManualBlock(t, "frontend-config") + formatService("ledger", "l2", ""))
	h.startAgent()
	h.waitForAgent("reload command") // It fails until nginx has started.
	harness.WaitUntil(t, "the agent delivers the CRL", func() error {
		return h.runScript("ls shop-tls/crl.pem frontend-tls/crl.pem ledger-tls/crl.pem").Match(0)
	})
	harness.WriteFile(t, h.getPath("nginx.conf"), fmt.Sprintf(nginxConfig, getManualBlock(t, "nginx")))
	h.startScript("nginx", `exec nginx -e stderr -p "$PWD" -c "$PWD/nginx.conf"`)
	curl := getManualBlock(t, "curl")
	harness.WaitUntil(t, "nginx serves", func() error { return h.runScript(curl).Match(0, greeting) })
	h.waitForAgent("")
	h.runScript(getManualBlock(t, "curl", "frontend-tls", "ledger-tls")).Expect(22, "403")

	testdata, err := filepath.Abs("testdata")
	harness.Check(t, err)
	testdata = devcluster.QuoteForShell(testdata)
	clients := []*devcluster.Process{
		h.startScript("curl", "until [ -e stop ]; do\n"+curl+"sleep 0.1; done"),
		h.startScript("python", "exec python3 "+testdata+"/client.py frontend-tls "+url+" stop"),
		h.startScript("java", "exec java -XX:-UsePerfData -XX:+UseSerialGC -XX:TieredStopAtLevel=1 "+testdata+"/Client.java frontend-tls "+url+" stop"),
	}
	// waitForResponses waits until each client has printed another response.
	waitForResponses := func() {
		for _, client := range clients {
			countResponses := func() int { return strings.Count(harness.ReadFile(t, client.LogPath), greeting) }
			previousCount := countResponses()
			harness.WaitUntil(t, client.LogPath+" has another response", func() error {
				if !client.Running() {
					t.Fatalf("a request failed; see %s", client.LogPath)
				}
				if countResponses() == previousCount {
					return fmt.Errorf("it has %d", previousCount)
				}
				return nil
			})
		}
	}
	waitForResponses()
	serverSerials, clientSerials := serialSet{}, serialSet{}
	harness.WaitUntil(t, "nginx and its clients use renewed certificates", func() error {
		served, err := getServerCertificate(manualAddress+":8443", "")
		harness.Check(t, err)
		return errors.Join(serverSerials.addCertificate(served, 1+renewalCount), clientSerials.addCertificate(h.loadCertificate("frontend"), 1+renewalCount))
	})
	waitForResponses()
	harness.WriteFile(t, h.getPath("stop"), "")
	for _, client := range clients {
		harness.Check(t, client.Wait())
		t.Logf("%s: %d responses", filepath.Base(client.LogPath), strings.Count(harness.ReadFile(t, client.LogPath), greeting))
	}

	// The log distinguishes the CRL from the certificate's expiry, which also gives status 400.
	h.runAsAdmin("instance", "revoke", "frontend", "--instance", "f1").Expect(0)
	harness.WaitUntil(t, "nginx refuses the revoked client", func() error {
		return errors.Join(h.runScript(curl).Match(22, "400"), h.runScript("cat nginx.log").Match(0, "certificate revoked"))
	})
}

func testRustlsAcceptsTheCertificates(t *testing.T, cluster *harness.Cluster) {
	harness.RequirePrograms(t, "deno")
	h := joinHost(t, cluster, "rustls", "dc1")
	h.configureAgent(formatService("rustls", "a", "127.0.0.1:443"))
	h.startReadyAgent()
	waitForAddresses(t, "rustls.svc", "127.0.0.1")
	harness.WriteFile(t, h.getPath("rustls.js"), harness.ReadFile(t, "testdata/rustls.js"))
	h.runScript("DENO_NO_UPDATE_CHECK=1 deno run --allow-read --allow-net rustls.js rustls-tls rustls.svc."+devcluster.Domain).Expect(0, "verified")
}
