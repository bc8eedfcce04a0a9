package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/miekg/dns"

	"github.com/lomafreight/septet/internal/cli/devcluster"
	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/schema"
)

const (
	addressesPerService = 4
	queryFileLength     = 500_000
	// maxPendingRequests is the number of calls that one Septet client has in flight.
	maxPendingRequests = 1024
)

const nsdSettings = `server:
  ip-address: 127.0.0.1@%s
  server-count: 1
  rrl-ratelimit: 0
  minimal-responses: yes
  receive-buffer-size: 4194304
  username: ""
  database: ""
  pidfile: ""
  zonesdir: %[2]q
  zonelistfile: "%[2]s/zone.list"
  xfrdfile: "%[2]s/xfrd.state"
  xfrdir: %[2]q
remote-control:
  control-enable: no
zone:
  name: %[3]s
  zonefile: zone
`

// coreDNSSettings puts the cache in front of the zone, with room for every name.
const coreDNSSettings = `%[3]s:%[1]s {
  bind 127.0.0.1
  cache {
    success 1000000
  }
  file %[2]s/zone
}
`

// dnsLoads are numbers of dnsperf sockets. With 200 queries outstanding, few sockets resemble a
// local caching forwarder, and many resemble stub resolvers, which use one for each query.
var dnsLoads = []int{16, 256}

type dnsServer struct {
	name, address string
	command       []string
	process       *devcluster.Process
}

// compareDNS pins an agent that mirrors a live cluster, NSD and CoreDNS to one core each.
func (b *benchmark) compareDNS(ctx context.Context) error {
	directory := filepath.Join(b.directory, "dns")
	if err := b.cores.all.pinGenerator(ctx); err != nil {
		return err
	}
	cluster, err := b.startCluster(ctx, directory)
	if err != nil {
		return err
	}
	defer cluster.Close()
	if err := b.registerServices(ctx, cluster); err != nil {
		return err
	}
	servers, err := b.writeDNSFiles(cluster, directory)
	if err != nil {
		return err
	}
	// The servers have cores of the remainder, so dnsperf shares only with the idle replicas.
	serverCores := b.cores.getRemainder(nodeCount)
	if err := b.cores.all[:len(b.cores.all)-len(serverCores)].pinGenerator(ctx); err != nil {
		return err
	}
	for i, server := range servers {
		core := coreSet{serverCores[i%len(serverCores)]}
		server.process, err = core.startServer(filepath.Join(directory, server.name+".log"), server.command...)
		if err != nil {
			return err
		}
		defer stopServer(server.process)
	}
	for _, server := range servers {
		if err := waitUntilReady(ctx, server.process, func() error { return checkAnswer(server.address, b.serviceCount-1) }); err != nil {
			return err
		}
		// dnsperf checks only response codes, so every answer is checked here. That also fills the caches.
		if _, err := drainBacklog(ctx, b.serviceCount, 8, func(_ context.Context, _, service int) error {
			return checkAnswer(server.address, service)
		}); err != nil {
			return fmt.Errorf("%s: %w", server.name, err)
		}
	}
	for range b.roundCount {
		for _, socketCount := range dnsLoads {
			for _, server := range servers {
				if err := b.measureDNS(ctx, server, filepath.Join(directory, "queries"), socketCount); err != nil {
					return fmt.Errorf("%s: %w", server.name, err)
				}
			}
		}
	}
	return nil
}

func getServiceName(service int) string { return "s" + strconv.Itoa(service) }

// getInstanceIP returns an address that is never dialled.
func getInstanceIP(index int) string {
	return net.IPv4(10, byte(index>>16), byte(index>>8), byte(index)).String()
}

func (b *benchmark) registerServices(ctx context.Context, cluster *devcluster.Cluster) error {
	host, err := cluster.NewClient()
	if err != nil {
		return err
	}
	defer host.Close()
	_, err = drainBacklog(ctx, b.serviceCount*addressesPerService, maxPendingRequests, func(ctx context.Context, _, index int) error {
		name := schema.InstanceName{Service: getServiceName(index / addressesPerService), Instance: "i" + strconv.Itoa(index)}
		_, err := host.Register(ctx, name, getInstanceIP(index)+":443")
		return err
	})
	return err
}

