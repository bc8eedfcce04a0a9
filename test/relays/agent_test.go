package relays

import (
	"context"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/miekg/dns"

	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/cli/devcluster"
	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/internal/testing/liar/relayliar"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/test/harness"
)

const (
	// An agent adds its number to the offsets.
	agentPortOffset, agentStatusPortOffset = 90, 95
	sampleInterval                         = 100 * time.Millisecond
	staticIP                               = "10.0.1.1"
	behaviourFile                          = "relay-behaviour"
)

// A fleet has relays in three datacenters, and two agents that have enrolled through them.
type fleet struct {
	*harness.Cluster
	t *testing.T
	// The server is in dc1, and the client in dc2.
	server, client *agent
}

// An agent has one instance of the service with its name.
type agent struct {
	*devcluster.Process
	fleet                            *fleet
	name, ip, configPath, dnsAddress string
	// processID is for a sampler, which runs during a restart.
	processID atomic.Int64
}

// startFleet runs the production relay unless canLie is set.
func startFleet(t *testing.T, certificateLifetime time.Duration, canLie bool) *fleet {
	t.Helper()
	t.Parallel()
	options := devcluster.Options{SiteSizes: []int{3, 2, 2}, RelayCount: 6, CertificateLifetime: certificateLifetime, Directory: t.TempDir()}
	if canLie {
		program := harness.BuildProgram(t, "septet-fleet")
		options.GetRelayCommand = func(_ int, command []string) []string {
			return append([]string{program, relayliar.Command, "--behaviour-file", filepath.Join(options.Directory, behaviourFile)}, command[2:]...)
		}
	}
	f := &fleet{Cluster: harness.StartCluster(t, options), t: t}
	f.server, f.client = f.enrollAgent("server", 1), f.enrollAgent("client", 2)
	f.server.start()
	f.client.start()
	f.client.waitUntilListed(f.server)
	f.server.waitUntilListed(f.client)
	return f
}

func (f *fleet) enrollAgent(name string, number int) *agent {
	configPath, err := f.EnrollHost(harness.NewContext(f.t), name, devcluster.HostGroup, "dc"+strconv.Itoa(number))
	harness.Check(f.t, err)
	a := &agent{fleet: f, name: name, ip: "10.0.0." + strconv.Itoa(number), configPath: configPath, dnsAddress: f.Address(agentPortOffset + number)}
	host, err := config.LoadHost(configPath)
	harness.Check(f.t, err)
	host.Agent.DNSListen, host.Agent.StatusListen = a.dnsAddress, f.Address(agentStatusPortOffset+number)
	host.Services = []config.Service{{Name: name, Instance: "a", Address: a.ip + ":443", Files: &config.Files{Directory: "files"}}}
	encoded, err := host.Encode()
	harness.Check(f.t, err)
	harness.WriteFile(f.t, configPath, string(encoded))
	f.registerEndpoint(name) // The last endpoints of a service would outlast a mark.
	return a
}

func (f *fleet) setBehaviours(behaviours ...string) {
	harness.Check(f.t, disk.WritePath(f.Path(behaviourFile), []byte(strings.Join(behaviours, ",")), 0o644))
}

// hasLied reports whether a relay has lied with one of behaviours.
func (f *fleet) hasLied(behaviours ...string) bool {
	for number := 1; number <= f.RelayCount; number++ {
		log := harness.ReadFile(f.t, f.Relay(number).LogPath)
		if slices.ContainsFunc(behaviours, func(behaviour string) bool { return strings.Contains(log, behaviour+":") }) {
			return true
		}
	}
	return false
}

func (f *fleet) startRelay(number int) {
	_, err := f.StartRelay(number)
	harness.Check(f.t, err)
}

func (a *agent) start() {
	a.Process = harness.StartProcess(a.fleet.t, a.fleet.Path(a.name, "agent.log"), a.fleet.Executable, "agent", "--config", a.configPath)
	a.processID.Store(int64(a.PID()))
}

// resolves reports whether the agent's answer for service has ip. It fails if the agent has no fresh answer.
func (a *agent) resolves(ctx context.Context, service, ip string) (bool, error) {
	question := new(dns.Msg).SetQuestion(service+".svc."+devcluster.Domain+".", dns.TypeA)
	response, _, err := (&dns.Client{Timeout: 10 * time.Second}).ExchangeContext(ctx, question, a.dnsAddress)
	if err != nil {
		return false, err
	}
	if response.Rcode != dns.RcodeSuccess && response.Rcode != dns.RcodeNameError {
		return false, errors.New("it answers " + dns.RcodeToString[response.Rcode])
	}
	return slices.ContainsFunc(response.Answer, func(record dns.RR) bool { return dns.Field(record, 1) == ip }), nil
}

func (a *agent) waitUntilListed(target *agent) { a.waitForAnswer(target.name, target.ip, true) }

func (a *agent) waitForAnswer(service, ip string, expected bool) {
	a.fleet.t.Helper()
	harness.WaitUntil(a.fleet.t, fmt.Sprintf("the presence of %s in %s's answer for %s is %t", ip, a.name, service, expected), func() error {
		isPresent, err := a.resolves(a.fleet.t.Context(), service, ip)
		if err == nil && isPresent != expected {
			err = fmt.Errorf("it is %t", isPresent)
		}
		return err
	})
}

// registerEndpoint adds an endpoint at staticIP, which needs no heartbeats.
func (f *fleet) registerEndpoint(service string) {
	f.RunSeptet("name", "register", service, "--instance", "static", "--address", staticIP+":443", "--timeout", harness.Timeout.String()).Expect(0)
}

