//go:build linux

package workloads

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/spiffe/go-spiffe/v2/spiffetls/tlsconfig"
	"github.com/spiffe/go-spiffe/v2/workloadapi"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/cli/devcluster"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/test/harness"
)

const secondRootName = "Septet root 1 "

// runRootsBlock runs a block of docs/roots.md in the host's directory, with the admins' keys.
func (h *host) runRootsBlock(name string, replacements ...string) harness.Result {
	block := strings.NewReplacer(replacements...).Replace(harness.ReadManualBlock(h.t, "../../docs/roots.md", name))
	prologue := fmt.Sprintf("septet() { command septet \"$@\" --timeout %v; }\n", harness.Timeout)
	for _, variable := range h.cluster.Environment() {
		prologue += "export " + devcluster.QuoteForShell(variable) + "\n"
	}
	return h.runScript(prologue + block)
}

// startNginxHost returns a host that runs the manual's nginx, and has the files of the services frontend and rustls.
func startNginxHost(t *testing.T, cluster *harness.Cluster) *host {
	h := joinHost(t, cluster, "nginx", "dc1")
	h.configureAgent(getManualBlock(t, "files-config") + getManualBlock(t, "frontend-config") + formatService("rustls", "a", "127.0.0.1:443"))
	h.startAgent()
	h.waitForAgent("reload command") // It fails until nginx has started.
	harness.WriteFile(t, h.getPath("nginx.conf"), fmt.Sprintf(nginxConfig, getManualBlock(t, "nginx")))
	h.startScript("nginx", `exec nginx -e stderr -p "$PWD" -c "$PWD/nginx.conf"`)
	h.waitForScript(getManualBlock(t, "curl"), 0, "hello")
	h.waitForAgent("")
	return h
}

func (h *host) waitForScript(script string, exitCode int, fragments ...string) {
	h.t.Helper()
	harness.WaitUntil(h.t, "a script has the expected result", func() error { return h.runScript(script).Match(exitCode, fragments...) })
}

// startHandshakes makes mutual TLS requests until the result is called. All must succeed, the last under root 1.
func startHandshakes(t *testing.T, name string, serverConfig, clientConfig *tls.Config) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	address, results, count := serveGreeting(t, serverConfig), make(chan error, 1), 0
	go func() {
		var served *x509.Certificate
		var err error
		for ; err == nil && ctx.Err() == nil; count++ {
			served, err = fetchGreeting(&http.Transport{TLSClientConfig: clientConfig}, address)
			time.Sleep(20 * time.Millisecond)
		}
		if err == nil && !strings.HasPrefix(served.Issuer.CommonName, secondRootName) {
			err = errors.New("the last issuer is " + served.Issuer.CommonName)
		}
		results <- err
	}()
	return func() {
		cancel()
		err := <-results
		t.Logf("%s: %d handshakes", name, count)
		harness.Check(t, err)
	}
}

func startGoHandshakes(t *testing.T, cluster *harness.Cluster) (stop func()) {
	startIdentity := func(service string) *client.Identity {
		identity, err := cluster.OpenClient().NewIdentity(client.IdentityConfig{Name: schema.InstanceName{Service: service, Instance: "go"}})
		harness.Check(t, err)
		_, err = identity.WaitForCredential(harness.NewContext(t))
		harness.Check(t, err)
		return identity
	}
	return startHandshakes(t, "Go client", startIdentity("quotes").ServerTLSConfig("portal"), startIdentity("portal").ClientTLSConfig("quotes"))
}

func startSPIFFEHandshakes(t *testing.T, cluster *harness.Cluster) (stop func()) {
	openSource := func(name string) *workloadapi.X509Source {
		_, socketURL := startWorkloadHost(t, cluster, name, os.Geteuid())
		source, err := workloadapi.NewX509Source(harness.NewContext(t), workloadapi.WithClientOptions(workloadapi.WithAddr(socketURL)))
		harness.Check(t, err)
		t.Cleanup(func() { source.Close() })
		return source
	}
	server, caller, authorizer := openSource("server"), openSource("caller"), tlsconfig.AuthorizeAny()
	return startHandshakes(t, "go-spiffe", tlsconfig.MTLSServerConfig(server, server, authorizer), tlsconfig.MTLSClientConfig(caller, caller, authorizer))
}

