//go:build linux

package workloads

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/client/hostconfig"
	"github.com/lomafreight/septet/internal/cli/devcluster"
	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/test/harness"
)

// anchorAddress keeps a service from being empty, which would make it show the endpoints of dead processes.
const anchorAddress = "192.0.2.99"

// No lease lapses here, so only incarnations can remove or restore an endpoint.
func TestIncarnations(t *testing.T) {
	cluster, _ := startCluster(t, 6*time.Hour)
	// The subtests mostly wait for down marks, so they all run at once, whatever -parallel says.
	var group sync.WaitGroup
	for name, test := range map[string]func(*testing.T, *harness.Cluster){
		"UnchangedRestartAndReturnLogOneEntryEach":   testUnchangedRestartAndReturnLogOneEntryEach,
		"InstanceRemovedWhileTheAgentIsDownLeaves":   testInstanceRemovedWhileTheAgentIsDownLeaves,
		"InstanceMovesFromADeadHost":                 testInstanceMovesFromADeadHost,
		"EndpointThatMigratedToAProgramEndsWithIt":   testEndpointThatMigratedToAProgramEndsWithIt,
		"AgentDoesNotReleaseWhatAProgramHasTaken":    testAgentDoesNotReleaseWhatAProgramHasTaken,
		"FailedRestartRestoresTheAddressAndThePorts": testFailedRestartRestoresTheAddressAndThePorts,
		"OriginalKeepsItsEndpointsAfterAClone":       testOriginalKeepsItsEndpointsAfterAClone,
		"ProgramRemovesTheEndpointOfACommand":        testProgramRemovesTheEndpointOfACommand,
		"KilledRelayLeavesTheLog":                    testKilledRelayLeavesTheLog,
		"ExhaustedReleaseQuotaDelaysNoWithdrawal":    testExhaustedReleaseQuotaDelaysNoWithdrawal,
	} {
		group.Go(func() { t.Run(name, func(t *testing.T) { test(t, cluster.ForTest(t)) }) })
	}
	group.Wait()
}

func (h *host) registerAnchor(service string) {
	h.runSeptet("name", "register", service, "--instance", "anchor", "--address", anchorAddress+":443").Expect(0)
}

// startIdentity runs a Go program that has the default configuration.
func (h *host) startIdentity(service, address string, ports ...schema.NamedPort) *client.Client {
	settings, err := hostconfig.Load(h.getPath("septet.toml"))
	harness.Check(h.t, err)
	program, err := client.New(settings)
	harness.Check(h.t, err)
	h.t.Cleanup(program.Close)
	identity, err := program.NewIdentity(client.IdentityConfig{Name: schema.InstanceName{Service: service, Instance: "a"}, Address: address, Ports: ports})
	harness.Check(h.t, err)
	_, err = identity.WaitForCredential(harness.NewContext(h.t))
	harness.Check(h.t, err)
	return program
}

func (h *host) reloadAgent(services string) {
	h.configureAgent(services)
	harness.Check(h.t, syscall.Kill(h.agent.PID(), syscall.SIGHUP))
}

// listOperations returns the types of the operations that the key of h has logged.
func (h *host) listOperations() (operations []string) {
	key, err := config.LoadPrivateKey(h.getPath("host.key"))
	harness.Check(h.t, err)
	head, err := h.cluster.OpenClient().GetHead(harness.NewContext(h.t))
	harness.Check(h.t, err)
	_, entries := h.cluster.ReadLog(1, head.Size)
	for _, encoded := range entries {
		entry, err := schema.ParseEntry(encoded)
		harness.Check(h.t, err)
		if request := schema.RequestOf(entry); request != nil && request.Author == schema.PublicKeyOf(key) {
			operations = append(operations, fmt.Sprintf("%T", request.Operation))
		}
	}
	return operations
}

// requireOneEntry fails unless h logs exactly one entry from the start of change until it has been idle for some seconds.
func (h *host) requireOneEntry(description string, change func()) {
	h.t.Helper()
	previousCount := len(h.listOperations())
	change()
	time.Sleep(2 * names.MaxStaleness)
	if added := h.listOperations()[previousCount:]; len(added) != 1 {
		h.t.Errorf("%s has logged %v, expected one entry", description, added)
	}
}

