package test

import (
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/miekg/dns"

	"github.com/lomafreight/septet/internal/agent"
	"github.com/lomafreight/septet/internal/agent/credentials"
	"github.com/lomafreight/septet/internal/cli/devcluster"
	"github.com/lomafreight/septet/test/harness"
)

func appendToHostConfig(t *testing.T, cluster *harness.Cluster, text string) {
	harness.WriteFile(t, cluster.HostConfigPath(), harness.ReadFile(t, cluster.HostConfigPath())+"\n"+text)
}

func fetchURL(url string) (statusCode int, body []byte, err error) {
	response, err := http.Get(url)
	if err != nil {
		return 0, nil, err
	}
	defer response.Body.Close()
	body, err = io.ReadAll(response.Body)
	return response.StatusCode, body, err
}

// waitForAgent waits until the agent reports problem, or no problem at all if that is empty.
func waitForAgent(t *testing.T, cluster *harness.Cluster, problem string) (status agent.Status) {
	t.Helper()
	harness.WaitUntil(t, fmt.Sprintf("the agent reports %q", problem), func() error {
		statusCode, body, err := fetchURL(cluster.AgentStatusURL() + "/readyz")
		if err != nil {
			return err
		}
		status = agent.Status{}
		harness.Check(t, json.Unmarshal(body, &status))
		if status.Ready != (statusCode == http.StatusOK) {
			t.Fatalf("the agent answered %d with %s", statusCode, body)
		}
		if status.Ready != (problem == "") || !strings.Contains(strings.Join(status.Problems, "\n"), problem) {
			return errors.New(string(body))
		}
		return nil
	})
	return status
}

func TestAgentFollowsHealthChecksAndRevocation(t *testing.T) {
	t.Parallel()
	// The CRL is fetched ten times per lifetime.
	cluster := harness.StartCluster(t, devcluster.Options{CertificateLifetime: time.Minute})
	var isHealthy atomic.Bool
	workload := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		if !isHealthy.Load() {
			response.WriteHeader(http.StatusInternalServerError)
		}
	}))
	defer workload.Close()
	directory := t.TempDir()
	appendToHostConfig(t, cluster, strings.NewReplacer(
		"/etc/billing/tls", directory, `"billing"`, strconv.Quote(strconv.Itoa(os.Getgid())), "http://127.0.0.1:8080", workload.URL,
		`"nginx", "-s", "reload"`, `"cp", "cert.pem", "reloaded.pem"`,
	).Replace(harness.LoadManual(t, "../docs/agent.md").GetBlock("services"))+"interval = '100ms'\n")
	cluster.StartReadyAgent()

	// An unhealthy instance has a certificate and no endpoint.
	cluster.RunSeptet("cert", "verify", directory).Expect(0, "billing-api")
	cluster.RunSeptet("name", "lookup", "billing-api").Expect(exitNotFound)
	if info, err := os.Stat(filepath.Join(directory, "key.pem")); err != nil || info.Mode() != 0o640 {
		t.Errorf("key.pem is %v, %v, expected mode 0640", info, err)
	}
	for _, expectedCount := range []int{1, 0, 1} {
		isHealthy.Store(expectedCount > 0)
		harness.WaitUntil(t, "the service has "+strconv.Itoa(expectedCount)+" SRV records", func() error {
			response, err := cluster.QueryDNS("billing-api.svc", dns.TypeSRV)
			if err == nil && (response.Rcode != dns.RcodeSuccess || len(response.Answer) != expectedCount) {
				err = errors.New(response.String())
			}
			return err
		})
	}

	// A revoked certificate is replaced if its instance is kept.
	revoked := harness.ReadFile(t, filepath.Join(directory, "cert.pem"))
	cluster.RunSeptet("cert", "revoke", directory, "--keep-instance").Expect(0)
	harness.WaitUntil(t, "the workload is reloaded with a new certificate", func() error {
		if harness.ReadFile(t, filepath.Join(directory, "reloaded.pem")) == revoked {
			return errors.New("it has the revoked certificate")
		}
		return nil
	})
	cluster.WaitForDNS("billing-api.svc", dns.RcodeSuccess)
	waitForAgent(t, cluster, "")

	_, metrics, err := fetchURL(cluster.AgentStatusURL() + "/metrics")
	harness.Check(t, err)
	for _, name := range regexp.MustCompile(`septet_agent_\w+`).FindAllString(harness.ReadFile(t, "../docs/agent.md"), -1) {
		if !strings.Contains(string(metrics), "# TYPE "+name+" ") {
			t.Errorf("the agent does not export the documented metric %s", name)
		}
	}

	cluster.RunSeptet("instance", "revoke", "billing-api", "--instance", "b1").Expect(0)
	cluster.WaitForDNS("billing-api.svc", dns.RcodeNameError)
	waitForAgent(t, cluster, "is revoked")
}

func TestAgentRestartKeepsCertificateAndEndpoint(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{})
	process := cluster.StartReadyAgent()
	before := waitForAgent(t, cluster, "").Instances[0].Index
	cluster.RunSeptet("agent").Expect(exitFailure, "another agent")
	harness.Check(t, process.Stop())
	cluster.RunSeptet("name", "lookup", "hello").Expect(0)
	cluster.StartReadyAgent()
	if after := waitForAgent(t, cluster, "").Instances[0].Index; after != before {
		t.Errorf("a restart replaced the certificate at index %d with that at %d", before, after)
	}

	cluster.Agent().Kill()
	harness.WriteFile(t, cluster.Path("hello", "key.pem"), "truncated")
	cluster.StartReadyAgent()
	cluster.RunSeptet("cert", "verify", cluster.Path("hello")).Expect(0)
}

func TestAgentRenewsAndOutlastsExpiry(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{CertificateLifetime: 10 * time.Second})
	cluster.StartReadyAgent()
	serials := map[string]bool{}
	harness.WaitUntil(t, "the certificate is renewed twice", func() error {
		generation := credentials.ResolveGeneration(cluster.Path("hello"))
		pair, err := tls.LoadX509KeyPair(filepath.Join(generation, "cert.pem"), filepath.Join(generation, "key.pem"))
		harness.Check(t, err)
		serials[pair.Leaf.SerialNumber.String()] = true
		if len(serials) < 3 {
			return fmt.Errorf("saw %d certificates", len(serials))
		}
		return nil
	})

	// Every certificate expires, the replicas' too, and the agent says so, also after its own restart.
	cluster.KillReplicas()
	waitForAgent(t, cluster, "lookups are refused")
	waitForAgent(t, cluster, "expired")
	cluster.Agent().Kill()
	_, err := cluster.StartAgent()
	harness.Check(t, err)
	waitForAgent(t, cluster, "expired")
	time.Sleep(cluster.CertificateLifetime / 2)

	cluster.StartReplicas()
	waitForAgent(t, cluster, "")
	cluster.WaitForDNS("hello.svc", dns.RcodeSuccess)

	// A dead host's lease lapses, and the endpoint returns with the agent.
	cluster.Agent().Kill()
	harness.WaitUntil(t, "the lease lapses", func() error { return cluster.RunSeptet("name", "lookup", "hello").Match(exitNotFound) })
	cluster.StartReadyAgent()
}
