//go:build linux

package workloads

import (
	"bytes"
	"crypto/tls"
	"encoding/base64"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/cli/devcluster"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/test/harness"
)

// longService has a DNS name of 72 characters, which does not fit in a common name.
var longService = strings.Repeat("wiki", 13)

// An acmeHost is the manual's ACME example, with an instance ID and a port of its own.
type acmeHost struct {
	*host
	instance schema.InstanceName
	// serverPort is that of the manual's Caddy site.
	serverPort   string
	replacements []string
}

func testACME(t *testing.T, cluster *harness.Cluster) {
	var group sync.WaitGroup
	for i, client := range []struct {
		name, program, service string
		usesTLS                bool
		test                   func(*testing.T, *acmeHost)
	}{
		{"Lego", "lego", "wiki", true, testLego},
		{"LegoWithLongName", "lego", longService, true, testLego},
		{"Certbot", "certbot", "wiki", true, testCertbot},
		{"Caddy", "caddy", "wiki", true, testCaddy},
		{"CaddyWithLongName", "caddy", longService, true, testCaddy},
		{"CertbotWithoutTLS", "certbot", "wiki", false, testCertbot},
		{"LegoWithAlias", "lego", "wiki", true, testLego},
		{"CaddyWithAlias", "caddy", "wiki", true, testCaddy},
	} {
		group.Go(func() {
			t.Run(client.name, func(t *testing.T) {
				harness.RequirePrograms(t, client.program, "openssl", "curl")
				h := joinACMEHost(t, cluster, client.service, strings.ToLower(client.name), i)
				if !client.usesTLS {
					h.replacements = append(h.replacements, "acme_certificate", "# acme_certificate",
						`acme_listen = "`+manualAddress, `acme_listen = "127.0.0.1`, "https://web-17.acme.svc."+devcluster.Domain, "http://127.0.0.1")
				}
				if strings.HasSuffix(client.name, "WithAlias") {
					h.replacements = append([]string{"wiki.svc.", "pages.", "[service.acme]", "aliases = ['pages']\naddress = '" + manualAddress + ":443'\n[service.acme]"}, h.replacements...)
				}
				h.startACMEServer()
				client.test(t, h)
				h.checkKeyIsNotLogged()
			})
		})
	}
	group.Wait()
}

// joinACMEHost takes an index that no other host of cluster has.
func joinACMEHost(t *testing.T, cluster *harness.Cluster, service, name string, index int) *acmeHost {
	h := &acmeHost{host: joinManualHost(t, cluster, name), instance: schema.InstanceName{Service: service, Instance: name}, serverPort: fmt.Sprint(9443 + index)}
	h.replacements = []string{"web-17", name, "w1", name, "wiki", service, "7755", fmt.Sprint(7755 + index), "9443", h.serverPort}
	return h
}

func (h *acmeHost) startACMEServer() {
	h.runScript(h.getBlock("acme-key")).Expect(0)
	h.configureAgent(h.getBlock("acme-config"))
	h.startReadyAgent()
	waitForAddresses(h.t, h.instance.Instance+".acme.svc", manualAddress)
}

func TestACMECertificateHasTheLifetimeOfItsInstance(t *testing.T) {
	harness.RequirePrograms(t, "lego", "openssl")
	cluster, _ := startCluster(t, time.Hour)
	cluster.RunSeptet("apply", harness.WriteFile(t, cluster.Path("groups.toml"), getManualBlock(t, "grant")), "--timeout", harness.Timeout.String()).Expect(0)
	h := joinACMEHost(t, cluster, "wiki", "short", 0)
	h.replacements = append(h.replacements, "[service.acme]", "lifetime = '10m'\n[service.acme]")
	h.startACMEServer()
	h.runClient(h.getBlock("lego")).Expect(0)
	prefix := h.getPath("lego/certificates/" + h.getDNSName())
	pair, err := tls.LoadX509KeyPair(prefix+".crt", prefix+".key")
	harness.Check(t, err)
	if lifetime := pair.Leaf.NotAfter.Sub(pair.Leaf.NotBefore); lifetime != 10*time.Minute {
		t.Errorf("the certificate lasts %v, expected 10m", lifetime)
	}
}

func (h *acmeHost) getBlock(name string) string { return getManualBlock(h.t, name, h.replacements...) }