func (h *host) waitUntilReleased(service string) {
	h.t.Helper()
	harness.WaitUntil(h.t, "no host holds "+service, func() error {
		if result := h.runAsAdmin("instance", "list"); result.Match(0) != nil || result.Match(0, service) == nil {
			return fmt.Errorf("the list is %v", result)
		}
		return nil
	})
}

func testUnchangedRestartAndReturnLogOneEntryEach(t *testing.T, cluster *harness.Cluster) {
	workload := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	defer workload.Close()
	h := joinHost(t, cluster, "restarted", "dc1")
	h.registerAnchor("steady")
	h.configureAgent(formatService("steady", "a", "192.0.2.1:443") + "ports = {admin = 9000}\n" + formatService("steady-client", "a", "") +
		formatService("steady-checked", "a", "192.0.2.1:444") + "health = {http = '" + workload.URL + "'}\n" +
		formatService("steady-unhealthy", "a", "192.0.2.1:445") + "health = {tcp = '127.0.0.1:1'}\n")
	h.startReadyAgent()
	waitForAddresses(t, "steady-checked.svc", "192.0.2.1")
	waitForAddresses(t, "a.steady-unhealthy.svc", "192.0.2.1")
	h.requireOneEntry("a restart", func() {
		h.agent.Kill()
		h.startReadyAgent()
	})
	h.requireOneEntry("a return", func() {
		h.agent.Pause()
		waitForAddresses(t, "steady.svc", anchorAddress)
		h.agent.Resume()
		waitForAddresses(t, "steady.svc", "192.0.2.1", anchorAddress)
	})
}

func testInstanceRemovedWhileTheAgentIsDownLeaves(t *testing.T, cluster *harness.Cluster) {
	h := joinHost(t, cluster, "shrunk", "dc1")
	kept := formatService("kept", "a", "192.0.2.1:443")
	h.configureAgent(kept + formatService("dropped", "a", "192.0.2.1:444") + formatService("dropped-client", "a", "") + formatService("hidden", "a", "192.0.2.1:445"))
	h.startReadyAgent()
	waitForAddresses(t, "dropped.svc", "192.0.2.1")
	waitForAddresses(t, "hidden.svc", "192.0.2.1")
	h.agent.Kill()
	h.configureAgent(kept + formatService("hidden", "a", ""))
	h.startReadyAgent()
	waitForAddresses(t, "dropped.svc")
	waitForAddresses(t, "a.dropped.svc")
	waitForAddresses(t, "hidden.svc")
	h.waitUntilReleased("dropped")
	waitForAddresses(t, "kept.svc", "192.0.2.1")
}

func testInstanceMovesFromADeadHost(t *testing.T, cluster *harness.Cluster) {
	first, second := joinHost(t, cluster, "first-holder", "dc1"), joinHost(t, cluster, "second-holder", "dc2")
	first.registerAnchor("stays")
	first.configureAgent(formatService("db", "db-0", "192.0.2.1:5432") + formatService("stays", "a", "192.0.2.1:443"))
	first.startReadyAgent()
	waitForAddresses(t, "db.svc", "192.0.2.1")
	second.configureAgent(formatService("db", "db-0", "192.0.2.2:5432"))
	second.startAgent()
	second.waitForAgent("first-holder")
	second.waitForAgent("septet instance release")

	first.agent.Pause()
	second.waitForAgent("")
	waitForAddresses(t, "db.svc", "192.0.2.2")
	harness.WaitUntil(t, "the first holder's certificate is revoked", func() error {
		if result := second.runSeptet("cert", "verify", first.getPath("db-tls")); result.Match(0) == nil || !strings.Contains(fmt.Sprint(result), "revoked") {
			return fmt.Errorf("the result is %v", result)
		}
		return nil
	})

	for _, startFirstHolder := range []func(){first.agent.Resume, func() { first.agent.Kill(); first.startAgent() }} {
		startFirstHolder()
		first.waitForAgent("second-holder")
		waitForAddresses(t, "stays.svc", "192.0.2.1", anchorAddress)
		second.runSeptet("name", "lookup", "db").Expect(0, "192.0.2.2:5432")
	}
	second.waitForAgent("")
}