func (a *agent) readFile(name string) ([]byte, error) {
	text, err := os.ReadFile(a.fleet.Path(a.name, "files", name))
	if block, _ := pem.Decode(text); block != nil {
		return block.Bytes, nil
	}
	return nil, errors.Join(err, errors.New(name+" has no PEM block"))
}

// waitForCertificate returns the first certificate in the agent's files with a serial number above minSerial.
func (a *agent) waitForCertificate(minSerial int64) (certificate *x509.Certificate) {
	a.fleet.t.Helper()
	harness.WaitUntil(a.fleet.t, a.name+" has a new certificate", func() error {
		der, err := a.readFile("cert.pem")
		if err == nil {
			certificate, err = x509.ParseCertificate(der)
		}
		if err == nil && certificate.SerialNumber.Int64() <= minSerial {
			err = fmt.Errorf("serial is %v, expected more than %d", certificate.SerialNumber, minSerial)
		}
		return err
	})
	return certificate
}

// exerciseAgents revokes the server's certificate and registers a name. It requires that the server renews, and that the
// client gets the CRL and the name.
func (f *fleet) exerciseAgents() {
	f.t.Helper()
	serial := f.server.waitForCertificate(0).SerialNumber
	service := "added-" + serial.String()
	f.RunSeptet("cert", "revoke", f.Path(f.server.name, "files"), "--keep-instance", "--timeout", harness.Timeout.String()).Expect(0)
	f.server.waitForCertificate(serial.Int64())
	harness.WaitUntil(f.t, "the client's CRL lists the certificate", func() error {
		der, err := f.client.readFile("crl.pem")
		if err != nil {
			return err
		}
		list, err := x509.ParseRevocationList(der)
		if err == nil && !slices.ContainsFunc(list.RevokedCertificateEntries, func(entry x509.RevocationListEntry) bool { return entry.SerialNumber.Cmp(serial) == 0 }) {
			err = fmt.Errorf("CRL %v lacks serial %v", list.Number, serial)
		}
		return err
	})
	f.registerEndpoint(service)
	f.client.waitForAnswer(service, staticIP, true)
}

// sampleUntilStopped calls sample in the background, until the first call of its result or the end of the test.
func sampleUntilStopped(t *testing.T, sample func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var sampler sync.WaitGroup
	sampler.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(sampleInterval) {
			sample(ctx)
		}
	})
	stop = func() {
		cancel()
		sampler.Wait()
	}
	t.Cleanup(stop)
	return stop
}

// requireAgentsStayListed fails the test if either agent omits the other's address, or either is marked down, before the call of its result.
func (f *fleet) requireAgentsStayListed() (stop func()) {
	stopSampling := sampleUntilStopped(f.t, func(ctx context.Context) {
		for reader, target := range map[*agent]*agent{f.client: f.server, f.server: f.client} {
			if isPresent, err := reader.resolves(ctx, target.name, target.ip); err == nil && !isPresent {
				f.t.Errorf("%s omits the live %s", reader.name, target.name)
			}
		}
	})
	return func() {
		stopSampling()
		for _, a := range []*agent{f.server, f.client} {
			if strings.Contains(harness.ReadFile(f.t, a.LogPath), "marked this process down") {
				f.t.Errorf("the live %s was marked down", a.name)
			}
		}
	}
}

// listPeers returns the remote addresses of the agent's TCP and UDP sockets.
func (a *agent) listPeers() (addresses []string) {
	paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", a.processID.Load())) // The pattern is valid.
	isOwn := map[string]bool{}
	for _, path := range paths {
		target, _ := os.Readlink(path) // It may be closed by now.
		isOwn[target] = true
	}
	for _, table := range []string{"/proc/net/tcp", "/proc/net/udp"} {
		text, _ := os.ReadFile(table) // Without it no relay is found either.
		for line := range strings.Lines(string(text)) {
			const remoteField, inodeField = 2, 9
			if fields := strings.Fields(line); len(fields) > inodeField && isOwn["socket:["+fields[inodeField]+"]"] {
				_, hexadecimalPort, _ := strings.Cut(fields[remoteField], ":")
				port, _ := strconv.ParseUint(hexadecimalPort, 16, 16)
				addresses = append(addresses, "127.0.0.1:"+strconv.FormatUint(port, 10))
			}
		}
	}
	return addresses
}

// requireOnlyRelaysAreCalled requires one whole run of work in which the agents have sockets to relays and none to a replica. An agent
// that a slow machine has made fall back returns to its relays, and one that needs a replica for any part of work never passes.
func (f *fleet) requireOnlyRelaysAreCalled(work func()) {
	f.t.Helper()
	if runtime.GOOS != "linux" {
		testutil.SkipForMissingRequirement(f.t, "the list of a process's sockets needs Linux")
	}
	harness.WaitUntil(f.t, "the agents work without a replica", func() error {
		isCalled := map[string]bool{}
		sample := func(context.Context) {
			for _, address := range append(f.server.listPeers(), f.client.listPeers()...) {
				isCalled[address] = true
			}
		}
		stop := sampleUntilStopped(f.t, sample)
		work()
		stop()
		sample(f.t.Context())
		for _, member := range f.Genesis.Members {
			if isCalled[member.Address] {
				return errors.New("an agent has a socket to " + member.Name)
			}
		}
		for number := 1; number <= f.RelayCount; number++ {
			if isCalled[f.RelayAddress(number)] {
				return nil
			}
		}
		return errors.New("no agent has a socket to a relay")
	})
}
