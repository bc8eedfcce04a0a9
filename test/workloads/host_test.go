//go:build linux

package workloads

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/lomafreight/septet/internal/agent"
	"github.com/lomafreight/septet/internal/agent/credentials"
	"github.com/lomafreight/septet/internal/cli/devcluster"
	"github.com/lomafreight/septet/test/harness"
)

// A host is an enrolled machine with its own directory and agent.
type host struct {
	t             *testing.T
	cluster       *harness.Cluster
	directory     string
	statusAddress string
	// baseConfig is what `septet host join` wrote, up to the table [agent].
	baseConfig string
	agent      *devcluster.Process
}

var hostCount atomic.Int32

func joinHost(t *testing.T, cluster *harness.Cluster, name, datacenter string) *host {
	return joinGroup(t, cluster, devcluster.HostGroup, name, datacenter)
}

// joinManualHost returns a host that has only the manual's grant.
func joinManualHost(t *testing.T, cluster *harness.Cluster, name string) *host {
	return joinGroup(t, cluster, "web", name, "dc1")
}

func joinGroup(t *testing.T, cluster *harness.Cluster, group, name, datacenter string) *host {
	// The path of t.TempDir is too long for a Unix socket.
	h := &host{t: t, cluster: cluster.ForTest(t), directory: cluster.Path(name), statusAddress: fmt.Sprintf("127.0.0.1:%d", 5000+hostCount.Add(1))}
	tokenPath := filepath.Join(t.TempDir(), "join.token")
	h.runAsAdmin("token", "create", group, "--out", tokenPath).Expect(0)
	h.runSeptet("host", "join", "--token", tokenPath, "--name", name, "--datacenter", datacenter).Expect(0)
	h.baseConfig, _, _ = strings.Cut(harness.ReadFile(t, h.getPath("septet.toml")), "[agent]")
	return h
}

func (h *host) getPath(elements ...string) string {
	return filepath.Join(h.directory, filepath.Join(elements...))
}

// runAsAdmin runs a septet command with the admins' keys.
func (h *host) runAsAdmin(arguments ...string) harness.Result {
	return h.cluster.RunSeptet(append(arguments, "--timeout", harness.Timeout.String())...)
}

// runSeptet runs a septet command with the host's configuration.
func (h *host) runSeptet(arguments ...string) harness.Result {
	return h.runAsAdmin(append(arguments, "--config", h.getPath("septet.toml"))...)
}

// buildNiceArguments returns the arguments with which nice runs script in the host's directory,
// which also replaces the directories that programs use by default. The lower priority keeps the
// clients from starving the replicas, with which only a test shares its cores.
func (h *host) buildNiceArguments(script string) []string {
	const prologue = `cd "$1"; PATH="$2:$PATH"; export HOME="$1" XDG_CONFIG_HOME="$1/config" XDG_DATA_HOME="$1/data" SEPTET_CONFIG="$1/septet.toml"`
	return []string{"sh", "-ec", prologue + "\n" + script, "sh", h.directory, filepath.Dir(h.cluster.Executable)}
}

func (h *host) runScript(script string) harness.Result {
	return harness.RunCommand(h.t, exec.CommandContext(harness.NewContext(h.t), "nice", h.buildNiceArguments(script)...))
}

// startScript starts a script that ends in exec, and stops the process when the test ends.
func (h *host) startScript(name, script string) *devcluster.Process {
	return harness.StartProcess(h.t, h.getPath(name+".log"), "nice", h.buildNiceArguments(script)...)
}

// configureAgent replaces the agent's settings and services. DNS is off unless text enables it.
func (h *host) configureAgent(text string) {
	settings := fmt.Sprintf("[agent]\nstatus_listen = %q\n", h.statusAddress)
	if !strings.Contains(text, "dns_listen") {
		settings += "dns_listen = ''\n"
	}
	harness.WriteFile(h.t, h.getPath("septet.toml"), h.baseConfig+settings+strings.TrimPrefix(text, "[agent]"))
}

// formatService returns the settings of an instance whose files are in the directory <service>-tls.
func formatService(service, instance, address string) string {
	return fmt.Sprintf("[[service]]\nname = %q\ninstance = %q\naddress = %q\nfiles.directory = '%[1]s-tls'\n", service, instance, address)
}

func (h *host) startAgent() {
	h.agent = harness.StartProcess(h.t, h.getPath("agent.log"), h.cluster.Executable, "agent", "--config", h.getPath("septet.toml"))
}

func (h *host) startReadyAgent() {
	h.t.Helper()
	h.startAgent()
	h.waitForAgent("")
}

// waitForAgent waits until the agent reports problem, or no problem at all if that is empty.
func (h *host) waitForAgent(problem string) {
	h.t.Helper()
	harness.WaitUntil(h.t, fmt.Sprintf("the agent reports %q", problem), func() error {
		if !h.agent.Running() {
			h.t.Fatal("the agent has exited")
		}
		response, err := http.Get("http://" + h.statusAddress + "/readyz")
		if err != nil {
			return err
		}
		defer response.Body.Close()
		var status agent.Status
		harness.Check(h.t, json.NewDecoder(response.Body).Decode(&status))
		if problems := strings.Join(status.Problems, "; "); (response.StatusCode == http.StatusOK) != (problem == "") || !strings.Contains(problems, problem) {
			return errors.New(response.Status + ": " + problems)
		}
		return nil
	})
}

// loadCertificate returns the certificate that the agent has delivered for service.
func (h *host) loadCertificate(service string) *x509.Certificate {
	generation := credentials.ResolveGeneration(h.getPath(service + "-tls"))
	pair, err := tls.LoadX509KeyPair(filepath.Join(generation, credentials.CertificateFile), filepath.Join(generation, credentials.KeyFile))
	harness.Check(h.t, err)
	return pair.Leaf
}

// A serialSet holds the serial numbers of the certificates that a test has seen.
type serialSet map[int64]bool

// addCertificate adds certificate, and returns an error unless that makes expectedCount or more.
func (s serialSet) addCertificate(certificate *x509.Certificate, expectedCount int) error {
	s[certificate.SerialNumber.Int64()] = true
	if len(s) < expectedCount {
		return fmt.Errorf("saw %d certificates, expected %d", len(s), expectedCount)
	}
	return nil
}

// getServerCertificate returns the certificate that the TLS server at address presents, unverified.
func getServerCertificate(address, serverName string) (*x509.Certificate, error) {
	connection, err := tls.Dial("tcp", address, &tls.Config{ServerName: serverName, InsecureSkipVerify: true})
	if err != nil {
		return nil, err
	}
	defer connection.Close()
	return connection.ConnectionState().PeerCertificates[0], nil
}

// forTest returns the same host for use in a subtest.
func (h *host) forTest(t *testing.T) *host {
	copied := *h
	copied.t, copied.cluster = t, h.cluster.ForTest(t)
	return &copied
}
