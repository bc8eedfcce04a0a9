//go:build linux

package workloads

import (
	"fmt"
	"net"
	"slices"
	"strings"
	"testing"

	"github.com/lomafreight/septet/internal/cli/devcluster"
	"github.com/lomafreight/septet/test/harness"
)

// No member is healthy until two have found each other by name.
func testEtcdClusterStartsWithHealthChecks(t *testing.T, cluster *harness.Cluster) {
	harness.RequirePrograms(t, "etcd", "etcdctl")
	h := joinHost(t, cluster, "kv", "dc1")
	getBlock := func(name string, number int) string {
		block := harness.ReadManualBlock(t, "../../docs/servers.md", name)
		return strings.NewReplacer(
			`"k1=https://k1.$zone:3380,k2=https://k2.$zone:3380,k3=https://k3.$zone:3380"`, `"k1=https://k1.$zone:3180,k2=https://k2.$zone:3280,k3=https://k3.$zone:3380"`,
			"k1", fmt.Sprint("k", number), "33", fmt.Sprint(3, "", number), "/srv", h.directory, `, owner = "etcd"`, "", `/health"`, `/health", interval = "500ms"`,
		).Replace(block)
	}
	services := formatService("frontend", "kv", "")
	for number := 1; number <= 3; number++ {
		services += getBlock("etcd-member-service", number)
	}
	h.configureAgent(services)
	h.startReadyAgent()
	waitForAddresses(t, "k1.kv.svc", manualAddress)
	waitForAddresses(t, "kv.svc")

	var last *devcluster.Process
	for number := 1; number <= 3; number++ {
		last = h.startScript(fmt.Sprint("etcd-", number), getBlock("etcd-member", number))
	}
	waitForMembers := func(expectedCount int) {
		t.Helper()
		harness.WaitUntil(t, "the SRV name lists the healthy members", func() error {
			_, records, err := net.DefaultResolver.LookupSRV(t.Context(), "etcd-server-ssl", "tcp", "kv.svc."+devcluster.Domain+".")
			if err == nil && (len(records) != expectedCount || records[0].Port%100 != 80) {
				err = fmt.Errorf("it has %d records, the first with port %d, expected %d with peer ports", len(records), records[0].Port, expectedCount)
			}
			return err
		})
		harness.WaitUntil(t, "etcdctl discovers the cluster", func() error { return h.runScript(getBlock("client", 0)+getBlock("etcd-discovery", 0)).Match(0, "OK") })
	}
	waitForMembers(3)
	last.Kill()
	waitForMembers(2)
	waitForAddresses(t, "k3.kv.svc", manualAddress)
}

func testLocalServicesResolveLocally(t *testing.T, cluster *harness.Cluster) {
	harness.RequirePrograms(t, "dig")
	cluster.RunSeptet("group", "set", "caches", "--service=cache,@memo", "--network=192.0.0.0/16", "--operations-per-minute=1000", "--timeout", harness.Timeout.String()).Expect(0)
	local, remote := joinGroup(t, cluster, "caches", "near", "dc2"), joinGroup(t, cluster, "caches", "far", "dc3")
	formatInstances := func(site, count int) (text string) {
		for number := range count {
			text += fmt.Sprintf("[[service]]\nname = 'cache'\ninstance = 'c%d-%d'\naddress = '192.0.%[1]d.%[2]d:443'\naliases = ['memo']\n", site, number)
		}
		return text
	}
	waitForAnswers := func(isExpected func(addresses []string) bool) {
		t.Helper()
		for _, name := range []string{"cache.svc.", "memo."} {
			harness.WaitUntil(t, name+" has the expected addresses", func() error {
				addresses := strings.Fields(local.runScript("dig +short @127.0.0.1 -p 6453 " + name + devcluster.Domain).Stdout)
				slices.Sort(addresses)
				if !isExpected(addresses) {
					return fmt.Errorf("they are %q", addresses)
				}
				return nil
			})
		}
	}
	const settings = "dns_listen = '127.0.0.1:6453'\nlocal_services = ['*']\n"
	remote.configureAgent(formatInstances(3, 50))
	local.configureAgent(settings)
	remote.startReadyAgent()
	local.startReadyAgent()
	waitForAnswers(func(addresses []string) bool { return len(addresses) >= 32 })

	local.agent.Kill()
	local.configureAgent(settings + formatInstances(2, 3) + "files.directory = 'cache-tls'\n")
	local.startReadyAgent()
	harness.Check(t, local.loadCertificate("cache").VerifyHostname("memo."+devcluster.Domain))
	local.runSeptet("cert", "verify", local.getPath("cache-tls")).Expect(0)
	local.runSeptet("name", "lookup", "memo."+devcluster.Domain).Expect(0, "192.0.3.49:443")
	waitForAnswers(func(addresses []string) bool {
		return slices.Equal(addresses, []string{"192.0.2.0", "192.0.2.1", "192.0.2.2"})
	})
}