func (h *acmeHost) getDNSName() string {
	return strings.NewReplacer(h.replacements...).Replace(schema.ServiceDNSName(devcluster.Domain, "wiki"))
}

func (h *acmeHost) runClient(script string) harness.Result {
	return h.runScript(h.getBlock("acme-environment") + script)
}

// checkRenewals runs renew before and after a restart of the agent, and verifies each result.
func (h *acmeHost) checkRenewals(renew, certificatePath, keyPath string) {
	serials := serialSet{}
	checkFiles := func() {
		h.runScript("openssl verify -x509_strict -CAfile root.pem -verify_hostname "+h.getDNSName()+" "+certificatePath).Expect(0, "OK")
		pair, err := tls.LoadX509KeyPair(h.getPath(certificatePath), h.getPath(keyPath))
		harness.Check(h.t, err)
		harness.Check(h.t, serials.addCertificate(pair.Leaf, len(serials)+1))
	}
	checkFiles()
	h.runClient(renew).Expect(0)
	checkFiles()
	h.agent.Kill()
	h.startReadyAgent()
	h.runClient(renew).Expect(0)
	checkFiles()
}

// checkKeyIsNotLogged looks for the binding key in the cluster's log and in the agent's.
func (h *acmeHost) checkKeyIsNotLogged() {
	encoded := strings.TrimSpace(harness.ReadFile(h.t, h.getPath(h.instance.Service+".key")))
	key, err := base64.RawURLEncoding.DecodeString(encoded)
	harness.Check(h.t, err)
	_, records := h.cluster.ReadLog(1, h.cluster.GetStatus().Size)
	for _, record := range append(records, []byte(harness.ReadFile(h.t, h.agent.LogPath))) {
		if bytes.Contains(record, key) || bytes.Contains(record, []byte(encoded)) {
			h.t.Errorf("the binding key is in %q", record)
		}
	}
}

func testLego(_ *testing.T, h *acmeHost) {
	run := h.getBlock("lego")
	h.runClient("ACME_KEY=$(openssl rand -hex 32)\n"+run).Expect(1, "external account binding")
	h.runClient(strings.Replace(run, "--domains ", "--domains billing", 1)).Expect(1, "rejectedIdentifier")
	h.runClient(run).Expect(0)
	renew := strings.Replace(run, " run\n", " renew --no-random-sleep\n", 1)
	prefix := "lego/certificates/" + h.getDNSName()
	h.checkRenewals(renew, prefix+".crt", prefix+".key")

	h.runAsAdmin("instance", "revoke", h.instance.Service, "--instance", h.instance.Instance).Expect(0)
	h.runClient(renew).Expect(1, "unauthorized", "is revoked")
}

func testCertbot(_ *testing.T, h *acmeHost) {
	const directories, live = " --config-dir certbot --work-dir certbot --logs-dir certbot", "certbot/live/wiki.svc." + devcluster.Domain
	h.runClient(strings.TrimSpace(h.getBlock("certbot")) + directories).Expect(0)
	h.checkRenewals("REQUESTS_CA_BUNDLE=root.pem certbot renew --no-random-sleep-on-renew"+directories, live+"/cert.pem", live+"/privkey.pem")
}

func testCaddy(t *testing.T, h *acmeHost) {
	serverName, address := h.getDNSName(), "127.0.0.1:"+h.serverPort
	// By default Caddy looks for due renewals every 10 minutes.
	const options = "{\n\trenew_interval 1s\n\tadmin off\n\tocsp_stapling off\n\tauto_https disable_redirects\n\tskip_install_trust\n"
	harness.WriteFile(t, h.getPath("Caddyfile"), strings.Replace(h.getBlock("caddy"), "{\n", options, 1))
	h.startScript("caddy", h.getBlock("acme-environment")+"exec caddy run --config Caddyfile")
	serials := serialSet{}
	waitForCertificates := func(expectedCount int) {
		harness.WaitUntil(t, "Caddy presents a new certificate", func() error {
			served, err := getServerCertificate(address, serverName)
			if err != nil {
				return err
			}
			return serials.addCertificate(served, expectedCount)
		})
		h.runScript("curl -fsS --cacert root.pem --connect-to ::"+address+" https://"+serverName).Expect(0, "wiki")
	}
	waitForCertificates(1)
	h.agent.Kill()
	h.startReadyAgent()
	waitForCertificates(len(serials) + 1)
}
