//go:build linux

package workloads

import (
	"fmt"
	"net/netip"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lomafreight/septet/internal/cli/devcluster"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/test/harness"
)

const (
	coreDNSAddress = "127.0.0.2"
	// maxSubsetSize bounds the endpoints in an answer about a large service.
	maxSubsetSize = 48
)

// A dnsClient is a stock program, and the server that it asks. getent asks through glibc's resolver.
type dnsClient struct{ name, program, server string }

var dnsClients = []dnsClient{
	{"Dig", "dig", "127.0.0.1"}, {"Kdig", "kdig", "127.0.0.1"}, {"Glibc", "getent", ""}, {"CoreDNS", "dig", coreDNSAddress},
}

// runQuery asks about a name in the cluster's domain. getent ignores the arguments.
func (c dnsClient) runQuery(t *testing.T, name string, arguments ...string) harness.Result {
	name += "." + devcluster.Domain + "."
	if c.program == "getent" {
		return harness.Run(t, "getent", "ahosts", name)
	}
	return harness.Run(t, c.program, append([]string{"@" + c.server, name, "+timeout=10"}, arguments...)...)
}

// lookupAddresses returns the sorted IPv4 addresses of name.
func (c dnsClient) lookupAddresses(t *testing.T, name string) (addresses []string) {
	for field := range strings.FieldsSeq(c.runQuery(t, name, "A", "+short").Stdout) {
		if _, err := netip.ParseAddr(field); err == nil {
			addresses = append(addresses, field)
		}
	}
	slices.Sort(addresses)
	return slices.Compact(addresses)
}

func (c dnsClient) expectAddresses(t *testing.T, name string, expected ...string) {
	t.Helper()
	if addresses := c.lookupAddresses(t, name); !slices.Equal(addresses, expected) {
		t.Errorf("%s resolves to %q, expected %q", name, addresses, expected)
	}
}

func runWithEachDNSClient(t *testing.T, name string, test func(*testing.T, dnsClient)) {
	for _, c := range dnsClients {
		t.Run(name+"/"+c.name, func(t *testing.T) {
			harness.RequirePrograms(t, c.program)
			if c.server == coreDNSAddress {
				harness.RequirePrograms(t, "coredns")
				corefile := getManualBlock(t, "coredns", "127.0.0.1:7753", resolverAddress)
				harness.StartProcess(t, t.TempDir()+"/coredns.log", "coredns", "-conf", harness.WriteFile(t, t.TempDir()+"/Corefile", corefile))
				harness.WaitUntil(t, "CoreDNS serves", func() error { return c.runQuery(t, "absent.svc", "+tcp").Match(0) })
			}
			test(t, c)
		})
	}
}

// formatInstance returns the ID and the IP address of an instance of a generated service. The ID
// has the length of a Kubernetes pod name.
func formatInstance(index int) (id, address string) {
	return fmt.Sprintf("deployment-7d4b9c8f6d-%05d", index), fmt.Sprintf("10.0.%d.%d", index/256, index%256)
}

// registerInstances returns the sorted addresses that it has registered.
func registerInstances(t *testing.T, cluster *harness.Cluster, service string, count int) (addresses []string) {
	c := cluster.OpenClient()
	group, ctx := errgroup.WithContext(harness.NewContext(t))
	group.SetLimit(500)
	for i := range count {
		id, address := formatInstance(i)
		addresses = append(addresses, address)
		group.Go(func() error {
			_, err := c.Register(ctx, schema.InstanceName{Service: service, Instance: id}, address+":443")
			return err
		})
	}
	harness.Check(t, group.Wait())
	slices.Sort(addresses)
	return addresses
}

var truncatedFlag = regexp.MustCompile(`(?i)flags:[a-z ]* tc[ ;]`)

// lookupServiceTargets checks that the SRV answer about name is truncated in 512 bytes of UDP, and
// returns the number of records after the client's retry over TCP.
func (c dnsClient) lookupServiceTargets(t *testing.T, name string) (recordCount int) {
	if output := c.runQuery(t, name, "SRV", "+noedns", "+ignore").Expect(0).Stdout; !truncatedFlag.MatchString(output) {
		t.Errorf("the response lacks the TC flag:\n%s", output)
	}
	return strings.Count(c.runQuery(t, name, "SRV", "+noedns", "+short").Expect(0).Stdout, " 443 deployment-")
}