func testEndpointThatMigratedToAProgramEndsWithIt(t *testing.T, cluster *harness.Cluster) {
	h := joinHost(t, cluster, "migrated", "dc1")
	h.registerAnchor("migrated")
	other := formatService("unmigrated", "a", "192.0.2.1:5432")
	h.configureAgent(other + formatService("migrated", "a", "192.0.2.1:80"))
	h.startReadyAgent()
	harness.Check(t, h.agent.Stop())
	h.configureAgent(other)
	h.startReadyAgent()
	program := h.startIdentity("migrated", "192.0.2.1:80")
	waitForAddresses(t, "migrated.svc", "192.0.2.1", anchorAddress)
	program.Close()
	waitForAddresses(t, "migrated.svc", anchorAddress)
}

func testAgentDoesNotReleaseWhatAProgramHasTaken(t *testing.T, cluster *harness.Cluster) {
	h := joinHost(t, cluster, "handover", "dc1")
	h.configureAgent(formatService("taken", "a", "192.0.2.1:80") + formatService("untaken", "a", "192.0.2.1:81"))
	h.startReadyAgent()
	h.startIdentity("taken", "192.0.2.2:80")
	h.reloadAgent("")
	h.waitUntilReleased("untaken")
	time.Sleep(names.MaxStaleness)
	h.runSeptet("name", "lookup", "taken").Expect(0, "192.0.2.2:80")
}

func testFailedRestartRestoresTheAddressAndThePorts(t *testing.T, cluster *harness.Cluster) {
	waitForPort := func(expected uint16) {
		harness.WaitUntil(t, fmt.Sprint("the named port is ", expected), func() error {
			_, records, err := net.DefaultResolver.LookupSRV(t.Context(), "admin", "tcp", "overlap.svc."+devcluster.Domain+".")
			if err == nil && (len(records) != 1 || records[0].Port != expected) {
				err = fmt.Errorf("there are %d records, and the first has port %d", len(records), records[0].Port)
			}
			return err
		})
	}
	h := joinHost(t, cluster, "overlap", "dc1")
	h.registerAnchor("overlap")
	h.startIdentity("overlap", "192.0.2.1:80", schema.NamedPort{Name: "admin", Number: 9001})
	sameAddress := h.startIdentity("overlap", "192.0.2.1:80", schema.NamedPort{Name: "admin", Number: 9002})
	waitForPort(9002)
	otherAddress := h.startIdentity("overlap", "192.0.2.2:80")
	waitForAddresses(t, "overlap.svc", "192.0.2.2", anchorAddress)
	sameAddress.Close()
	otherAddress.Close()
	waitForAddresses(t, "overlap.svc", "192.0.2.1", anchorAddress)
	waitForPort(9001)
}

func testOriginalKeepsItsEndpointsAfterAClone(t *testing.T, cluster *harness.Cluster) {
	original := joinHost(t, cluster, "cloned", "dc1")
	original.registerAnchor("cloned")
	original.registerAnchor("clone-only")
	original.configureAgent(formatService("cloned", "a", "192.0.2.1:443"))
	original.startReadyAgent()
	clone := original.cloneHost()
	clone.configureAgent(formatService("cloned", "a", "192.0.2.2:443") + formatService("clone-only", "a", "192.0.2.2:444"))
	clone.startAgent()
	waitForAddresses(t, "clone-only.svc", "192.0.2.2", anchorAddress)
	clone.agent.Kill()
	waitForAddresses(t, "clone-only.svc", anchorAddress)
	waitForAddresses(t, "cloned.svc", "192.0.2.1", anchorAddress)
	if operations := original.listOperations(); slices.Contains(operations, fmt.Sprintf("%T", new(schema.Release))) {
		t.Errorf("the host has logged %v, expected no release", operations)
	}
}