// The members r6 and r7 are down, since a replacement needs no ceremony.
func TestReplacedRootEndsEveryEarlierCertificate(t *testing.T) {
	harness.RequirePrograms(t, "nginx", "curl", "openssl")
	cluster, _ := startClusterWithOptions(t, devcluster.Options{})
	h := startNginxHost(t, cluster)
	h.runScript("mkdir earlier; cp -L frontend-tls/cert.pem frontend-tls/key.pem earlier").Expect(0)
	cluster.RunSeptet("cert", "revoke", cluster.IssueCertificate("billing", "revoked")).Expect(0)
	const listScript = "openssl crl -in shop-tls/crl.pem -noout -text"
	h.waitForScript(listScript, 0, "Serial Number")
	cluster.KillReplicas(6, 7)

	h.runRootsBlock("replace").Expect(0)
	h.waitForScript(listScript, 0, secondRootName, "No Revoked Certificates")
	h.waitForScript("openssl x509 -in frontend-tls/cert.pem -noout -issuer", 0, secondRootName)
	h.waitForScript(getManualBlock(t, "curl"), 0, "hello")
	h.runScript("openssl verify -CAfile shop-tls/bundle.pem earlier/cert.pem").Expect(2, "unable to get local issuer")
	cluster.StartReplicas(6, 7)
	cluster.KillReplicas(1, 2)
	harness.WaitUntil(t, "the returned members sign under the new root", func() error {
		return cluster.RunSeptet("cert", "issue", "billing", "--instance", "later", "--out", t.TempDir()).Match(0)
	})
}

func TestRoots(t *testing.T) {
	harness.RequirePrograms(t, "nginx", "curl", "openssl", "deno", "lego")
	cluster, _ := startClusterWithOptions(t, devcluster.Options{CertificateLifetime: 20 * time.Second, StateVersion: 1})
	cluster.RunSeptet("root", "rotate").Expect(exitRejected, "needs state version 2")
	harness.WaitUntil(t, "the version is raised", func() error { return cluster.RunSeptet("parameters", "set", "--state-version", "5").Match(0) })
	h := startNginxHost(t, cluster)
	harness.WriteFile(t, h.getPath("rustls.js"), harness.ReadFile(t, "testdata/rustls.js"))
	const rustlsScript = "DENO_NO_UPDATE_CHECK=1 deno run --allow-read --allow-net rustls.js rustls-tls rustls.svc." + devcluster.Domain
	h.waitForScript(rustlsScript, 1, "NameConstraintViolation")

	stopped := joinHost(t, cluster, "stopped", "dc1")
	stopped.configureAgent(formatService("frontend", "stopped", ""))
	stopped.startReadyAgent()
	stopped.agent.Kill()
	earlyDirectory := cluster.IssueCertificate("early", "a")
	load, stopGo, stopSPIFFE := cluster.StartPacedLoad(200*time.Millisecond), startGoHandshakes(t, cluster), startSPIFFEHandshakes(t, cluster)
	curl := h.startScript("curl", "until [ -e stop ]; do\n"+getManualBlock(t, "curl")+"sleep 0.1; done")

	h.runRootsBlock("rotate").Expect(0)
	h.waitForScript("septet root list", 0, "pending", "root 1 activates in")
	testMigration(h)
	h.waitForScript("septet root list", 0, "retired")
	h.waitForScript("grep -c BEGIN shop-tls/bundle.pem shop-tls/crl.pem", 0, "bundle.pem:1", "crl.pem:1")
	load.WaitForProgress(4)
	stopGo()
	stopSPIFFE()
	harness.WriteFile(t, h.getPath("stop"), "")
	harness.Check(t, curl.Wait())
	t.Logf("curl and nginx: %d handshakes; %d further certificates", strings.Count(harness.ReadFile(t, curl.LogPath), "hello"), len(load.Stop()))

	h.runScript(rustlsScript).Expect(0, "verified")
	stopped.startReadyAgent()
	stopped.runScript(getManualBlock(t, "curl")+"septet cert verify frontend-tls").Expect(0, "hello", "verified")
	h.runSeptet("cert", "verify", earlyDirectory, "--allow-expired").Expect(0, "the receipt holds")
	testSubjectAndDistributionPoint(h)
	acmeClient := startLegoHost(t, cluster)
	acmeClient.orderUnderRoot(secondRootName)
	h.runSeptet("audit", "--once", "--dir", t.TempDir(), "--log", cluster.LogURL(1)).Expect(0, "entries 0 to")
	h.runSeptet("log", "mirror", t.TempDir(), "--log", cluster.LogURL(2)).Expect(0, "entries 0 to")
	testImmediateRotation(h, acmeClient)
}