func TestNames(t *testing.T) {
	cluster, resolver := startCluster(t, 6*time.Hour)
	largeCount := 6000
	if testing.Short() {
		largeCount = 200
	}
	nine, large := registerInstances(t, cluster, "nine", 9), registerInstances(t, cluster, "large", largeCount)
	resolver.runSeptet("name", "register", "orders", "--instance", "local", "--address", "192.0.2.1:443").Expect(0)
	remote := joinHost(t, cluster, "remote", "dc2")
	for _, service := range []string{"orders", "remote-only"} {
		remote.runSeptet("name", "register", service, "--instance", "remote", "--address", "192.0.2.2:443").Expect(0)
	}
	waitForAddresses(t, "remote-only.svc", "192.0.2.2")

	runWithEachDNSClient(t, "InstanceNames", func(t *testing.T, c dnsClient) {
		c.expectAddresses(t, "local.orders.svc", "192.0.2.1")
		c.expectAddresses(t, "Remote.Orders.svc", "192.0.2.2")
		c.expectAddresses(t, "absent.orders.svc")
	})
	runWithEachDNSClient(t, "LocalDatacenterIsPreferred", func(t *testing.T, c dnsClient) {
		c.expectAddresses(t, "orders.svc", "192.0.2.1", "192.0.2.2")
		for range 10 {
			if output := c.runQuery(t, "orders.svc", "A", "+short").Stdout; !strings.HasPrefix(output, "192.0.2.1") {
				t.Fatalf("the local address is not the first:\n%s", output)
			}
		}
		if c.program != "getent" {
			c.runQuery(t, "_orders._tcp.svc", "SRV", "+short").Expect(0, "0 1 443 local.orders", "1 1 443 remote.orders")
		}
	})
	runWithEachDNSClient(t, "NineInstances", func(t *testing.T, c dnsClient) {
		c.expectAddresses(t, "nine.svc", nine...)
		if c.program == "getent" {
			return
		}
		if recordCount := c.lookupServiceTargets(t, "nine.svc"); recordCount != len(nine) {
			t.Errorf("the answer has %d SRV records, expected %d", recordCount, len(nine))
		}
	})
	runWithEachDNSClient(t, "ThousandsOfInstances", func(t *testing.T, c dnsClient) {
		subset := c.lookupAddresses(t, "large.svc")
		if len(subset) == 0 || len(subset) > maxSubsetSize || slices.ContainsFunc(subset, func(address string) bool { return !slices.Contains(large, address) }) {
			t.Errorf("the answer is %q, expected 1 to %d of the registered addresses", subset, maxSubsetSize)
		}
		for _, index := range []int{0, largeCount / 2, largeCount - 1} {
			id, address := formatInstance(index)
			c.expectAddresses(t, id+".large.svc", address)
		}
		// A subset of fewer than nine, which is rare, may fit in 512 bytes.
		if c.program == "getent" || len(subset) < len(nine) {
			return
		}
		if recordCount := c.lookupServiceTargets(t, "large.svc"); recordCount != len(subset) {
			t.Errorf("the answer has %d SRV records, expected %d", recordCount, len(subset))
		}
	})
	if count := strings.Count(resolver.runSeptet("name", "lookup", "large").Expect(0).Stdout, ":443"); count != largeCount {
		t.Errorf("septet name lookup printed %d endpoints, expected %d", count, largeCount)
	}

	cluster.KillReplicas(1, 2, 3)
	resolver.waitForAgent("lookups are refused")
	runWithEachDNSClient(t, "OnlyTheStaleZoneAnswersWithoutQuorum", func(t *testing.T, c dnsClient) {
		c.expectAddresses(t, "nine.svc.stale", nine...)
		if c.program == "getent" {
			c.runQuery(t, "nine.svc").Expect(2)
		} else {
			c.runQuery(t, "nine.svc", "A").Expect(0, "status: SERVFAIL")
		}
	})
}