// writeDNSFiles writes the zone, the Zipf queries and the servers' settings.
func (b *benchmark) writeDNSFiles(cluster *devcluster.Cluster, directory string) ([]*dnsServer, error) {
	zone := []byte("$TTL 3600\n@ SOA localhost. hostmaster 1 1 1 1 4\n@ NS localhost.\n")
	for index := range b.serviceCount * addressesPerService {
		zone = fmt.Appendf(zone, "%s.svc A %s\n", getServiceName(index/addressesPerService), getInstanceIP(index))
	}
	var queries []byte
	zipf := rand.NewZipf(rand.New(rand.NewPCG(1, 1)), 1.01, 1, uint64(b.serviceCount-1))
	for range queryFileLength {
		queries = fmt.Appendf(queries, "%s A\n", schema.ServiceDNSName(devcluster.Domain, getServiceName(int(zipf.Uint64()))))
	}
	agentPath, _, err := writeAgentConfig(cluster, func(host *config.Host) error {
		host.Services, host.Agent.MirrorNames = nil, true
		return nil
	})
	writeFile := func(name string, contents []byte) string {
		path := filepath.Join(directory, name)
		err = errors.Join(err, os.WriteFile(path, contents, 0o600))
		return path
	}
	writeSettings := func(name, format, address string) string {
		_, port, _ := net.SplitHostPort(address)
		return writeFile(name, fmt.Appendf(nil, format, port, directory, devcluster.Domain))
	}
	writeFile("zone", zone)
	writeFile("queries", queries)
	nsdAddress, coreDNSAddress := b.getPeerAddress(0), b.getPeerAddress(1)
	servers := []*dnsServer{
		{name: "septet", address: cluster.DNSAddress(), command: []string{"septet", "agent", "--config", agentPath}},
		{name: "nsd", address: nsdAddress, command: []string{"nsd", "-d", "-c", writeSettings("nsd.conf", nsdSettings, nsdAddress)}},
		{name: "coredns", address: coreDNSAddress, command: []string{"coredns", "-conf", writeSettings("Corefile", coreDNSSettings, coreDNSAddress)}},
	}
	return servers, err
}

func checkAnswer(address string, service int) error {
	name := dns.Fqdn(schema.ServiceDNSName(devcluster.Domain, getServiceName(service)))
	response, err := dns.Exchange(new(dns.Msg).SetQuestion(name, dns.TypeA), address)
	if err != nil {
		return err
	}
	for i := range addressesPerService {
		expected := getInstanceIP(service*addressesPerService + i)
		if len(response.Answer) != addressesPerService || !slices.ContainsFunc(response.Answer, func(record dns.RR) bool { return dns.Field(record, 1) == expected }) {
			return fmt.Errorf("answer for %s is %v, expected %d addresses with %s", name, response.Answer, addressesPerService, expected)
		}
	}
	return nil
}

func (b *benchmark) measureDNS(ctx context.Context, server *dnsServer, queryPath string, socketCount int) error {
	host, port, _ := net.SplitHostPort(server.address)
	cpuAtStart := readCPUSeconds(server.process.PID())
	output, err := runCommand(ctx, "dnsperf", "-s", host, "-p", port, "-d", queryPath, "-l", fmt.Sprint(b.dnsDuration.Seconds()),
		"-T", "8", "-c", strconv.Itoa(socketCount), "-q", "200", "-t", "1", "-b", "1024")
	if err != nil {
		return err
	}
	cpuSeconds := readCPUSeconds(server.process.PID()) - cpuAtStart
	answerCount, answerErr := findNumber(output, `NOERROR (\d+) \(100.00%\)`)
	lostCount, lostErr := findNumber(output, `Queries lost: +(\d+)`)
	if err := errors.Join(answerErr, lostErr); err != nil {
		return err
	}
	name := fmt.Sprintf("dns %s, %d sockets", server.name, socketCount)
	b.results.addSample(name, "per second", answerCount/b.dnsDuration.Seconds())
	b.results.addSample(name, "per CPU s", answerCount/cpuSeconds)
	b.results.addSample(name, "lost", lostCount)
	return nil
}
