package chaos

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/lomafreight/septet/internal/cli/devcluster"
	"github.com/lomafreight/septet/internal/testing/history"
)

const (
	agentGroup, agentConsulToken = "agents", "0123456789abcdef0123456789abcdef"
	// Agent i has its DNS server, status page and Consul API at the three ports from agentPortOffset+3i.
	agentPortOffset = 80
	shortLifetime   = 10 * time.Second
)

// agentNames are the hosts that run `septet agent`. The last calls the replicas, and the others the relays.
var agentNames = []string{"agent1", "agent2", "agent3"}

// An instance is what a workload asks its agent for.
type instance struct {
	service, id, address, issuer string
	lifetime                     time.Duration
	extraNames                   []string
}

func (i instance) newEvent(kind history.Kind) *history.Event {
	return &history.Event{Kind: kind, Service: i.service, Instance: i.id, Address: i.address, Issuer: i.issuer, Lifetime: i.lifetime, ExtraNames: i.extraNames}
}

// An agentHost is a host with an agent.
type agentHost struct {
	*cluster
	name, datacenter string
	index            int
	// configured holds the instances with files. The Workload API serves the first.
	configured []instance
	// socketDirectory is outside the cluster's directory, whose path may be too long for a socket.
	socketDirectory string
}

func (a *agentHost) getDNSAddress() string    { return a.Address(agentPortOffset + 3*a.index) }
func (a *agentHost) getStatusAddress() string { return a.Address(agentPortOffset + 3*a.index + 1) }
func (a *agentHost) getConsulAddress() string { return a.Address(agentPortOffset + 3*a.index + 2) }
func (a *agentHost) getSocket(api string) string {
	return filepath.Join(a.socketDirectory, a.name+"-"+api)
}

func (a *agentHost) start() error { return a.startHostProcess(a.name, a.Executable, "agent") }

func (a *agentHost) waitUntilReady(ctx context.Context) error {
	return waitUntil(ctx, func(ctx context.Context) error {
		_, err := devcluster.FetchURL(ctx, "http://"+a.getStatusAddress()+"/readyz")
		return errors.Join(a.checkRunning([]string{a.name}), err)
	})
}

func (a *agentHost) writeConfiguration() error {
	var text strings.Builder
	fmt.Fprintf(&text, "\n[agent]\ndns_listen = %q\nstatus_listen = %q\nconsul_listen = %q\nconsul_token_file = \"consul.token\"\napi_socket = %q\nworkload_socket = %q\n",
		a.getDNSAddress(), a.getStatusAddress(), a.getConsulAddress(), a.getSocket("claims"), a.getSocket("workload"))
	fmt.Fprintf(&text, "[[claim]]\nuser = \"%d\"\nservices = [\"*\"]\n", os.Geteuid())
	for position, i := range a.configured {
		fmt.Fprintf(&text, "[[service]]\nname = %q\ninstance = %q\naddress = %q\nfiles = {directory = %[1]q}\n", i.service, i.id, i.address)
		if i.issuer != "" {
			fmt.Fprintf(&text, "issuer = %q\nextra_names = %q\n", i.issuer, i.extraNames)
		}
		if i.lifetime != 0 {
			fmt.Fprintf(&text, "lifetime = %q\n", i.lifetime)
		}
		if position == 0 {
			fmt.Fprintf(&text, "workload = {user = \"%d\"}\n", os.Geteuid())
		}
	}
	joined, err := os.ReadFile(a.getHostConfigPath(a.name))
	hostSettings, _, _ := strings.Cut(string(joined), "[agent]")
	return errors.Join(err, os.WriteFile(a.getHostConfigPath(a.name), []byte(hostSettings+text.String()), 0o644), os.WriteFile(a.Path(a.name, "consul.token"), []byte(agentConsulToken), 0o600))
}

// createRSAKeys deals an RSA root and a JWT key.
func (c *cluster) createRSAKeys(ctx context.Context) error {
	commands := [][]string{{"group", "set", agentGroup, "--service=*", "--network=10.0.0.0/8", "--issuer=frost,rsa,jwt", "--dns-suffix=example.com", "--operations-per-minute=60000"}}
	for name, lastCommand := range map[string][]string{"rsa-root": {"rsa", "certify"}, "jwt-key": {"rsa", "enable-jwt", "--issuer-url=https://oidc.example.com"}} {
		plan := c.Path(name + ".json")
		commands = append(commands, []string{"rsa", "prepare", plan}, []string{"rsa", "deal", plan, "--out", c.Path(name)}, []string{"rsa", "add", c.Path(name)}, append(lastCommand, c.Path(name)))
	}
	for _, command := range commands {
		if _, err := c.runCommand(ctx, command...); err != nil {
			return err
		}
	}
	return waitUntil(ctx, func(ctx context.Context) error {
		output, err := c.runCommand(ctx, "rsa", "list")
		if err == nil && strings.Count(string(output), " is active") < 2 {
			return fmt.Errorf("septet rsa list prints %q, expected two active keys", output)
		}
		return err
	})
}

// startAgents starts the agents, and records their workloads until stop is called, which also stops the agents.
func (r *runner) startAgents(ctx context.Context) (stop func() error, err error) {
	socketDirectory, err := os.MkdirTemp("", "septet-chaos")
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	var closers []io.Closer
	stop = func() (err error) {
		cancel()
		group.Wait()
		for _, closer := range closers {
			err = errors.Join(err, closer.Close())
		}
		for _, a := range r.agents { // A running agent would create its sockets again.
			if process := r.getProcess(a.name); process != nil {
				_ = process.Stop() // recordRun reports the result.
			}
		}
		return errors.Join(err, os.RemoveAll(socketDirectory))
	}
	if err := r.createRSAKeys(ctx); err != nil {
		return nil, errors.Join(err, stop())
	}
	for index, name := range agentNames {
		a := &agentHost{cluster: r.cluster, name: name, datacenter: relayDatacenter, index: index, socketDirectory: socketDirectory, configured: []instance{
			{service: "shop.prod"}, {service: "short", lifetime: shortLifetime}, {service: "browser", issuer: "rsa", extraNames: []string{"www.example.com"}},
		}}
		if index == len(agentNames)-1 {
			a.datacenter = r.Genesis.Members[0].Datacenter
		}
		for position := range a.configured {
			a.configured[position].id, a.configured[position].address = name, fmt.Sprintf("10.0.%d.%d:443", index, position+1)
		}
		output, err := os.Create(r.Path(name + recordSuffix))
		if err != nil {
			return nil, errors.Join(err, stop())
		}
		w := &workloadRecorder{a, history.NewWriter(output, name, r.Genesis.Hash())}
		r.agents, closers = append(r.agents, a), append(closers, w.writer, output)
		if err := errors.Join(r.enrollHost(ctx, name, agentGroup, a.datacenter), a.writeConfiguration(), a.start(), a.waitUntilReady(ctx)); err != nil {
			return nil, errors.Join(err, stop())
		}
		group.Go(func() { w.recordWorkloads(ctx, r.options.Seed) })
	}
	return stop, nil
}