// An identity that starts from a stored credential has no registration until its renewal.
func testProgramRemovesTheEndpointOfACommand(t *testing.T, cluster *harness.Cluster) {
	h, name := joinHost(t, cluster, "stored", "dc1"), schema.InstanceName{Service: "stored", Instance: "a"}
	var stored *client.Credential
	startProgram := func() *client.Client {
		settings, err := hostconfig.Load(h.getPath("septet.toml"))
		harness.Check(t, err)
		program, err := client.New(settings)
		harness.Check(t, err)
		t.Cleanup(program.Close)
		identity, err := program.NewIdentity(client.IdentityConfig{Name: name, Stored: stored})
		harness.Check(t, err)
		stored, err = identity.WaitForCredential(harness.NewContext(t))
		harness.Check(t, err)
		return program
	}
	startProgram().Close()
	for _, removeEndpoint := range []func(*client.Client, context.Context, schema.InstanceName) (*schema.Receipt, error){(*client.Client).Deregister, (*client.Client).Release} {
		h.runSeptet("name", "register", "stored", "--instance", "a", "--address", "192.0.2.1:80").Expect(0)
		waitForAddresses(t, "stored.svc", "192.0.2.1")
		_, err := removeEndpoint(startProgram(), harness.NewContext(t), name)
		harness.Check(t, err)
		h.runSeptet("name", "lookup", "stored").Expect(exitNotFound)
		waitForAddresses(t, "stored.svc")
	}
}

func testKilledRelayLeavesTheLog(t *testing.T, cluster *harness.Cluster) {
	cluster.RunSeptet("group", "set", "relays", "--service", schema.RelayGrant, "--network", "127.0.0.0/8").Expect(0)
	// No other host is in this datacenter, and so none uses these relays.
	live, killed := joinGroup(t, cluster, "relays", "live-relay", "remote"), joinGroup(t, cluster, "relays", "killed-relay", "remote")
	live.startScript("relay", "exec septet relay --listen 127.0.0.1:7760 --status-listen ''")
	process := killed.startScript("relay", "exec septet relay --listen 127.0.0.1:7761 --status-listen ''")
	harness.WaitUntil(t, "both relays are listed", func() error { return live.runSeptet("name", "lookup", "_relay.remote").Match(0, ":7760", ":7761") })
	process.Kill()
	harness.WaitUntil(t, "only the live relay is listed", func() error {
		result := live.runSeptet("name", "lookup", "_relay.remote")
		if result.Match(0, ":7761") == nil {
			return fmt.Errorf("the result is %v", result)
		}
		return result.Match(0, ":7760")
	})
}

// The host may release 2,048 certificates at once and then one every 11 s, so the last releases stay pending for an hour.
func testExhaustedReleaseQuotaDelaysNoWithdrawal(t *testing.T, cluster *harness.Cluster) {
	const roundCount, instancesPerRound = 9, 250 // The last round exceeds the allowance of 2,048.
	cluster.RunSeptet("group", "set", "jobs", "--service", "*", "--network", "192.0.2.0/24", "--max-instances", "256").Expect(0)
	h := joinGroup(t, cluster, "jobs", "jobs", "dc1")
	urgent := formatService("urgent", "a", "192.0.2.1:443")
	h.configureAgent(urgent)
	h.startReadyAgent()
	for round := range roundCount {
		var jobs strings.Builder
		for index := range instancesPerRound {
			fmt.Fprintf(&jobs, "[[service]]\nname = 'job%d'\ninstance = 'i%d'\naddress = '192.0.2.1:%d'\n", round, index, 1000+index)
		}
		h.reloadAgent(urgent + jobs.String())
		waitForAddresses(t, fmt.Sprintf("i0.job%d.svc", round), "192.0.2.1")
		h.waitForAgent("")
		h.reloadAgent(urgent)
		waitForAddresses(t, fmt.Sprintf("job%d.svc", round))
		if round < roundCount-1 {
			h.waitUntilReleased(fmt.Sprint("job", round))
		}
	}
	h.reloadAgent("")
	waitForAddresses(t, "urgent.svc")
	// The withdrawals have not waited for the releases that precede them.
	h.runAsAdmin("instance", "list").Expect(0, fmt.Sprint("job", roundCount-1))
}
