// Package upgrade follows docs/upgrade.md with a running fleet of the previous release.
package upgrade

import (
	"context"
	"crypto/tls"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/miekg/dns"

	"github.com/lomafreight/septet/internal/agent/credentials"
	"github.com/lomafreight/septet/internal/cli/devcluster"
	"github.com/lomafreight/septet/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

const (
	service                         = "shop"
	relayPortOffset, hostPortOffset = 50, devcluster.ExamplePortOffset
	probeInterval                   = 200 * time.Millisecond
)

// A host has one instance of service, and an agent that serves DNS.
type host struct {
	name, ip, dnsAddress string
	agent                *devcluster.Process
	// isRestarting is set while the agent's DNS may refuse. Its endpoint and certificate must stay all the same.
	isRestarting bool
}

// A fleet probes its live hosts continuously: each has a valid certificate, and resolves all the others.
type fleet struct {
	*harness.Cluster
	t *testing.T

	// mutex is held during a probe.
	mutex     sync.Mutex
	hostCount int
	live      map[string]*host
}

func (f *fleet) update(change func()) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	change()
}

func (f *fleet) runCommand(arguments ...string) harness.Result {
	return f.RunSeptet(append(arguments, "--timeout", harness.Timeout.String())...)
}

func (f *fleet) joinHost(name string) (configPath string) {
	configPath, tokenPath := f.Path(name, "septet.toml"), filepath.Join(f.t.TempDir(), "token")
	f.runCommand("token", "create", devcluster.HostGroup, "--out", tokenPath).Expect(0)
	f.runCommand("host", "join", "--token", tokenPath, "--name", name, "--datacenter", "dc1", "--config", configPath).Expect(0)
	return configPath
}

func (f *fleet) addHost(name string) {
	f.hostCount++
	portOffset, configPath := hostPortOffset+2*f.hostCount, f.joinHost(name)
	h := &host{name: name, ip: fmt.Sprint("192.0.2.", f.hostCount), dnsAddress: f.Address(portOffset)}
	settings, _, _ := strings.Cut(harness.ReadFile(f.t, configPath), "[agent]")
	harness.WriteFile(f.t, configPath, settings+fmt.Sprintf("[agent]\ndns_listen = %q\nstatus_listen = %q\n"+
		"[[service]]\nname = %q\ninstance = %q\naddress = '%s:443'\nfiles.directory = 'tls'\n", h.dnsAddress, f.Address(portOffset+1), service, name, h.ip))
	f.live[name] = h
	f.startAgent(h)
}

func (f *fleet) startAgent(h *host) {
	h.agent = harness.StartProcess(f.t, f.Path(h.name, "agent.log"), f.Executable, "agent", "--config", f.Path(h.name, "septet.toml"))
}

// upgradeAgent restarts an agent with the cluster's current program.
func (f *fleet) upgradeAgent(name string) {
	h := f.live[name]
	f.update(func() { h.isRestarting = true })
	harness.Check(f.t, h.agent.Stop())
	f.startAgent(h)
	harness.WaitUntil(f.t, name+" serves DNS", func() error {
		_, err := h.resolveService()
		return err
	})
	f.update(func() { h.isRestarting = false })
}

// excludeHost ends the probes of a host, whose endpoint may then leave.
func (f *fleet) excludeHost(name string) *host {
	h := f.live[name]
	f.update(func() { delete(f.live, name) })
	return h
}

func (h *host) resolveService() (ips []string, err error) {
	question := new(dns.Msg).SetQuestion(service+".svc."+devcluster.Domain+".", dns.TypeA)
	response, _, err := (&dns.Client{Timeout: 10 * time.Second}).Exchange(question, h.dnsAddress)
	if err != nil {
		return nil, err
	}
	if response.Rcode == dns.RcodeServerFailure {
		return nil, fmt.Errorf("%s refuses the lookup", h.name)
	}
	for _, record := range response.Answer {
		ips = append(ips, record.(*dns.A).A.String())
	}
	slices.Sort(ips)
	return ips, nil
}

func (f *fleet) checkCertificate(h *host) error {
	directory := credentials.ResolveGeneration(f.Path(h.name, "tls"))
	pair, err := tls.LoadX509KeyPair(filepath.Join(directory, credentials.CertificateFile), filepath.Join(directory, credentials.KeyFile))
	if err == nil && time.Now().After(pair.Leaf.NotAfter) {
		err = fmt.Errorf("the certificate of %s expired at %v", h.name, pair.Leaf.NotAfter)
	}
	return err
}

func (f *fleet) listLiveIPs() (ips []string) {
	for h := range maps.Values(f.live) {
		ips = append(ips, h.ip)
	}
	slices.Sort(ips)
	return ips
}

// waitForExactEndpoints waits until each live host has a certificate, and resolves the live hosts and no other.
func (f *fleet) waitForExactEndpoints() {
	f.t.Helper()
	for _, h := range f.live {
		harness.WaitUntil(f.t, h.name+" resolves exactly the live hosts", func() error {
			if ips, err := h.resolveService(); err != nil || !slices.Equal(ips, f.listLiveIPs()) {
				return fmt.Errorf("addresses are %v, expected %v: %s", ips, f.listLiveIPs(), fmt.Sprint(err))
			}
			return f.checkCertificate(h)
		})
	}
}

func (f *fleet) probeHosts() error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, h := range f.live {
		if err := f.checkCertificate(h); err != nil {
			return err
		}
		ips, err := h.resolveService()
		if err != nil && !h.isRestarting {
			return err
		}
		if err == nil && slices.ContainsFunc(f.listLiveIPs(), func(ip string) bool { return !slices.Contains(ips, ip) }) {
			return fmt.Errorf("%s resolves %v, expected all of %v", h.name, ips, f.listLiveIPs())
		}
	}
	return nil
}

// startProbes probes until the first failure, or until the returned function is called.
func (f *fleet) startProbes() (stop func()) {
	ctx, cancel := context.WithCancel(f.t.Context())
	var prober sync.WaitGroup
	prober.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(probeInterval) {
			if err := f.probeHosts(); err != nil && ctx.Err() == nil {
				f.t.Errorf("at %s: %v", time.Now().Format(time.StampMilli), err)
				return
			}
		}
	})
	return func() { cancel(); prober.Wait() }
}
