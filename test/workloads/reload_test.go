//go:build linux

package workloads

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"encoding/base64"
	"fmt"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/miekg/dns"
	"github.com/spiffe/go-spiffe/v2/proto/spiffe/workload"
	"golang.org/x/crypto/acme"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/lomafreight/septet/internal/cli/devcluster"
	"github.com/lomafreight/septet/test/harness"
)

// reloadServiceFile replaces the host's one service file, sends SIGHUP and waits for expectedMessage in the agent's log.
func (h *host) reloadServiceFile(content, expectedMessage string) {
	h.t.Helper()
	harness.WriteFile(h.t, h.getPath("services.d", "a.toml"), strings.ReplaceAll(content, "directory = '", "directory = '../"))
	logOffset := len(harness.ReadFile(h.t, h.agent.LogPath))
	harness.Check(h.t, syscall.Kill(h.agent.PID(), syscall.SIGHUP))
	harness.WaitUntil(h.t, "the agent logs "+expectedMessage, func() error {
		if log := harness.ReadFile(h.t, h.agent.LogPath)[logOffset:]; !strings.Contains(log, expectedMessage) {
			return fmt.Errorf("it has logged %q", log)
		}
		return nil
	})
}

// startDNSQueries fails the test if the server at address leaves a query unanswered before the test ends.
func startDNSQueries(t *testing.T, address, name string) {
	var isStopped atomic.Bool
	var queries sync.WaitGroup
	queries.Go(func() {
		for ; !isStopped.Load(); time.Sleep(2 * time.Millisecond) {
			_, _, err := (&dns.Client{Timeout: harness.Timeout}).Exchange(new(dns.Msg).SetQuestion(name, dns.TypeA), address)
			if err != nil {
				t.Errorf("DNS query failed: %v", err)
				return
			}
		}
	})
	t.Cleanup(func() {
		isStopped.Store(true)
		queries.Wait()
	})
}

func testAgentReloadsServices(t *testing.T, cluster *harness.Cluster) {
	const dnsAddress, acmeAddress, reloaded, refused = "127.0.0.1:6153", "127.0.0.1:6154", "configuration reloaded", "keeping the previous configuration"
	h := joinHost(t, cluster, "reload", "dc1")
	settings := fmt.Sprintf("dns_listen = %q\nacme_listen = %q\nworkload_socket = 'workload.sock'\nservice_directory = 'services.d'\n", dnsAddress, acmeAddress)
	h.configureAgent(settings)
	h.runScript("mkdir services.d; echo invalid | tee services.d/.a.toml services.d/a.toml~").Expect(0)
	h.startReadyAgent()
	h.runScript("dig -p 6153 @127.0.0.1 SOA " + devcluster.Domain).Expect(0)
	startDNSQueries(t, dnsAddress, "added.svc."+devcluster.Domain+".")

	selector := fmt.Sprintf("workload.user = '%d'\n", os.Geteuid())
	h.reloadServiceFile(formatService("added", "a", "192.0.2.1:443")+selector+"files.extra = ['combined.pem']\n", reloaded)
	h.waitForAgent("")
	waitForAddresses(t, "added.svc", "192.0.2.1")
	h.runScript("stat -L -c %a added-tls/combined.pem").Expect(0, "600")
	connection, err := grpc.NewClient("unix://"+h.getPath("workload.sock"), grpc.WithTransportCredentials(insecure.NewCredentials()))
	harness.Check(t, err)
	defer connection.Close()
	ctx := metadata.AppendToOutgoingContext(harness.NewContext(t), "workload.spiffe.io", "true")
	stream, err := workload.NewSpiffeWorkloadAPIClient(connection).FetchX509SVID(ctx, &workload.X509SVIDRequest{})
	harness.Check(t, err)
	_, err = stream.Recv()
	harness.Check(t, err)

	// A changed instance moves, and its open stream ends with the caller's authorization.
	moved := formatService("added", "a", "192.0.2.2:443")
	h.reloadServiceFile(moved, reloaded)
	waitForAddresses(t, "added.svc", "192.0.2.2")
	for err == nil {
		_, err = stream.Recv()
	}
	if status.Code(err) != codes.PermissionDenied {
		t.Errorf("the stream ended with %v, expected PermissionDenied", err)
	}
	harness.WaitUntil(t, "the extra file is removed", func() error { return h.runScript("test ! -L added-tls/combined.pem").Match(0) })

	for content, expectedProblem := range map[string]string{
		"[[service]]\nnmae = 'added'\n": `a.toml:2: unknown key`,
		"":                              "the file is empty",
		moved + moved:                   "configured twice",
		moved + "files.owner = 'no-such-account'\n": "no-such-account",
	} {
		h.reloadServiceFile(content, refused)
		h.waitForAgent(expectedProblem)
		h.runScript("septet config check").Expect(2, expectedProblem)
	}
	h.configureAgent(settings + "stale_zone = true\n")
	h.reloadServiceFile("# no service\n", refused)
	h.waitForAgent("needs a restart")
	serials := serialSet{}
	harness.WaitUntil(t, "the previous configuration is renewed", func() error { return serials.addCertificate(h.loadCertificate("added"), 2) })
	waitForAddresses(t, "added.svc", "192.0.2.2")

	// The directory passes to another instance. The endpoint is deregistered, and does not merely lapse.
	h.configureAgent(settings)
	bindingKey := []byte(rand.Text() + rand.Text())
	harness.WriteFile(t, h.getPath("services.d", "binding.key"), base64.RawURLEncoding.EncodeToString(bindingKey))
	successor := "[[service]]\nname = 'successor'\ninstance = 'a'\nfiles.directory = 'added-tls'\n"
	h.reloadServiceFile(successor+"acme.key_file = 'binding.key'\n", "instance released")
	if log := harness.ReadFile(t, h.agent.LogPath); !strings.Contains(log, `"endpoint withdrawn" instance=added/a`) {
		t.Errorf("the agent has not withdrawn the endpoint before its release; it has logged %q", log)
	}
	h.cluster.RunSeptet("instance", "list", "--service", "added", "--json").Expect(0, `"instances":[]`)
	waitForAddresses(t, "added.svc")
	h.waitForAgent("")
	harness.Check(t, h.loadCertificate("added").VerifyHostname("successor.svc."+devcluster.Domain))

	registerAccount := func() error {
		key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
		harness.Check(t, err)
		account := &acme.Account{ExternalAccountBinding: &acme.ExternalAccountBinding{KID: "a.successor", Key: bindingKey}}
		_, err = (&acme.Client{Key: key, DirectoryURL: "http://" + acmeAddress + "/directory"}).Register(harness.NewContext(t), account, acme.AcceptTOS)
		return err
	}
	harness.WaitUntil(t, "the new binding key is accepted", registerAccount)
	h.reloadServiceFile(successor, reloaded)
	harness.WaitUntil(t, "the removed binding key is refused", func() error {
		err := registerAccount()
		if err == nil || !strings.Contains(err.Error(), "unauthorized") {
			return fmt.Errorf("registration returned %w", err)
		}
		return nil
	})
}