// testMigration follows the guide with a client of another CA.
func testMigration(h *host) {
	const clientName = "frontend.svc." + devcluster.Domain
	const curl = "curl -fsS --cacert both-roots.pem --cert " + clientName + ".pem --key " + clientName + ".key https://shop.svc." + devcluster.Domain + ":8443/"
	functions := harness.ReadFile(h.t, "testdata/legacy-ca.sh")
	h.runScript(functions + "create_ca " + clientName).Expect(0)
	h.runRootsBlock("add", "legacy-root.crl", "legacy-issuing.crl").Expect(2, "CRL is not signed by")
	h.runRootsBlock("add", "legacy-root.pem", clientName+".pem").Expect(2, "is not that of a CA")
	h.runScript(`sed -i 's/$/\r/; 1i comment' legacy-root.pem; openssl crl -in legacy-root.crl -outform DER -out der; mv der legacy-root.crl`).Expect(0)
	h.runRootsBlock("add").Expect(0)
	h.runRootsBlock("export").Expect(0)
	h.waitForScript(curl, 0, "hello")

	h.runScript("cp legacy-issuing.crl earlier.crl").Expect(0)
	h.runScript(functions + "run_ca legacy-issuing -revoke " + clientName + ".pem; issue_crl legacy-issuing").Expect(0)
	h.runRootsBlock("add").Expect(0)
	h.waitForScript(curl+" || cat nginx.log", 0, "400", "certificate revoked")
	h.runRootsBlock("add", "legacy-issuing.crl", "earlier.crl").Expect(2, "--crl is older")

	h.runScript(functions+"issue_certificate "+clientName+" ec:p256.pem false legacy-issuing\n"+curl).Expect(0, "hello")
	h.runRootsBlock("remove").Expect(0)
	h.waitForScript(curl, 22, "400")
}

func testSubjectAndDistributionPoint(h *host) {
	h.runAsAdmin("group", "set", "orders", "--service", "orders", "--organization", "Loma Freight", "--organizational-unit", "Orders").Expect(0)
	h.runRootsBlock("distribution-point", "http://septet.example.com", h.cluster.LogURL(3)).Expect(0)
	member := joinGroup(h.t, h.cluster, "orders", "orders", "dc1")
	member.runScript("septet cert issue orders --instance a --out a; openssl x509 -in a/cert.pem -noout -subject -nameopt RFC2253 -ext crlDistributionPoints").
		Expect(0, "CN=orders.svc."+devcluster.Domain+",OU=Orders,O=Loma Freight", "/crl/1.crl")
	const verifyScript = "openssl verify -x509_strict -crl_download -crl_check -CAfile a/bundle.pem a/cert.pem"
	member.runScript(verifyScript).Expect(0, "OK")
	h.runAsAdmin("cert", "revoke", member.getPath("a")).Expect(0)
	member.waitForScript(verifyScript, 2, "certificate revoked")
}

func startLegoHost(t *testing.T, cluster *harness.Cluster) *acmeHost {
	h := &acmeHost{host: joinHost(t, cluster, "web-17", "dc1"), instance: schema.InstanceName{Service: "wiki"}}
	h.runScript(h.getBlock("acme-key")).Expect(0)
	h.configureAgent(h.getBlock("acme-config"))
	h.startReadyAgent()
	waitForAddresses(t, "web-17.acme.svc", manualAddress)
	return h
}

func (h *acmeHost) orderUnderRoot(rootName string) {
	h.runClient(h.getBlock("lego")).Expect(0)
	h.runScript("openssl verify -x509_strict -show_chain -CAfile root.pem lego/certificates/"+h.getDNSName()+".crt").Expect(0, "OK", rootName)
}

// testImmediateRotation replaces root 1 without waiting, as after a compromise.
func testImmediateRotation(h *host, acmeClient *acmeHost) {
	h.runAsAdmin("root", "rotate", "--delay", "14d").Expect(0)
	h.waitForScript("septet root list", 0, "root 2 activates in 33")
	directory := h.cluster.IssueCertificate("late", "a")
	acmeClient.orderUnderRoot(secondRootName)
	h.runAsAdmin("root", "activate", "2").Expect(0)
	acmeClient.orderUnderRoot("Septet root 2 ")
	h.runAsAdmin("root", "retire", "1").Expect(0)
	h.runSeptet("cert", "verify", directory).Expect(1, "root is retired")
	h.waitForScript("openssl x509 -in shop-tls/cert.pem -noout -issuer\n"+getManualBlock(h.t, "curl"), 0, "Septet root 2 ", "hello")
	h.waitForScript("septet status", 0)
}
